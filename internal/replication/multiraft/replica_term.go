package multiraft

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// termState is the part of a replica's state that confirmations use without its worker.
// The replica publishes each change before it sends any message that reflects it, so a
// replica that still shows a term has voted in no later one.
type termState struct {
	term uint64
	// leader is zero if the replica knows none, is in recovery, or has stopped.
	leader      wire.ReplicaID
	commitIndex uint64
	// voters is nil unless the replica leads and has applied every entry of earlier terms.
	voters []wire.ReplicaID
}

func (r *replica) publishTermState() {
	state := termState{term: r.raftStatus.Term, commitIndex: r.raftStatus.Commit}
	// A replica in recovery may have lost a vote together with a part of its disk.
	if r.recovery == nil {
		state.leader = r.getLeader()
		if r.isServing() {
			state.voters = r.membership.Voters
		}
	}
	r.environment.publishTermState(state)
}

func (s termState) isServing() bool { return s.voters != nil }

// confirmsLeader reports whether the replica follows the replica on node in term.
func (s termState) confirmsLeader(node wire.NodeID, term uint64) bool {
	return s.leader != 0 && s.leader.Node() == node && s.term == term
}

// isConfirmedBy reports whether the leader and followers are a majority of the voters.
func (s termState) isConfirmedBy(followers []wire.ReplicaID) bool {
	return Membership{Voters: s.voters}.hasMajority(func(voter wire.ReplicaID) bool {
		return voter == s.leader || slices.Contains(followers, voter)
	})
}
