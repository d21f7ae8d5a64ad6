package keyservice

import (
	"context"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// termQuery asks Voter whether it follows the caller in Term.
type termQuery struct {
	Voter wire.ReplicaID `json:"voter"`
	Term  uint64         `json:"term"`
}

// confirmTerm answers from the group's status, which shows a new term before any
// vote of that term is sent. Unlike a Raft heartbeat, it waits neither for the
// entries on the connection nor for the worker that applies them.
func (n *node) confirmTerm(_ context.Context, peer transport.Peer, query termQuery) (bool, error) {
	r := n.current.Load()
	if r == nil {
		return false, n.newUnavailableError()
	}
	status := r.group.GetStatus()
	return status.Replica == query.Voter && status.Term == query.Term && status.Leader == peer.ID, nil
}

// useLeaderLease reports whether t may release keys without ReadIndex, and renews
// the lease in the background when that is due.
func (t *term) useLeaderLease() bool {
	voters := t.group.GetStatus().Membership.Voters
	if recordConfirmation := t.logic.LeaderLease.StartRenewal(); recordConfirmation != nil {
		// Raft traffic makes the failure detectors of all members use their short timeouts.
		t.group.ReadIndex(func(uint64, error) {})
		t.queryVoters(voters, recordConfirmation)
	}
	return t.logic.LeaderLease.IsValid(voters)
}

// queryVoters returns at once. It passes the round trip of the first follower that
// confirms t to the pacer.
func (t *term) queryVoters(voters []wire.ReplicaID, recordConfirmation func(wire.ReplicaID)) {
	var firstReply sync.Once
	for _, voter := range voters {
		go func() {
			startedAt := time.Now()
			if !t.queryVoter(voter) {
				return
			}
			recordConfirmation(voter)
			if voter != t.member.Replica {
				firstReply.Do(func() { t.pacer.RecordRoundTrip(time.Since(startedAt)) })
			}
		}()
	}
}

// queryVoter reports whether voter follows t.
func (t *term) queryVoter(voter wire.ReplicaID) bool {
	if voter == t.member.Replica {
		return t.isCurrent()
	}
	ctx, cancel := context.WithTimeout(t.ctx, leases.LeaderLeaseDuration)
	defer cancel()
	query := termQuery{Voter: voter, Term: t.number}
	isConfirmed, err := transport.CallJSON[bool](ctx, t.Endpoint.To(voter.Node()), transport.LaneControl, methodConfirmTerm, query)
	return err == nil && isConfirmed
}

// waitForPredecessorLeases returns nil once no earlier leader releases keys.
func (t *term) waitForPredecessorLeases(ctx context.Context) error {
	if delay := t.logic.LeaderLease.GetPredecessorDelay(); delay > 0 && !waitForEvent(ctx, delay, nil) {
		return newCanceledError(ctx)
	}
	return nil
}
