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
	// collectionInterval is the intended time between two garbage collections.
	collectionInterval = 2 * time.Second
	maxHeadroomBytes   = 512 << 20
	defaultGCPercent   = 100
	// minScannedBytes is the runtime's minimum heap goal, which scales with GOGC.
	minScannedBytes = 4 << 20
)

var startOnce sync.Once

// StartPacing lets the heap grow, between two collections, by what the process
// allocates in collectionInterval, up to maxHeadroomBytes. The headroom is never
// below the runtime's default. Only the first call of a process has an effect,
// and none has if the environment sets GOGC.
func StartPacing() {
	if os.Getenv("GOGC") != "" {
		return
	}
	startOnce.Do(func() {
		(&pacer{previous: readUsage()}).scheduleAdjustment()
	})
}

// usage is a sample of the runtime's memory statistics.
type usage struct {
	sampledAt time.Time
	// allocatedBytes is cumulative. GOGC is a percentage of scannedBytes.
	allocatedBytes, scannedBytes uint64
}

func readUsage() usage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"},
	}
	metrics.Read(samples)
	current := usage{sampledAt: time.Now(), allocatedBytes: samples[0].Value.Uint64()}
	for _, sample := range samples[1:] {
		current.scannedBytes += sample.Value.Uint64()
	}
	return current
}

// pacer runs after collections and has no timer, so it never wakes an idle node.
type pacer struct {
	previous usage
}

// scheduleAdjustment calls adjustHeadroom after the next collection.
func (p *pacer) scheduleAdjustment() {
	runtime.AddCleanup(new(*byte), (*pacer).adjustHeadroom, p)
}

func (p *pacer) adjustHeadroom() {
	defer p.scheduleAdjustment()
	if time.Since(p.previous.sampledAt) < collectionInterval {
		return
	}
	current := readUsage()
	debug.SetGCPercent(computeGCPercent(p.previous, current))
	p.previous = current
}

func computeGCPercent(previous, current usage) int {
	bytesPerSecond := float64(current.allocatedBytes-previous.allocatedBytes) / current.sampledAt.Sub(previous.sampledAt).Seconds()
	headroomBytes := min(uint64(bytesPerSecond*collectionInterval.Seconds()), maxHeadroomBytes)
	return max(int(100*headroomBytes/max(current.scannedBytes, minScannedBytes)), defaultGCPercent)
}
