package multiraft

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The followers stop syncing once they have the removal but not its commit. The
// removed voter is deleted as soon as the leader allows it, and then the power
// fails and the leader is lost.
func TestRemovedVoterIsKeptUntilMembershipIsDurable(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 4, 4)
		leader, followers := s.findLeader()
		remaining := followers[:2]
		s.target = newMembership([]wire.ReplicaID{leader.id, remaining[0].id, remaining[1].id}, nil)
		removalIndex := leader.replica.log.getLastIndex() + 1
		for _, node := range remaining {
			store, log, requestSync := node.store, node.replica.log, node.store.requestSync
			store.requestSync = func() {
				if log.hardState.Commit < removalIndex {
					requestSync()
				} else {
					s.scheduleAfter(time.Second, requestSync)
				}
			}
		}
		leader.deliver(func(r *replica) { r.setTarget(s.target) })
		s.runUntil("the removal is durable", time.Minute, func() bool {
			return leader.status.Membership.hasSameMembers(s.target) && leader.status.IsMembershipDurable
		})
		for _, node := range s.nodes {
			node.truncateStore(node.store.syncedCount)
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
	for range 3 * simulatedRecordsPerSegment {
		s.commitCommand(time.Second)
	}
	s.checkConvergence()
	r := followers[0].replica
	term, appliedIndex := r.raftStatus.Term, r.appliedIndex
	offer := snapshotOffer{Leader: leader.id, Term: term, Position: entryID{Term: term, Index: appliedIndex + 100}}
	r.acceptSnapshot(offer, func(_ uint64, err error) { s.requireNoError(err) })

	limit := getSimulatedAddress(len(followers[0].store.records)).Segment + 1
	durableIndex := max(r.machine.GetDurableIndex(), r.log.base.Index)
	// The first call makes the state machine flush.
	for _, expected := range []uint64{durableIndex, appliedIndex} {
		if r.releaseSegments(retentionLimits{soft: limit, hard: limit}); r.log.base.Index != expected {
			t.Fatalf("base index = %d, expected %d", r.log.base.Index, expected)
		}
	}
}
