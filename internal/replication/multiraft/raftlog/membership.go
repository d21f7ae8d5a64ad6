package raftlog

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

// NewMembership sorts copies of its arguments. A replica in both is a voter.
func NewMembership(voters, learners []wire.ReplicaID) Membership {
	created := Membership{Voters: slices.Compact(slices.Sorted(slices.Values(voters)))}
	created.Learners = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(learners))), created.HasVoter)
	return created
}

// HasVoter reports whether id is a voter.
func (m Membership) HasVoter(id wire.ReplicaID) bool { return slices.Contains(m.Voters, id) }

// HasMember reports whether id is a voter or a learner.
func (m Membership) HasMember(id wire.ReplicaID) bool {
	return m.HasVoter(id) || slices.Contains(m.Learners, id)
}

// ListMembers returns the voters and then the learners.
func (m Membership) ListMembers() []wire.ReplicaID { return slices.Concat(m.Voters, m.Learners) }

// HasSameMembers compares the voters and the learners, but not Index.
func (m Membership) HasSameMembers(other Membership) bool {
	return slices.Equal(m.Voters, other.Voters) && slices.Equal(m.Learners, other.Learners)
}

// HasMajority reports whether a majority of the voters satisfies predicate.
func (m Membership) HasMajority(predicate func(wire.ReplicaID) bool) bool {
	count := 0
	for _, voter := range m.Voters {
		if predicate(voter) {
			count++
		}
	}
	return count > len(m.Voters)/2
}

// ToConfState converts the membership for etcd/raft.
func (m Membership) ToConfState() (state raftpb.ConfState) {
	for _, voter := range m.Voters {
		state.Voters = append(state.Voters, uint64(voter))
	}
	for _, learner := range m.Learners {
		state.Learners = append(state.Learners, uint64(learner))
	}
	return state
}

// AppendMembership appends the encoding of membership to buffer.
func AppendMembership(buffer []byte, membership Membership) []byte {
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

// DecodeConfChange returns the change in entry and the membership that results from it.
func DecodeConfChange(entry *raftpb.Entry) (change raftpb.ConfChange, result Membership, err error) {
	if err := change.Unmarshal(entry.Data); err != nil {
		return change, result, fmt.Errorf("membership change at index %d: %w: %w", entry.Index, err, wire.ErrInvalid)
	}
	decoder := wire.NewDecoder(change.Context)
	result = decodeMembership(decoder)
	result.Index = entry.Index
	return change, result, decoder.Finish()
}
