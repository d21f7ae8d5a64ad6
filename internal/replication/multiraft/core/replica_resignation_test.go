package core

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestLeaderThatCannotAppendStepsDown(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		voterCount := 3 + 2*int(seed%2)
		s := newSimulation(t, seed, voterCount, voterCount)
		leader, _ := s.findLeader()
		s.dropsMessage = func(m *Message) bool { return m.Type == raftpb.MsgApp && m.getSender() == leader.id }
		s.commitCommand(2 * stallTimeoutTicks * TickInterval)
		s.dropsMessage = nil
		s.checkConvergence()
	})
}

func TestLeaderOutlastsStalledDisksOfFollowers(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		leader, followers := s.findLeader()
		for _, follower := range followers {
			follower.store.RequestSync = func() {}
		}
		s.sendRequests(leader)
		s.runFor(time.Minute)
		if !leader.replica.isServing() {
			s.fail("the leader stepped down although no follower can sync a vote")
		}
	})
}

func TestResignedReplicaLeadsOnlyIfNoOtherCan(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		first, _ := s.findLeader()
		firstTerm := first.replica.raftStatus.Term
		for range 6 {
			leader, _ := s.findLeader()
			leader.deliver(func(r *Replica) { r.Resign(time.Minute) })
			s.runFor(time.Second)
		}
		last, _ := s.findLeader()
		if term := last.replica.raftStatus.Term; last == first || term != firstTerm+2 {
			s.fail("term = %d, expected %d after one turn of each voter", term, firstTerm+2)
		}
		if seed%2 == 0 {
			last.crash()
			s.commitCommand(10 * time.Second)
			return
		}
		s.runFor(time.Minute)
		s.runUntil("the first leader accepts leadership again", time.Second, func() bool {
			last.deliver(func(r *Replica) {
				r.transferLeadership(func(follower *followerState) bool { return follower.id == first.id })
			})
			return first.replica.isServing()
		})
	})
}
