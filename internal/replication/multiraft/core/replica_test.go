package core

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

// runSeeds names each subtest after its seed, so -run 'Test/seed=N$' repeats it.
func runSeeds(t *testing.T, seedCount uint64, run func(t *testing.T, seed uint64)) {
	t.Parallel()
	if os.Getenv("SHREDSTORE_LONG_TESTS") == "1" {
		seedCount *= 100
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

// simulateFaults checks safety under random faults, then liveness without them.
func simulateFaults(t *testing.T, seed uint64, workloads ...func(*simulation)) (traceDigest uint32) {
	voterCount := 3 + 2*int(seed%4/3)
	s := newSimulation(t, seed, voterCount, voterCount+1+int(seed%2))
	s.hasFaults, s.lossPercent, s.retainedSegmentCount = true, s.random.IntN(15), 1<<s.random.IntN(6)-1
	whileFaulty := func(action func()) func() {
		return func() {
			if s.hasFaults {
				action()
			}
		}
	}
	s.scheduleEvery(100*time.Millisecond+s.drawDuration(time.Second), whileFaulty(s.injectFault))
	s.scheduleEvery(5*time.Millisecond<<s.random.IntN(8), whileFaulty(func() { s.sendRequests(s.drawNode()) }))
	s.scheduleEvery(100*time.Millisecond, whileFaulty(func() { s.drawNode().retireSegments() }))
	s.scheduleEvery(300*time.Millisecond, whileFaulty(func() { s.drawNode().machine.RequestFlush() }))
	s.scheduleEvery(300*time.Millisecond, s.reconcileReplicas)
	for _, node := range s.nodes {
		s.scheduleEvery(LeaderCheckInterval, func() { node.deliver((*Replica).SendPeriodicProbe) })
	}
	for _, startWorkload := range workloads {
		startWorkload(s)
	}
	s.runFor(40 * time.Second)
	s.endFaults()
	s.checkConvergence()
	s.commitCommand(10 * time.Second)
	s.checkConvergence()
	return s.trace.Sum32()
}

func TestSimulatedFaults(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, seed uint64) { simulateFaults(t, seed) })
}

func TestSimulationIsDeterministic(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		if first, second := simulateFaults(t, seed), simulateFaults(t, seed); first != second {
			t.Fatalf("seed %d produced the traces %x and %x", seed, first, second)
		}
	})
}

// A replica loses an entry that only it and the leader had. The third replica
// lacks the entry, and must not be elected with the forgetful replica's vote.
func TestRolledBackReplicaElectsNoStaleLeader(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		s.allowsRollback = true
		leader, _ := s.findLeader()
		// The voter that campaigns first after the outage must be a stale one.
		leader.deliver(func(r *Replica) { r.transferLeadership(func(*followerState) bool { return true }) })
		s.runFor(time.Second)
		leader, followers := s.findLeader()
		rolledBack, stale := followers[seed%2], followers[1-seed%2]
		stale.crash()
		recordCount := rolledBack.store.SyncedCount
		s.commitCommand(time.Second)
		leader.crash()
		rolledBack.crash()
		rolledBack.truncateStore(recordCount)
		s.endFaults()
		s.commitCommand(10 * time.Second)
	})
}

func TestWarmingReplicaLeadsOnlyIfNoOtherCan(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		leader, followers := s.findLeader()
		s.commitCommand(time.Second)
		s.checkConvergence()
		warming, other, areBothWarming := followers[seed%2], followers[1-seed%2], seed%3 == 0
		warming.machine.IsWarmingUp.Store(true)
		other.machine.IsWarmingUp.Store(areBothWarming)
		leader.crash()
		s.commitCommand(10 * time.Second)
		if !areBothWarming && warming.replica.leading != nil {
			t.Fatal("the replica that is warming up leads")
		}
	})
}

func TestLeaderRevealsRollback(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		s.allowsRollback = true
		_, followers := s.findLeader()
		recordCount := followers[0].store.SyncedCount
		s.commitCommand(time.Second)
		s.checkConvergence()
		followers[0].crash()
		followers[0].truncateStore(recordCount)
		followers[0].boot()
		s.runUntil("the replica fails", time.Second, func() bool { return errors.Is(followers[0].failure, ErrRolledBack) })
	})
}

// The timeout is in virtual time and starts at the failure detector's verdict.
func TestFailoverNeedsOneElection(t *testing.T) {
	runSeeds(t, 50, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		leader, followers := s.findLeader()
		s.commitCommand(time.Second)
		term := leader.replica.raftStatus.Term
		leader.crash()
		s.runUntil("both followers suspect the leader", time.Minute, func() bool {
			return followers[0].isSuspected[leader.id.Node()] && followers[1].isSuspected[leader.id.Node()]
		})
		s.commitCommand(400 * time.Millisecond)
		if actual := followers[0].replica.raftStatus.Term; actual != term+1 {
			s.fail("term = %d, expected %d", actual, term+1)
		}
	})
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		leader, _ := s.findLeader()
		leader.store.RequestSync = func() {}
		s.commitCommand(2 * syncTimeoutTicks * TickInterval)
	})
}

func TestLeaderWithStalledStateRecordHandsOver(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		leader, _ := s.findLeader()
		leader.store.RequestSync = func() {}
		leader.replica.log.WriteState(raftlog.RecordState, leader.replica.log.State)
		for deadline := s.now + 2*syncTimeoutTicks*TickInterval; leader.replica.leading != nil; s.runFor(TickInterval) {
			leader.deliver(func(r *Replica) {
				if r.CanAcceptProposals(false) {
					r.Propose([]Proposal{{Data: []byte("command")}})
				}
			})
			if s.now > deadline {
				s.fail("the replica on the stalled disk still leads")
			}
		}
	})
}

func TestTakeoverSucceedsOnlyWithoutRecentTarget(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 4)
		leader, followers := s.findLeader()
		// The fourth node runs no replica, so the change never ends.
		target := raftlog.NewMembership([]wire.ReplicaID{followers[0].id, followers[1].id, s.nodes[3].id}, nil)
		leader.deliver(func(r *Replica) { r.SetTarget(target) })
		s.runFor(time.Second)
		followers[0].deliver((*Replica).RequestTakeover)
		s.runFor(targetLifetimeTicks * TickInterval)
		if !leader.replica.isServing() {
			s.fail("a leader with a recent target handed over")
		}
		followers[0].deliver((*Replica).RequestTakeover)
		s.runUntil("the follower leads", time.Second, followers[0].replica.isServing)
	})
}

// A slow leader hands over by a transfer, which a membership change that never ends must not prevent.
func TestTransferInterruptsMembershipChange(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 4)
		leader, followers := s.findLeader()
		// The fourth node runs no replica, so the change never ends.
		target := raftlog.NewMembership([]wire.ReplicaID{followers[0].id, leader.id, s.nodes[3].id}, nil)
		leader.deliver(func(r *Replica) { r.SetTarget(target) })
		s.runFor(time.Second)
		leader.deliver(func(r *Replica) { r.TransferLeadershipTo(followers[0].id.Node()) })
		s.runUntil("the follower leads", time.Second, followers[0].replica.isServing)
	})
}

func TestElectionDoesNotNeedRemovedVoter(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 4, 4)
		leader, followers := s.findLeader()
		s.target = raftlog.NewMembership([]wire.ReplicaID{leader.id, followers[0].id, followers[1].id}, nil)
		s.reconcileReplicas()
		s.checkConvergence()
		s.runFor(time.Second)
		for _, node := range s.nodes {
			node.crash()
		}
		followers[0].boot()
		followers[1].boot()
		s.commitCommand(10 * time.Second)
	})
}

func TestElectionSucceedsWithSlowSyncs(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		leader, _ := s.findLeader()
		s.syncDelay = 300 * time.Millisecond << (seed % 5)
		leader.crash()
		s.commitCommand(2*time.Second + 6*s.syncDelay)
	})
}

func TestSparseWriteCostsOneAppendPerFollower(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		if !IsPartition(s.group) {
			return
		}
		leader, _ := s.findLeader()
		const writeCount, messagesPerWrite, maxRoundCount = 50, 4, 2
		// The quorum check of a leader that is not quiescent causes one round of heartbeats every 4 s.
		countQuorumRounds := func() int { return leader.replica.leading.tickCount / (slowTickDivisor * quorumCheckTicks / 2) }
		initialRoundCount := countQuorumRounds()
		s.messageCount = messagesPerWrite * initialRoundCount
		for range writeCount {
			leader.deliver(func(r *Replica) { r.Propose([]Proposal{{Data: []byte("command")}}) })
			s.runFor(20*time.Millisecond + s.drawDuration(100*time.Millisecond))
		}
		if roundCount := countQuorumRounds() - initialRoundCount; roundCount > maxRoundCount {
			s.fail("%d rounds of heartbeats, expected at most %d", roundCount, maxRoundCount)
		}
		if expected := (writeCount + countQuorumRounds()) * messagesPerWrite; s.messageCount != expected {
			s.fail("messageCount = %d, expected %d", s.messageCount, expected)
		}
		s.checkConvergence()
	})
}
