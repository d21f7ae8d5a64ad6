package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/receipt"
)

// supersedeWithTwoDown replaces failed, the incoming member, and stops two members before
// they can approve. The key archive must be down, and is up afterwards.
func (s *simulator) supersedeWithTwoDown(failed *node) {
	failed.crashProcess(permanentOutage)
	successor := failed.addSuccessor()
	s.runUntil("the replacement is superseded", func() bool { return s.oracle.newest.FindMemberByName(successor.name) != nil })
	// The leader stays, because the remaining shares may be too few for its successor.
	leader := s.findLeader().node
	for _, n := range slices.DeleteFunc(slices.Clone(s.nodes[1:memberCount]), func(n *node) bool { return n == leader })[:2] {
		n.crashProcess(permanentOutage)
	}
	s.faults.archiveDownUntil = 0
}

func TestOutgoingMemberApprovesIfTheSupersededOneNeverHadAShare(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		s.runFor(time.Second)
		s.faults.archiveDownUntil = permanentOutage
		failed := s.nodes[0].addSuccessor()
		s.runUntil("the replacement has started", func() bool { return s.oracle.newest.Replacement != nil })
		s.supersedeWithTwoDown(failed)
		erased.isErasureRequested = true
		s.waitUntilSettled()
	})
}

func TestSupersededShareHolderBlocksApprovalUntilItsStoreIsDestroyed(t *testing.T) {
	runScenario(t, func(s *simulator) {
		erased := s.startWithUsers()
		s.runFor(time.Second)
		failed := s.nodes[0].addSuccessor()
		s.runUntil("the incoming member has a share", func() bool {
			member := s.oracle.newest.FindMemberByName(failed.name)
			return member != nil && member.ShareSequence != 0
		})
		s.faults.archiveDownUntil = permanentOutage
		s.supersedeWithTwoDown(failed)
		erased.isErasureRequested = true
		s.runFor(20 * time.Second)
		isFailed := func(signer receipt.Member) bool { return signer.Name == failed.name }
		if view := s.oracle.newest; view.Replacement == nil || !slices.ContainsFunc(view.ListAbandonedSigners(), isFailed) {
			failSimulation(errBroken, "the replacement is approved, or the store of %s is not listed as abandoned", failed.name)
		}
		failed.device.Clear()
		requireNoError(s.callAndWait(func(ctx context.Context, t *term) error {
			return t.logic.ConfirmNode(ctx, keyapi.ConfirmRequest{Name: failed.name, IsDestroyed: true})
		}))
		s.waitUntilSettled()
	})
}
