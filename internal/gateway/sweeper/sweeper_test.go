package sweeper

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

func TestRestoresShareSweeps(t *testing.T) {
	state := adminapi.BucketDefaultsState{RestoreSweepAt: 10, LastRestoreSweepAt: 15}
	var sweepTimes []int64
	for now := range int64(30) {
		if takeRestoreSweep(&state, now) {
			sweepTimes = append(sweepTimes, now)
		}
	}
	if !slices.Equal(sweepTimes, []int64{10, 15}) {
		t.Errorf("sweeps began at %v, expected 10 and 15", sweepTimes)
	}
}
