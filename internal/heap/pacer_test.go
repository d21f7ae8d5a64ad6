package heap

import (
	"testing"
	"time"
)

func TestHeadroomFollowsTheAllocationRate(t *testing.T) {
	for name, test := range map[string]struct {
		mebibytesPerSecond, scannedMebibytes uint64
		expectedPercent                      int
	}{
		"idle":       {1, 20, 100},
		"busy":       {100, 50, 400},
		"at the cap": {1000, 64, 800},
		"large heap": {1000, 4096, 100},
		"empty heap": {10, 0, 500},
	} {
		previous := usage{sampledAt: time.Now(), allocatedBytes: 1 << 40}
		current := usage{
			sampledAt:      previous.sampledAt.Add(10 * time.Second),
			allocatedBytes: previous.allocatedBytes + 10*test.mebibytesPerSecond<<20,
			scannedBytes:   test.scannedMebibytes << 20,
		}
		if percent := computeGCPercent(previous, current); percent != test.expectedPercent {
			t.Errorf("%s: GC percent = %d, expected %d", name, percent, test.expectedPercent)
		}
	}
}
