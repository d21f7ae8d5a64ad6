package heap

import (
	"testing"
	"time"
)

func TestHeadroomFollowsTheAllocationRate(t *testing.T) {
	for name, test := range map[string]struct {
		mebibytesPerSecond, scannedMebibytes uint64
		collectionMillis, expectedPercent    int
	}{
		"idle":                   {1, 20, 0, 100},
		"busy":                   {100, 50, 0, 400},
		"rate above the cap":     {1000, 64, 0, 1200},
		"large heap":             {1000, 4096, 0, 100},
		"empty heap":             {10, 0, 0, 500},
		"slow collections":       {100, 200, 12, 300},
		"interval above the cap": {50, 250, 500, 200},
	} {
		previous := usage{sampledAt: time.Now(), allocatedBytes: 1 << 40}
		current := usage{
			sampledAt:       previous.sampledAt.Add(10 * time.Second),
			allocatedBytes:  previous.allocatedBytes + 10*test.mebibytesPerSecond<<20,
			scannedBytes:    test.scannedMebibytes << 20,
			collectionCount: 3,
			collectionTime:  3 * time.Duration(test.collectionMillis) * time.Millisecond,
			cpuCount:        4,
		}
		if percent := (&pacer{windowStart: previous}).computeGCPercent(current); percent != test.expectedPercent {
			t.Errorf("%s: GC percent = %d, expected %d", name, percent, test.expectedPercent)
		}
	}
}

func TestBurstGetsOnlyItsOwnSizeUntilTheNodeIsIdle(t *testing.T) {
	start := time.Now()
	p := pacer{windowStart: usage{sampledAt: start}}
	current := usage{sampledAt: start.Add(10 * time.Millisecond), allocatedBytes: 30 << 20, scannedBytes: 10 << 20, cpuCount: 4}
	if percent := p.computeGCPercent(current); percent != 300 {
		t.Errorf("GC percent after the burst = %d, expected 300", percent)
	}
	current.sampledAt = start.Add(2 * time.Minute)
	if percent := p.computeGCPercent(current); percent != defaultGCPercent {
		t.Errorf("GC percent when idle = %d, expected %d", percent, defaultGCPercent)
	}
}
