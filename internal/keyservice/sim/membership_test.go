package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
)

// changeMembership takes one step toward membership.PlanMembership, in the order
// that multiraft.Group.SetTarget documents.
func (t *term) changeMembership() {
	lagging := slices.DeleteFunc(t.listVoters(), func(voter wire.ReplicaID) bool { return !t.isLagging(voter) })
	voters, learners := membership.PlanMembership(t.state.View(), t.listVoters(), lagging)
	target, current := slices.Concat(voters, learners), t.listVoters()
	for _, learner := range t.membership.Learners {
		current = append(current, wire.ReplicaID(learner))
	}
	added, removed, promoted := subtractReplicas(target, current), subtractReplicas(current, target), subtractReplicas(voters, t.listVoters())
	// Raft refuses a change while an earlier one is not applied.
	if len(added)+len(removed)+len(promoted) == 0 || t.state.View().AppliedIndex < requireValue(t.log.LastIndex()) {
		return
	}
	ready := slices.DeleteFunc(slices.Clone(promoted), t.isLagging)
	switch staleLearners := subtractReplicas(removed, t.listVoters()); {
	case len(staleLearners) > 0:
		t.proposeChange(raftpb.ConfChangeRemoveNode, staleLearners[0])
	case len(added) > 0:
		t.proposeChange(raftpb.ConfChangeAddLearnerNode, added[0])
	case len(ready) > 0:
		if index := slices.IndexFunc(removed, func(older wire.ReplicaID) bool { return older.Node() == ready[0].Node() }); index >= 0 {
			t.removeVoter(removed[index])
		} else {
			t.proposeChange(raftpb.ConfChangeAddNode, ready[0])
		}
	case len(promoted) == 0:
		t.removeVoter(removed[0])
	}
}

func subtractReplicas(replicas, excluded []wire.ReplicaID) []wire.ReplicaID {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica wire.ReplicaID) bool { return slices.Contains(excluded, replica) })
}

func (t *term) isLagging(replica wire.ReplicaID) bool {
	status := t.raft.Status()
	progress := status.Progress[uint64(replica)]
	return !progress.RecentActive || progress.Match < status.Commit
}

func (t *term) removeVoter(voter wire.ReplicaID) {
	remaining := subtractReplicas(t.listVoters(), []wire.ReplicaID{voter})
	switch ready := slices.DeleteFunc(slices.Clone(remaining), t.isLagging); {
	case len(ready) <= len(remaining)/2:
	case voter == t.member.Replica:
		t.raft.TransferLeader(uint64(ready[0]))
	default:
		t.proposeChange(raftpb.ConfChangeRemoveNode, voter)
	}
}

func (t *term) proposeChange(kind raftpb.ConfChangeType, replica wire.ReplicaID) {
	t.traceEvent("%s proposes %s of %s", t.name, kind, replica)
	_ = t.raft.ProposeConfChange(raftpb.ConfChange{Type: kind, NodeID: uint64(replica)}) // A dropped change is planned again.
}
