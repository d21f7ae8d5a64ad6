package core

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

// TermState is the part of a replica's state that read confirmations use without the group's worker. The replica
// publishes each change before it sends any message that reflects it. So a replica whose published Term is T has
// voted in no term after T.
type TermState struct {
	Term uint64
	// leader is zero if the replica knows none, is in recovery, or has stopped.
	leader      wire.ReplicaID
	CommitIndex uint64
	// Voters is nil unless the replica leads and has applied every entry of earlier terms.
	Voters []wire.ReplicaID
}

func (r *Replica) publishTermState() {
	state := TermState{Term: r.raftStatus.Term, CommitIndex: r.raftStatus.Commit}
	// A replica in recovery may have lost a vote together with a part of its disk.
	if r.recovery == nil {
		state.leader = r.getLeader()
		if r.isServing() {
			state.Voters = r.membership.Voters
		}
	}
	r.environment.PublishTermState(state)
}

// IsServing reports whether the replica leads and has applied every entry of earlier terms.
func (s TermState) IsServing() bool { return s.Voters != nil }

// GetLeaderNode returns the node that the replica confirms as the leader of Term, or zero.
func (s TermState) GetLeaderNode() wire.NodeID { return s.leader.Node() }

// ConfirmsLeader reports whether the replica follows the replica on node in term.
func (s TermState) ConfirmsLeader(node wire.NodeID, term uint64) bool {
	return s.leader != 0 && s.leader.Node() == node && s.Term == term
}

// IsConfirmedBy reports whether the leader and followers are a majority of the voters.
func (s TermState) IsConfirmedBy(followers []wire.ReplicaID) bool {
	return raftlog.Membership{Voters: s.Voters}.HasMajority(func(voter wire.ReplicaID) bool {
		return voter == s.leader || slices.Contains(followers, voter)
	})
}
