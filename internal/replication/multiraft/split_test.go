package multiraft

import (
	"testing"
	"time"
)

// A follower has acknowledged a split, does not know that it is committed, and is offered
// a later snapshot. If it skipped the split, the child could be left on one disk.
func TestSnapshotRecipientFirstAppliesTheSplitsInItsLog(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		if !isPartition(s.group) {
			return
		}
		leader, followers := s.findLeader()
		s.commitCommand(time.Second)
		s.checkConvergence()
		follower, index := followers[0].replica, leader.replica.log.getLastIndex()+1
		leader.deliver(func(r *replica) { r.propose([]Proposal{{Data: []byte("split")}}) })
		s.runUntil("the follower has synced the entry", time.Second, func() bool {
			return follower.log.getLastIndex() == index && follower.log.isSynced(follower.log.lastSequence)
		})
		if follower.appliedIndex >= index {
			t.Fatal("the follower knows of the commit already")
		}
		split := follower.log.getLastPosition()
		offer := snapshotOffer{
			Group: s.group, Leader: leader.id, Recipient: follower.id, Term: split.Term, Membership: follower.membership,
			Position: entryID{Term: split.Term, Index: index + 100}, Splits: []entryID{split, {Term: split.Term, Index: index + 50}},
		}
		followers[0].deliver(func(r *replica) { r.acceptSnapshot(offer, func(uint64, error) {}) })
		if history := followers[0].machine.getHistory(); history[len(history)-1].Command != "split" || !follower.log.isRestoring {
			t.Fatalf("last applied entry = %+v, isRestoring = %t", history[len(history)-1], follower.log.isRestoring)
		}
	})
}
