package membership

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Each group calls PlanMembership with its own voters, so one that lags behind the other keeps this order too.
func TestUnreachableReplacedVoterLeavesBeforeItsSuccessorVotes(t *testing.T) {
	view := newJoinFixture(t).view
	successor, replaced := view.Members[0].Replica, wire.NewReplicaID(wire.NewNodeID("replaced"), 0)
	var remaining []wire.ReplicaID
	for _, member := range view.Members[1:] {
		remaining = append(remaining, member.Replica)
	}
	voters, learners := PlanMembership(view, append(slices.Clone(remaining), replaced), []wire.ReplicaID{replaced})
	if !slices.Equal(voters, remaining) || !slices.Equal(learners, []wire.ReplicaID{successor}) {
		t.Errorf("voters = %v and learners = %v, expected %v and the successor", voters, learners, remaining)
	}
	if voters, _ = PlanMembership(view, remaining, nil); !slices.Contains(voters, successor) {
		t.Errorf("voters after the removal = %v, expected the successor among them", voters)
	}
}
