package faults

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/faults/history"
	"github.com/harbornote/shredstore/test/harness"
)

// Each bug is planted in one gateway of three, under the ordinary workload, until the history
// violates the first of expectedRules or the bug has taken effect maxUseCount times.
// The timeout applies to each use, so the outcome does not depend on the request rate.
func TestCheckerCatchesMutatedBinary(t *testing.T) {
	t.Parallel()
	for _, mutation := range []struct {
		gatewaySwitch   string
		clusterSwitches []string
		maxUseCount     int64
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
			for planted.countUses() < mutation.maxUseCount && r.checkViolationRecorded(mutation.expectedRules[0]) != nil {
				planted.waitForUses(1)
			}
			t.Logf("use count = %d", planted.countUses())
			planted.disable()
			r.requireViolations(mutation.expectedRules...)
		})
	}
}

// This bug shows only under a fault: an isolated replica answers from its own state.
func TestCheckerCatchesReadsWithoutQuorum(t *testing.T) {
	const userID = "marek"
	r := startRun(t, 3, instrumentNode(t))
	isolated, gateway := r.GetNode("storage-1"), r.GetNode("gateway-1")
	harness.WaitUntil(t, "every replica has started", r.CheckRepaired)
	gateway.Stop() // It would refuse a replica that is behind a position it has seen.
	r.Network.Partition([]*harness.Node{isolated, gateway}, r.listOtherNodes(wire.RoleStorage, isolated))
	planted := enableSwitch(t, isolated, "read-without-quorum")
	r.StartNodes(gateway)
	r.createUser(r.Clients[1], userID, noteBytes)
	r.repeatUntilStatus(history.NotFound, func() history.Reply { return getObject(r.Clients[0], userID) })
	planted.disable()
	r.Network.Heal()
	r.requireViolations(history.RuleLinearizable)
}

func containsRule(violations []history.Violation, rule history.Rule) bool {
	return slices.ContainsFunc(violations, func(violation history.Violation) bool { return violation.Rule == rule })
}

// checkViolationRecorded returns nil if the history violates rule, however the run continues.
func (r *run) checkViolationRecorded(rule history.Rule) error {
	snapshot := r.Recorder.TakeSnapshot()
	if !containsRule(history.CheckSnapshot(snapshot, r.VerifyReceipt), rule) {
		return fmt.Errorf("%d operations contain no violation of rule %q", len(snapshot), rule)
	}
	return nil
}

func (r *run) requireViolations(expectedRules ...history.Rule) {
	r.t.Helper()
	violations := r.Finish()
	r.t.Logf("violation count = %d", len(violations))
	for _, rule := range expectedRules {
		if !containsRule(violations, rule) {
			r.t.Errorf("no violation is of rule %q", rule)
		}
	}
}
