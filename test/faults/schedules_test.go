package faults

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/test/faults/history"
	"github.com/harbornote/shredstore/test/harness"
)

func TestCancellationsAndHoldsRaceTheStartOfErasures(t *testing.T) {
	r := startRun(t, 3)
	r.StartRaces()
	r.injectFaults(1, slices.Concat(processFaults, networkFaults))
	harness.WaitUntil(t, "cancellations and holds have both won and lost", func() error {
		counts := map[string]int{}
		for _, operation := range r.Recorder.ListOperations() {
			if (operation.Kind == history.CancelErasure || operation.Kind == history.SetHold) && operation.Reply.Status == history.OK {
				counts[fmt.Sprint(operation.Kind, " too late: ", operation.Reply.HasStarted())]++
			}
		}
		if len(counts) < 4 {
			return fmt.Errorf("outcomes = %v", counts)
		}
		t.Logf("outcomes = %v", counts)
		return nil
	})
	r.requireValidHistory()
}
