package pacing

import (
	"testing"
	"time"
)

func TestDeepeningYieldsToRemovalsAndLaggingMembers(t *testing.T) {
	first := DeepeningInput{Now: time.Minute, Sequence: 10, ArchivedSequence: 10}
	var pacer DeepeningPacer
	if delay := pacer.GetDelay(first); delay != 0 {
		t.Fatalf("first delay = %s, expected none", delay)
	}
	pacer.RecordDeepening(first)
	for input, expected := range map[DeepeningInput]time.Duration{
		{Now: first.Now}:                         50 * time.Millisecond,
		{Now: first.Now, RemovedCount: 40}:       70 * time.Millisecond,
		{Now: first.Now, RemovedCount: 1e6}:      500 * time.Millisecond,
		{Now: first.Now, HasLaggingMember: true}: 500 * time.Millisecond,
	} {
		input.Now += expected - time.Millisecond
		if delay := pacer.GetDelay(input); delay != time.Millisecond {
			t.Errorf("input %+v: delay = %s, expected the last millisecond of %s", input, delay, expected)
		}
	}
	if delay := pacer.GetDelay(DeepeningInput{Now: first.Now, HasLaggingMember: true}); delay != minDeepeningInterval {
		t.Errorf("delay until a lagging member is checked again = %s, expected %s", delay, minDeepeningInterval)
	}
}
