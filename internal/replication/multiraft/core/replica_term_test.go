package core

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// sendParallelRead does what Group.StartParallelRead and the confirmer do with the
// published states, and checks a confirmed read against the acknowledged writes.
func (s *simulation) sendParallelRead(leader *simulatedNode, confirmedCount *int) {
	state, minIndex := leader.termState, s.acknowledgedIndex
	if !leader.isResponsive() || leader.replica == nil || !state.IsServing() {
		return
	}
	var confirmingVoters []wire.ReplicaID
	for _, voter := range state.Voters {
		// The queries ignore cut links, which gives a deposed leader every chance.
		s.scheduleAfter(s.drawDelay(), func() {
			follower := s.getNode(voter)
			if follower.id != voter || follower.replica == nil || !follower.termState.ConfirmsLeader(leader.id.Node(), state.Term) {
				return
			}
			if confirmingVoters = append(confirmingVoters, voter); !state.IsConfirmedBy(confirmingVoters) {
				return
			}
			*confirmedCount++
			if state.CommitIndex < minIndex {
				s.fail("replica %s read at index %d after index %d was acknowledged", leader.id, state.CommitIndex, minIndex)
			}
		})
	}
}

func TestParallelReadsUnderSimulatedFaults(t *testing.T) {
	runSeeds(t, 60, func(t *testing.T, seed uint64) {
		confirmedCount := 0
		simulateFaults(t, seed, func(s *simulation) {
			s.scheduleEvery(5*time.Millisecond, func() { s.sendParallelRead(s.drawNode(), &confirmedCount) })
		})
		if confirmedCount == 0 {
			t.Error("no read was confirmed")
		}
	})
}

// The third voter is down, so a read depends on the follower that has just restarted.
func TestRecoveringFollowerConfirmsNoRead(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		leader, followers := s.findLeader()
		restarted, isAnswered := followers[0], false
		restarted.crash()
		s.commitCommand(time.Second)
		restarted.boot()
		requestSync := restarted.store.RequestSync
		restarted.store.RequestSync = func() {}
		s.runFor(time.Second)
		followers[1].crash()
		leader.deliver(func(r *Replica) { r.Read([]ReadCallback{func(_ uint64, err error) { isAnswered = err == nil }}) })
		s.runFor(time.Second)
		if isAnswered || restarted.termState.ConfirmsLeader(leader.id.Node(), leader.termState.Term) {
			s.fail("a follower in recovery confirmed a read")
		}
		requestSync()
		s.runUntil("the read is answered", time.Second, func() bool { return isAnswered })
	})
}
