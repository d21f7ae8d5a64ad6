package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Membership lists a group's replicas in ascending order.
type Membership struct {
	Voters   []wire.ReplicaID `json:"voters"`
	Learners []wire.ReplicaID `json:"learners,omitempty"`
	// Index is the log index of the committed change that produced the
	// membership, or 0 in a replica that is still empty.
	Index uint64 `json:"index"`
}

// newMembership sorts copies of its arguments. A replica in both is a voter.
func newMembership(voters, learners []wire.ReplicaID) Membership {
	created := Membership{Voters: slices.Compact(slices.Sorted(slices.Values(voters)))}
	created.Learners = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(learners))), created.hasVoter)
	return created
}

func (m Membership) hasVoter(id wire.ReplicaID) bool { return slices.Contains(m.Voters, id) }

func (m Membership) hasMember(id wire.ReplicaID) bool {
	return m.hasVoter(id) || slices.Contains(m.Learners, id)
}

func (m Membership) listMembers() []wire.ReplicaID { return slices.Concat(m.Voters, m.Learners) }

func (m Membership) hasSameMembers(other Membership) bool {
	return slices.Equal(m.Voters, other.Voters) && slices.Equal(m.Learners, other.Learners)
}

// hasMajority reports whether a majority of the voters satisfies predicate.
func (m Membership) hasMajority(predicate func(wire.ReplicaID) bool) bool {
	count := 0
	for _, voter := range m.Voters {
		if predicate(voter) {
			count++
		}
	}
	return count > len(m.Voters)/2
}

func (m Membership) toConfState() (state raftpb.ConfState) {
	for _, voter := range m.Voters {
		state.Voters = append(state.Voters, uint64(voter))
	}
	for _, learner := range m.Learners {
		state.Learners = append(state.Learners, uint64(learner))
	}
	return state
}

func appendMembership(buffer []byte, membership Membership) []byte {
	for _, ids := range [][]wire.ReplicaID{membership.Voters, membership.Learners} {
		buffer = wire.AppendUvarint(buffer, uint64(len(ids)))
		for _, id := range ids {
			buffer = wire.AppendUint64(buffer, uint64(id))
		}
	}
	return wire.AppendUvarint(buffer, membership.Index)
}

func decodeMembership(decoder *wire.Decoder) Membership {
	const replicaIDBytes = 8
	decodeIDs := func() (ids []wire.ReplicaID) {
		for range decoder.Count(replicaIDBytes) {
			ids = append(ids, wire.ReplicaID(decoder.Uint64()))
		}
		return ids
	}
	return Membership{Voters: decodeIDs(), Learners: decodeIDs(), Index: decoder.Uvarint()}
}

// membershipChange makes one replica a voter, a learner or a non-member.
type membershipChange struct {
	action  raftpb.ConfChangeType
	replica wire.ReplicaID
}

func (m Membership) applyChange(change membershipChange) Membership {
	isChanged := func(id wire.ReplicaID) bool { return id == change.replica }
	voters := slices.DeleteFunc(slices.Clone(m.Voters), isChanged)
	learners := slices.DeleteFunc(slices.Clone(m.Learners), isChanged)
	switch change.action {
	case raftpb.ConfChangeAddNode:
		voters = append(voters, change.replica)
	case raftpb.ConfChangeAddLearnerNode:
		learners = append(learners, change.replica)
	}
	return newMembership(voters, learners)
}

// toConfChange includes the resulting membership, so that the membership at any
// index is known without applying the log.
func (c membershipChange) toConfChange(current Membership) raftpb.ConfChange {
	return raftpb.ConfChange{Type: c.action, NodeID: uint64(c.replica), Context: appendMembership(nil, current.applyChange(c))}
}

func decodeConfChange(entry *raftpb.Entry) (change raftpb.ConfChange, result Membership, err error) {
	if err := change.Unmarshal(entry.Data); err != nil {
		return change, result, fmt.Errorf("membership change at index %d: %w: %w", entry.Index, err, wire.ErrInvalid)
	}
	decoder := wire.NewDecoder(change.Context)
	result = decodeMembership(decoder)
	result.Index = entry.Index
	return change, result, decoder.Finish()
}

// membershipPlanner chooses the steps that lead from current to target.
type membershipPlanner struct {
	current, target Membership
	leader          wire.ReplicaID
	// isReady reports whether a member is caught up and passes its gate.
	isReady func(wire.ReplicaID) bool
}

// planNextChange returns false if no step is both needed and safe now.
func (p membershipPlanner) planNextChange() (membershipChange, bool) {
	for _, learner := range p.current.Learners {
		if !p.target.hasMember(learner) {
			return membershipChange{raftpb.ConfChangeRemoveNode, learner}, true
		}
	}
	for _, member := range p.target.listMembers() {
		if !p.current.hasMember(member) {
			return membershipChange{raftpb.ConfChangeAddLearnerNode, member}, true
		}
	}
	incoming := slices.DeleteFunc(slices.Clone(p.target.Voters), p.current.hasVoter)
	outgoing := slices.DeleteFunc(slices.Clone(p.current.Voters), p.target.hasVoter)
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
	if p.target.hasMember(voter) {
		change.action = raftpb.ConfChangeAddLearnerNode
	}
	return change, p.current.applyChange(change).hasMajority(p.isReady)
}
