package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// changeMembership takes one step toward voters and learners, in the order that
// multiraft.Group.SetTarget documents.
func (r *replica) changeMembership(voters, learners []wire.ReplicaID) {
	target, current := slices.Concat(voters, learners), r.listVoters()
	for _, learner := range r.membership.Learners {
		current = append(current, wire.ReplicaID(learner))
	}
	added, removed, promoted := subtractReplicas(target, current), subtractReplicas(current, target), subtractReplicas(voters, r.listVoters())
	// Raft refuses a change while an earlier one is not applied.
	if len(added)+len(removed)+len(promoted) == 0 || r.state.View().AppliedIndex < requireValue(r.log.LastIndex()) {
		return
	}
	ready := slices.DeleteFunc(slices.Clone(promoted), r.isLagging)
	switch staleLearners := subtractReplicas(removed, r.listVoters()); {
	case len(staleLearners) > 0:
		r.proposeChange(raftpb.ConfChangeRemoveNode, staleLearners[0])
	case len(added) > 0:
		r.proposeChange(raftpb.ConfChangeAddLearnerNode, added[0])
	case len(ready) > 0:
		if index := slices.IndexFunc(removed, func(older wire.ReplicaID) bool { return older.Node() == ready[0].Node() }); index >= 0 {
			r.removeVoter(removed[index])
		} else {
			r.proposeChange(raftpb.ConfChangeAddNode, ready[0])
		}
	case len(promoted) == 0:
		r.removeVoter(removed[0])
	}
}

func subtractReplicas(replicas, excluded []wire.ReplicaID) []wire.ReplicaID {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica wire.ReplicaID) bool { return slices.Contains(excluded, replica) })
}

func (r *replica) isLagging(replica wire.ReplicaID) bool {
	status := r.raft.Status()
	progress := status.Progress[uint64(replica)]
	return !progress.RecentActive || progress.Match < status.Commit
}

func (r *replica) removeVoter(voter wire.ReplicaID) {
	remaining := subtractReplicas(r.listVoters(), []wire.ReplicaID{voter})
	switch ready := slices.DeleteFunc(slices.Clone(remaining), r.isLagging); {
	case len(ready) <= len(remaining)/2:
	case voter == r.replicaID:
		r.raft.TransferLeader(uint64(ready[0]))
	default:
		r.proposeChange(raftpb.ConfChangeRemoveNode, voter)
	}
}

func (r *replica) proposeChange(kind raftpb.ConfChangeType, replica wire.ReplicaID) {
	r.traceEvent("%s proposes %s of %s", r.name, kind, replica)
	_ = r.raft.ProposeConfChange(raftpb.ConfChange{Type: kind, NodeID: uint64(replica)}) // A dropped change is planned again.
}
