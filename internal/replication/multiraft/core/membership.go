package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

// membershipChange makes one replica a voter, a learner or a non-member.
type membershipChange struct {
	action  raftpb.ConfChangeType
	replica wire.ReplicaID
}

func (c membershipChange) applyTo(m raftlog.Membership) raftlog.Membership {
	isChanged := func(id wire.ReplicaID) bool { return id == c.replica }
	voters := slices.DeleteFunc(slices.Clone(m.Voters), isChanged)
	learners := slices.DeleteFunc(slices.Clone(m.Learners), isChanged)
	switch c.action {
	case raftpb.ConfChangeAddNode:
		voters = append(voters, c.replica)
	case raftpb.ConfChangeAddLearnerNode:
		learners = append(learners, c.replica)
	}
	return raftlog.NewMembership(voters, learners)
}

// toConfChange includes the resulting membership, so that the membership at any
// index is known without applying the log.
func (c membershipChange) toConfChange(current raftlog.Membership) raftpb.ConfChange {
	return raftpb.ConfChange{Type: c.action, NodeID: uint64(c.replica), Context: raftlog.AppendMembership(nil, c.applyTo(current))}
}

// membershipPlanner chooses the steps that lead from current to target.
type membershipPlanner struct {
	current, target raftlog.Membership
	leader          wire.ReplicaID
	// isReady reports whether a member is caught up and passes its gate.
	isReady func(wire.ReplicaID) bool
}

// planNextChange returns false if no step is both needed and safe now.
func (p membershipPlanner) planNextChange() (membershipChange, bool) {
	for _, learner := range p.current.Learners {
		if !p.target.HasMember(learner) {
			return membershipChange{raftpb.ConfChangeRemoveNode, learner}, true
		}
	}
	for _, member := range p.target.ListMembers() {
		if !p.current.HasMember(member) {
			return membershipChange{raftpb.ConfChangeAddLearnerNode, member}, true
		}
	}
	incoming := slices.DeleteFunc(slices.Clone(p.target.Voters), p.current.HasVoter)
	outgoing := slices.DeleteFunc(slices.Clone(p.current.Voters), p.target.HasVoter)
	if index := slices.IndexFunc(incoming, p.isReady); index >= 0 {
		for _, voter := range outgoing {
			if voter.Node() == incoming[index].Node() {
				return p.planRemoval(voter)
			}
		}
		change := membershipChange{raftpb.ConfChangeAddNode, incoming[index]}
		return change, true
	}
	if len(incoming) > 0 || len(outgoing) == 0 {
		return membershipChange{}, false
	}
	return p.planRemoval(slices.MinFunc(outgoing, func(a, b wire.ReplicaID) int {
		return p.getRemovalCost(a) - p.getRemovalCost(b)
	}))
}

func (p membershipPlanner) getRemovalCost(voter wire.ReplicaID) int {
	switch {
	case voter == p.leader:
		return 2
	case p.isReady(voter):
		return 1
	}
	return 0
}

func (p membershipPlanner) planRemoval(voter wire.ReplicaID) (membershipChange, bool) {
	change := membershipChange{raftpb.ConfChangeRemoveNode, voter}
	if p.target.HasMember(voter) {
		change.action = raftpb.ConfChangeAddLearnerNode
	}
	return change, change.applyTo(p.current).HasMajority(p.isReady)
}
