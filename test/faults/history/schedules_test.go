package history

import (
	"slices"
	"testing"
	"time"
)

func TestCheckRaces(t *testing.T) {
	newChange := func(kind Kind, state string) *Operation {
		return newCall(kind, Reply{Status: OK, State: state, IsHeld: state == "held"})
	}
	schedule := func() *Operation { return newChange(ScheduleErasure, "scheduled") }
	for name, test := range map[string]struct {
		// expected is empty for a valid history.
		expected   Rule
		operations []*Operation
	}{
		"cancelled":          {"", []*Operation{schedule(), newChange(CancelErasure, "cancelled"), newGet("")}},
		"cancelled too late": {"", []*Operation{schedule(), newChange(CancelErasure, "pending"), newReceipt(validReceipt)}},
		"held, then erased":  {"", []*Operation{schedule(), newChange(SetHold, "held"), newChange(ReleaseHold, "scheduled"), newReceipt(validReceipt)}},
		"a lost request arrives after the cancellation": {"", []*Operation{
			newCall(ScheduleErasure, Reply{Status: Unknown}), schedule(), newChange(CancelErasure, "cancelled"), newReceipt(validReceipt),
		}},
		"erased after a cancellation":  {RuleRaceOutcome, []*Operation{schedule(), newChange(CancelErasure, "cancelled"), newReceipt(validReceipt)}},
		"erased under a hold":          {RuleRaceOutcome, []*Operation{schedule(), newChange(SetHold, "held"), newReceipt(validReceipt), newChange(ReleaseHold, "complete")}},
		"cancellation without outcome": {RuleRaceOutcome, []*Operation{schedule(), newChange(CancelErasure, "scheduled"), newReceipt(validReceipt)}},
		"too late, but never erased":   {RuleErasureDurable, []*Operation{schedule(), newChange(SetHold, "pending")}},
		"request lost by a hold":       {RuleErasureDurable, []*Operation{schedule(), newChange(SetHold, "held"), newChange(ReleaseHold, "not_requested")}},
		"started early":                {RuleNotEarly, []*Operation{schedule().modify(func(o *Operation) { o.NotBefore = time.Hour }), newReceipt(validReceipt)}},
	} {
		for index, operation := range test.operations {
			operation.Start, operation.End = time.Duration(2*index), time.Duration(2*index+1)
		}
		var rules, expected []Rule
		for _, violation := range Check(test.operations, verifyReceipt) {
			rules = append(rules, violation.Rule)
		}
		if test.expected != "" {
			expected = []Rule{test.expected}
		}
		if !slices.Equal(rules, expected) {
			t.Errorf("%s: violated rules = %q, expected %q", name, rules, expected)
		}
	}
}
