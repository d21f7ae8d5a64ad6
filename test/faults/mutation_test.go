package faults

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/test/faults/history"
)

// Each bug is planted in one gateway of three, under the ordinary workload.
func TestCheckerCatchesMutatedBinary(t *testing.T) {
	t.Parallel()
	for _, mutation := range []struct {
		gatewaySwitch   string
		clusterSwitches []string
		useCount        int64
		expectedRules   []history.Rule
	}{
		{"lose-writes", nil, 40, []history.Rule{history.RuleLinearizable}},
		{"ignore-conditions", nil, 500, []history.Rule{history.RuleLinearizable}},
		{"lose-listing-changes", nil, 40, []history.Rule{history.RuleLinearizable}},
		{"ignore-revocations", []string{"ignore-fences"}, 30, []history.Rule{history.RuleErased}},
		{"lose-erasure-requests", nil, 3, []history.Rule{history.RuleErasureDurable}},
		{"alter-receipts", nil, 15, []history.Rule{history.RuleReceiptValid, history.RuleReceiptStable}},
	} {
		t.Run(mutation.gatewaySwitch, func(t *testing.T) {
			r := startRun(t, 3, instrumentNode(t, mutation.clusterSwitches...))
			planted := enableSwitch(t, r.GetNode("gateway-1"), mutation.gatewaySwitch)
			planted.waitForUses(mutation.useCount)
			planted.disable()
			violations := r.Finish()
			for _, rule := range mutation.expectedRules {
				if !slices.ContainsFunc(violations, func(violation history.Violation) bool { return violation.Rule == rule }) {
					t.Errorf("none of %d violations is of rule %q", len(violations), rule)
				}
			}
			t.Logf("violation count = %d", len(violations))
		})
	}
}
