package core

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog/raftlogtest"
)

// The followers stop syncing once they have the removal but not its commit. The
// removed voter is deleted as soon as the leader allows it, and then the power
// fails and the leader is lost.
func TestRemovedVoterIsKeptUntilMembershipIsDurable(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 4, 4)
		leader, followers := s.findLeader()
		remaining := followers[:2]
		s.target = raftlog.NewMembership([]wire.ReplicaID{leader.id, remaining[0].id, remaining[1].id}, nil)
		removalIndex := leader.replica.log.GetLastIndex() + 1
		for _, node := range remaining {
			store, log, requestSync := node.store, node.replica.log, node.store.RequestSync
			store.RequestSync = func() {
				if log.HardState.Commit < removalIndex {
					requestSync()
				} else {
					s.scheduleAfter(time.Second, requestSync)
				}
			}
		}
		leader.deliver(func(r *Replica) { r.SetTarget(s.target) })
		s.runUntil("the removal is durable", time.Minute, func() bool {
			return leader.status.Membership.HasSameMembers(s.target) && leader.status.IsMembershipDurable
		})
		for _, node := range s.nodes {
			node.truncateStore(node.store.SyncedCount)
			node.crash()
		}
		for _, node := range remaining {
			node.boot()
		}
		s.commitCommand(10 * time.Second)
	})
}

// An incremental snapshot builds on applied entries that may not be durable yet,
// and whose values are stored in the log's segments.
func TestIncrementalSnapshotRetainsUnflushedEntries(t *testing.T) {
	s := newSimulation(t, 1, 3, 3)
	leader, followers := s.findLeader()
	for range 3 * raftlogtest.RecordsPerSegment {
		s.commitCommand(time.Second)
	}
	s.checkConvergence()
	r := followers[0].replica
	term, appliedIndex := r.raftStatus.Term, r.appliedIndex
	offer := SnapshotOffer{Leader: leader.id, Term: term, Position: raftlog.EntryID{Term: term, Index: appliedIndex + 100}}
	r.AcceptSnapshot(offer, func(_ uint64, err error) { s.requireNoError(err) })

	limit := raftlogtest.GetAddress(len(followers[0].store.Records)).Segment + 1
	durableIndex := max(r.machine.GetDurableIndex(), r.log.Base.Index)
	// The first call makes the state machine flush.
	for _, expected := range []uint64{durableIndex, appliedIndex} {
		followers[0].syncStore() // A flush waits for the log.
		r.ReleaseSegments(RetentionLimits{Soft: limit, Hard: limit})
		if r.log.Base.Index != expected {
			t.Fatalf("base index = %d, expected %d", r.log.Base.Index, expected)
		}
	}
}
