// Package cpus tells the number of CPUs by which a process sizes its pools and batches.
package cpus

import (
	"runtime"
	"sync"
	"sync/atomic"
)

var (
	// serializedCPUCount is the former GOMAXPROCS while goroutines are serialized, and otherwise 0.
	serializedCPUCount atomic.Int64
	mutex              sync.Mutex
	serializerCount    int
)

// GetCount returns GOMAXPROCS, apart from the effect of SerializeGoroutines.
func GetCount() int {
	return max(runtime.GOMAXPROCS(0), int(serializedCPUCount.Load()))
}

// SerializeGoroutines sets GOMAXPROCS to 1 until every caller has called restore. It is for tests.
func SerializeGoroutines() (restore func()) {
	mutex.Lock()
	defer mutex.Unlock()
	if serializerCount++; serializerCount == 1 {
		serializedCPUCount.Store(int64(runtime.GOMAXPROCS(0)))
		runtime.GOMAXPROCS(1)
	}
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		if serializerCount--; serializerCount == 0 {
			runtime.GOMAXPROCS(int(serializedCPUCount.Load()))
			serializedCPUCount.Store(0)
		}
	}
}
