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
		{Now: first.Now + time.Second}:           0,
	} {
		if delay := pacer.GetDelay(input); delay != expected {
			t.Errorf("input %+v: delay = %s, expected %s", input, delay, expected)
		}
	}
}
