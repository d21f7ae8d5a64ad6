package placement

import (
	"testing"
	"time"
)

func TestOnlyALastingClockOutlierIsConfirmed(t *testing.T) {
	var state outlierState
	now := time.Now()
	for index, step := range []struct{ isOutlier, isConfirmed bool }{{true, false}, {false, false}, {true, false}, {true, true}, {false, false}} {
		now = now.Add(outlierDelay)
		if state.recordUpdate(step.isOutlier, now); state.isConfirmed.Load() != step.isConfirmed {
			t.Errorf("update %d: isConfirmed = %t, expected %t", index, !step.isConfirmed, step.isConfirmed)
		}
	}
}
