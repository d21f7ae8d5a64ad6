// Package heap adapts the Go heap of a node to its load: a busy node trades
// memory for CPU time and latency, and an idle one keeps the runtime's defaults.
// See journal/heap-headroom.md.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// A collection slows requests for as long as it marks. The intended time between two collections is
	// therefore intervalFactor times the CPU time of one, divided by the number of CPUs.
	minCollectionInterval  = 2 * time.Second
	maxCollectionInterval  = 10 * time.Second
	intervalFactor         = 2000
	maxHeadroomBytes       = 2 << 30
	maxHeadroomBytesPerCPU = 192 << 20
	// The headroom is at most 1/memoryDivisor of the memory, most of which the page cache needs.
	memoryDivisor    = 8
	defaultGCPercent = 100
	// minScannedBytes is the runtime's minimum heap goal, which scales with GOGC.
	minScannedBytes = 4 << 20
)

var startOnce sync.Once

// StartPacing lets the heap grow, between two collections, by what the process
// allocates in the intended time between them. The headroom is never
// below the runtime's default. Only the first call of a process has an effect,
// and none has if the environment sets GOGC.
//
// With usesHugePages, a heap that has extra headroom is moved to huge pages (journal/request-cost.md).
func StartPacing(usesHugePages bool) {
	if os.Getenv("GOGC") != "" {
		return
	}
	startOnce.Do(func() {
		(&pacer{windowStart: readUsage(), usesHugePages: usesHugePages && areHugePagesOnRequest()}).scheduleAdjustment()
	})
}

// usage is a sample of the runtime's memory statistics.
type usage struct {
	sampledAt time.Time
	// allocatedBytes is cumulative. GOGC is a percentage of scannedBytes.
	allocatedBytes, scannedBytes uint64
	// collectionCount and collectionTime, which is CPU time, are cumulative.
	collectionCount  uint64
	collectionTime   time.Duration
	cpuCount         int
	memoryLimitBytes uint64
}

func readUsage() usage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"},
	}
	metrics.Read(samples)
	current := usage{
		sampledAt: time.Now(), allocatedBytes: samples[0].Value.Uint64(),
		collectionCount: samples[1].Value.Uint64(), collectionTime: time.Duration(samples[2].Value.Float64() * float64(time.Second)),
		cpuCount: runtime.GOMAXPROCS(0), memoryLimitBytes: uint64(ReadMemoryLimit()),
	}
	for _, sample := range samples[3:] {
		current.scannedBytes += sample.Value.Uint64()
	}
	return current
}

// pacer runs after collections and has no timer, so it never wakes an idle node.
type pacer struct {
	// bytesPerSecond is the allocation rate of the window that ended at windowStart.
	bytesPerSecond float64
	windowStart    usage

	usesHugePages bool
	// collapseMutex is held while collapseHeap runs.
	collapseMutex sync.Mutex
}

// scheduleAdjustment calls adjustHeadroom after the next collection.
func (p *pacer) scheduleAdjustment() {
	runtime.AddCleanup(new(*byte), (*pacer).adjustHeadroom, p)
}

func (p *pacer) adjustHeadroom() {
	percent := p.computeGCPercent(readUsage())
	debug.SetGCPercent(percent)
	if p.usesHugePages && percent > defaultGCPercent && p.collapseMutex.TryLock() {
		go func() {
			defer p.collapseMutex.Unlock()
			collapseHeap()
		}()
	}
	p.scheduleAdjustment()
}

// computeGCPercent measures the rate over at least minCollectionInterval, so that
// a short burst gets no more headroom than it has allocated.
func (p *pacer) computeGCPercent(current usage) int {
	elapsed := current.sampledAt.Sub(p.windowStart.sampledAt)
	bytesPerSecond := float64(current.allocatedBytes-p.windowStart.allocatedBytes) / max(elapsed, minCollectionInterval).Seconds()
	timePerCollection := (current.collectionTime - p.windowStart.collectionTime) / time.Duration(max(current.collectionCount-p.windowStart.collectionCount, 1))
	if elapsed >= minCollectionInterval {
		p.bytesPerSecond, p.windowStart = bytesPerSecond, current
	}
	interval := min(max(intervalFactor*timePerCollection/time.Duration(current.cpuCount), minCollectionInterval), maxCollectionInterval)
	headroomBytes := uint64(max(bytesPerSecond, p.bytesPerSecond) * interval.Seconds())
	headroomBytes = min(headroomBytes, uint64(current.cpuCount)*maxHeadroomBytesPerCPU, maxHeadroomBytes)
	if current.memoryLimitBytes > 0 {
		headroomBytes = min(headroomBytes, current.memoryLimitBytes/memoryDivisor)
	}
	return max(int(100*headroomBytes/max(current.scannedBytes, minScannedBytes)), defaultGCPercent)
}
