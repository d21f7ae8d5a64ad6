package core

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

// A follower has acknowledged a split, does not know that it is committed, and is offered
// a later snapshot. If it skipped the split, the child could be left on one disk.
func TestSnapshotRecipientFirstAppliesTheSplitsInItsLog(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		if !IsPartition(s.group) {
			return
		}
		leader, followers := s.findLeader()
		s.commitCommand(time.Second)
		s.checkConvergence()
		follower, index := followers[0].replica, leader.replica.log.GetLastIndex()+1
		leader.deliver(func(r *Replica) { r.Propose([]Proposal{{Data: []byte("split")}}) })
		s.runUntil("the follower has synced the entry", time.Second, func() bool {
			return follower.log.GetLastIndex() == index && follower.log.IsSynced(follower.log.LastSequence)
		})
		if follower.appliedIndex >= index {
			t.Fatal("the follower knows of the commit already")
		}
		split := follower.log.GetLastPosition()
		offer := SnapshotOffer{
			Group: s.group, Leader: leader.id, Recipient: follower.id, Term: split.Term, Membership: follower.membership,
			Position: raftlog.EntryID{Term: split.Term, Index: index + 100}, Splits: []raftlog.EntryID{split, {Term: split.Term, Index: index + 50}},
		}
		followers[0].deliver(func(r *Replica) { r.AcceptSnapshot(offer, func(uint64, error) {}) })
		if history := followers[0].machine.GetHistory(); history[len(history)-1].Command != "split" || !follower.log.IsRestoring {
			t.Fatalf("last applied entry = %+v, isRestoring = %t", history[len(history)-1], follower.log.IsRestoring)
		}
	})
}
