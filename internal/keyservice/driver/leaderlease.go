package driver

import (
	"context"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// ConfirmTerm reports whether r is voter and follows leader in term. Unlike a Raft
// heartbeat, it waits neither for the entries on the connection nor for their application.
// A voter in recovery confirms nothing, because it may have lost a vote with a part of its disk.
func (r *Replica) ConfirmTerm(voter wire.ReplicaID, leader wire.NodeID, term uint64) bool {
	status := r.Group.GetStatus()
	return status.Replica == voter && status.Term == term && status.Leader == leader && !status.IsRecovering
}

// useLeaderLease reports whether t may release keys without asking a majority, and
// renews the lease in the background when that is due.
func (t *Term) useLeaderLease() bool {
	status := t.replica.Group.GetStatus()
	if recordConfirmation := t.leaderLease.StartRenewal(); recordConfirmation != nil {
		// New entries are activity already.
		if index := t.State.View().AppliedIndex; t.renewalIndex.Swap(index) == index {
			t.replica.Group.NoteActivity()
		}
		t.queryVoters(status, recordConfirmation)
	}
	return t.leaderLease.IsValid(status.Voters)
}

// queryVoters returns at once. It passes the round trip of the first follower that
// confirms t to the schedule.
func (t *Term) queryVoters(status RaftStatus, recordConfirmation func(wire.ReplicaID)) {
	var hasReply atomic.Bool
	for _, voter := range status.Voters {
		if voter == status.Replica {
			recordConfirmation(voter) // Serve checks this voter after each call.
			continue
		}
		t.replica.Go(func() {
			startedAt := t.replica.GetMonotonicTime()
			if !t.replica.Network.QueryTerm(t.Context, voter, t.Number) {
				return
			}
			if recordConfirmation(voter); !hasReply.Swap(true) {
				t.schedule.RecordRoundTrip(t.replica.GetMonotonicTime() - startedAt)
			}
		})
	}
}

// waitForPredecessorLeases returns nil once no earlier leader releases keys. Until then
// this leader must neither acknowledge nor advance an erasure.
func (t *Term) waitForPredecessorLeases(ctx context.Context) error {
	for t.leaderLease.GetPredecessorDelay() > 0 {
		if !t.replica.Wait(ctx, t.leaderLease.GetPredecessorDelay()) {
			return NewCanceledError(ctx)
		}
	}
	return nil
}
