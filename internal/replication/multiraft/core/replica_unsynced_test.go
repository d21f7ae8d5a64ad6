package core

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func usePartition(s *simulation) { s.group = wire.PartitionID(0).Group() }

// tryCommit runs for timeout, and reports whether leader has acknowledged data by then.
func (s *simulation) tryCommit(leader *simulatedNode, data string, timeout time.Duration) (isAcknowledged bool) {
	leader.deliver(func(r *Replica) {
		if r.CanAcceptProposals(false) {
			r.Propose([]Proposal{{Data: []byte(data), Done: func(_ any, err error) { isAcknowledged = err == nil }}})
		}
	})
	s.runFor(timeout)
	return isAcknowledged
}

// startStalls stalls the logs of random nodes, mostly of leaders, and ends many stalls with a crash.
func (s *simulation) startStalls() {
	s.scheduleEvery(200*time.Millisecond+s.drawDuration(time.Second), func() {
		node, duration := s.drawNode(), s.drawDuration(2*time.Second)
		for _, candidate := range s.nodes {
			if candidate.replica != nil && candidate.replica.leading != nil && s.drawPercent(70) {
				node = candidate
			}
		}
		if !s.hasFaults {
			return
		}
		node.stalledUntil = s.now + duration
		s.drawNode().deliver(func(r *Replica) { r.TransferLeadershipWhenReady(node.id.Node()) })
		s.scheduleAfter(s.drawDuration(duration+1), func() {
			if s.hasFaults && s.drawPercent(30) {
				node.crash()
				node.boot()
			}
		})
	})
}

func TestSimulatedStalls(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, seed uint64) {
		if seed%3 == 0 {
			simulateFaults(t, seed, (*simulation).startStalls, (*simulation).startDiskFaults)
		} else {
			simulateFaults(t, seed, (*simulation).startStalls)
		}
	})
}

func TestWriteWaitsForTheTwoFastestLogs(t *testing.T) {
	const timeout = 30 * time.Millisecond
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3, usePartition)
		leader, followers := s.findLeader()
		leader.stalledUntil = s.now + 500*time.Millisecond
		for range 5 {
			if !s.tryCommit(leader, "note", timeout) {
				s.fail("a write waits for the leader's log")
			}
		}
		followers[seed%2].stalledUntil = leader.stalledUntil
		if s.tryCommit(leader, "note", 10*timeout) {
			s.fail("a write was acknowledged with one synced copy")
		}
	})
}

// The test's state machine refuses to apply "7" before its sync.
func TestEntryThatNeedsItsSyncDelaysTheLaterOnes(t *testing.T) {
	s := newSimulation(t, 1, 3, 3, usePartition)
	leader, _ := s.findLeader()
	appliedIndex := leader.replica.appliedIndex
	leader.stalledUntil = s.now + 500*time.Millisecond
	for _, data := range []string{"7", "note"} {
		leader.deliver(func(r *Replica) { r.Propose([]Proposal{{Data: []byte(data)}}) })
		s.runFor(100 * time.Millisecond)
	}
	if leader.replica.appliedIndex != appliedIndex {
		s.fail("appliedIndex = %d, expected %d", leader.replica.appliedIndex, appliedIndex)
	}
	s.checkConvergence()
}

func TestLeaderWithAHungLogHandsOverAfterItHasAppliedEverything(t *testing.T) {
	s := newSimulation(t, 1, 3, 3, usePartition)
	leader, _ := s.findLeader()
	leader.stalledUntil = s.now + time.Hour
	if !s.tryCommit(leader, "note", 1500*time.Millisecond) || leader.replica.leading != nil {
		s.fail("the write was not acknowledged, or its leader still leads")
	}
}

func TestFullLogQueueMakesEntriesWaitForTheirSync(t *testing.T) {
	s := newSimulation(t, 1, 3, 3, usePartition)
	leader, _ := s.findLeader()
	leader.stalledUntil = s.now + time.Hour
	record := make([]byte, 1<<20) // It stands for the records of other groups.
	for range maxQueuedLogBytes / len(record) {
		leader.store.Records = append(leader.store.Records, record)
	}
	if s.tryCommit(leader, "note", 100*time.Millisecond) {
		s.fail("a write was acknowledged with %d queued bytes", leader.store.GetQueuedBytes())
	}
}

// Both followers commit an entry that the leader loses in a crash. One of them loses it in a damaged batch, and has marked
// the other as absent. Only if the leader has that marker too can the absent voter not have acknowledged anything.
func TestAbsentVoterIsAwaitedIfTheLeaderMayHaveLostAnAppliedEntry(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3, usePartition)
		leader, followers := s.findLeader()
		damaged, absent, isAbsentForLeader := followers[0], followers[1], seed%2 == 0
		damaged.absentNodes = []wire.NodeID{absent.id.Node()}
		if isAbsentForLeader {
			leader.absentNodes = damaged.absentNodes
			absent.crash()
		}
		leaderDisk, damagedDisk := leader.copyDisk(), damaged.copyDisk()
		leader.stalledUntil = s.now + 500*time.Millisecond
		if isAcknowledged := s.tryCommit(leader, "note", 100*time.Millisecond); isAcknowledged == isAbsentForLeader {
			s.fail("isAcknowledged = %t, expected %t", isAcknowledged, !isAbsentForLeader)
		}
		absent.crash()
		leader.restartFromCopy(leaderDisk, false)
		damaged.restartFromCopy(damagedDisk, true)
		if !isAbsentForLeader {
			s.runFor(time.Minute)
			absent.boot()
		}
		s.commitCommand(10 * time.Second)
	})
}

// In an idle group, the leader cannot tell that the successor's log has stalled.
func TestTransferToAStalledFollowerDelaysNoWrite(t *testing.T) {
	const timeout = 30 * time.Millisecond
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3, usePartition)
		leader, followers := s.findLeader()
		successor, isIdle := followers[0], seed%2 == 0
		successor.stalledUntil = s.now + 200*time.Millisecond
		if !isIdle {
			s.tryCommit(leader, "note", timeout)
		}
		leader.deliver(func(r *Replica) { r.TransferLeadershipWhenReady(successor.id.Node()) })
		s.runFor(timeout)
		if isIdle {
			leader = successor
		}
		if !s.tryCommit(leader, "note", timeout) {
			s.fail("a write waits for the successor's log")
		}
		s.runUntil("the successor leads", time.Second, func() bool { return successor.status.IsLeader })
	})
}

// Otherwise a crash would leave a log that ends with a clean stop, although it lacks acknowledged entries.
func TestLeaderServesOnlyAfterItsStartIsSynced(t *testing.T) {
	s := newSimulation(t, 1, 3, 3, usePartition)
	leader, followers := s.findLeader()
	restarted := followers[0]
	restarted.replica.RecordCleanStop()
	restarted.syncStore()
	restarted.crash()
	restarted.stalledUntil = s.now + 900*time.Millisecond
	restarted.boot()
	s.runUntil("the restarted replica is elected", 500*time.Millisecond, func() bool {
		leader.deliver(func(r *Replica) { r.TransferLeadershipTo(restarted.id.Node()) })
		return restarted.replica.leading != nil
	})
	if s.runFor(100 * time.Millisecond); restarted.status.IsLeader {
		s.fail("the replica serves before its first sync")
	}
}
