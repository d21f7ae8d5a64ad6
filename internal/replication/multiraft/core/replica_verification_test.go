package core

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

func TestSimulatedDiskFaults(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, seed uint64) {
		confirmedCount := 0
		simulateFaults(t, seed, (*simulation).startDiskFaults, func(s *simulation) {
			s.scheduleEvery(50*time.Millisecond, func() { s.sendParallelRead(s.drawNode(), &confirmedCount) })
		})
	})
}

// diskFault is what happens to one node's disk in a schedule of the model.
type diskFault int

const (
	faultDamagedTail diskFault = iota
	faultRollback
	faultRollbackAcrossSplit
)

const (
	modelVoterCount = 3
	modelPhaseCount = 3
	// In each phase either all nodes run, or one is paused, or one is stopped.
	modelOutageCount = 1 + 2*modelVoterCount
)

// modelSchedule is one run of the model. The faulty node's disk is copied before copyPhase, and restored before restorePhase.
type modelSchedule struct {
	outages                 [modelPhaseCount]int
	faultyIndex             int
	copyPhase, restorePhase int
}

func listModelSchedules() (schedules []modelSchedule) {
	for code := range modelOutageCount * modelOutageCount * modelOutageCount {
		outages := [...]int{code % modelOutageCount, code / modelOutageCount % modelOutageCount, code / modelOutageCount / modelOutageCount}
		for faultyIndex := range modelVoterCount {
			for restorePhase := 1; restorePhase < modelPhaseCount; restorePhase++ {
				for copyPhase := range restorePhase {
					schedules = append(schedules, modelSchedule{outages, faultyIndex, copyPhase, restorePhase})
				}
			}
		}
	}
	return schedules
}

// setOutage ends the previous outage. A paused node loses the messages that are sent to it, and keeps its leadership.
func (s *simulation) setOutage(outage int) {
	clear(s.isCut)
	for index, node := range s.nodes {
		switch node.pausedUntil = 0; {
		case outage == 1+index:
			s.isolateNode(node)
			node.pausedUntil = s.now + time.Second
		case outage == 1+modelVoterCount+index:
			node.crash()
		case node.logs == nil && node.failure == nil:
			node.boot()
		}
	}
}

// The invariant of the package comment holds for the real replicas in every schedule of the model. The simulation checks
// that a term has one leader, that an index has one committed entry, and that no read misses an acknowledged write.
func TestEveryScheduleWithOneFaultyDiskKeepsCommittedEntries(t *testing.T) {
	t.Parallel()
	for _, model := range []struct {
		group wire.GroupID
		fault diskFault
	}{
		{wire.KeyServiceGroup, faultDamagedTail}, {wire.ControllerGroup, faultDamagedTail}, {wire.PartitionID(0).Group(), faultDamagedTail},
		{wire.PartitionID(0).Group(), faultRollback}, {wire.PartitionID(0).Group(), faultRollbackAcrossSplit},
	} {
		t.Run(fmt.Sprintf("group=%d,fault=%d", model.group, model.fault), func(t *testing.T) {
			t.Parallel()
			for index, schedule := range listModelSchedules() {
				runModelSchedule(newGroupSimulation(t, uint64(index), model.group), schedule, model.fault)
			}
		})
	}
}

func newGroupSimulation(t *testing.T, seed uint64, group wire.GroupID) *simulation {
	return newSimulation(t, seed, modelVoterCount, modelVoterCount, func(s *simulation) {
		s.group, s.hasObservers, s.allowsRollback = group, IsPartition(group), true
	})
}

func runModelSchedule(s *simulation, schedule modelSchedule, fault diskFault) {
	s.findLeader()
	faulty := s.nodes[schedule.faultyIndex]
	disk := faulty.newEmptyDiskCopy()
	for phase, outage := range schedule.outages {
		if phase == schedule.copyPhase && fault != faultRollbackAcrossSplit {
			disk = faulty.copyDisk()
		}
		if phase == schedule.restorePhase {
			faulty.restartFromCopy(disk, fault == faultDamagedTail)
		}
		s.setOutage(outage)
		for range 4 {
			s.runFor(200 * time.Millisecond)
			for _, node := range s.nodes {
				s.sendRequests(node)
			}
			s.runFor(50 * time.Millisecond)
		}
	}
	s.setOutage(0)
	s.commitCommand(10 * time.Second)
	for _, node := range s.nodes {
		if node.status.IsDiverged {
			s.fail("replica %s has diverged in schedule %+v", node.id, schedule)
		}
	}
}

// The groups of key nodes have no observers. Their state machines compare each new term with the key archive.
func TestDeposedLeaderCommitsNothingInItsTermWithARolledBackVoter(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newGroupSimulation(t, seed, []wire.GroupID{wire.KeyServiceGroup, wire.ControllerGroup}[seed%2])
		deposed, voters := s.findLeader()
		disk, term := voters[0].copyDisk(), deposed.status.Term
		s.isolateNode(deposed)
		deposed.pausedUntil = s.now + 3*time.Second
		s.commitCommand(10 * time.Second)
		lostTerm := voters[0].status.Term
		voters[1].crash()
		s.history, s.acknowledgedIndex = nil, 0
		voters[0].restartFromCopy(disk, false)
		clear(s.isCut)
		deposed.pausedUntil = 0
		s.commitCommand(2 * time.Second)
		if committedTerm := s.history[len(s.history)-1].Term; committedTerm <= lostTerm {
			s.fail("an entry of term %d was committed after term %d had replaced term %d", committedTerm, lostTerm, term)
		}
	})
}

// The follower has verified its log when the acknowledgment of its previous process arrives.
func TestAcknowledgmentOfAnEarlierStartCommitsNothing(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		leader, followers := s.findLeader()
		restarted, disk, commitIndex := followers[0], followers[0].copyDisk(), leader.status.CommitIndex
		var acknowledgments []Message
		isRestarted := false
		s.dropsMessage = func(m *Message) bool {
			if m.Type == raftpb.MsgAppResp && m.Kind == KindRaft {
				acknowledgments = append(acknowledgments, *m)
				return true
			}
			return m.Type == raftpb.MsgApp && (isRestarted || m.To != uint64(restarted.id))
		}
		s.sendRequests(leader)
		s.runFor(20 * time.Millisecond)
		isRestarted = true
		restarted.restartFromCopy(disk, seed%2 == 0)
		s.runUntil("the follower has recovered", time.Second, func() bool { return restarted.replica.recovery == nil })
		if len(acknowledgments) == 0 {
			s.fail("the follower sent no acknowledgment")
		}
		for _, m := range acknowledgments {
			leader.receivePayload(restarted.id.Node(), AppendMessage(nil, &m))
		}
		s.runFor(20 * time.Millisecond)
		if leader.status.CommitIndex != commitIndex {
			s.fail("commit index = %d, expected %d, because only the leader has the next entry", leader.status.CommitIndex, commitIndex)
		}
		s.dropsMessage = nil
		s.commitCommand(10 * time.Second)
	})
}

// Both voters that the rolled-back replica knows report, but its lost entry is on a third that has replaced one of them.
func TestRollbackAcrossAMembershipChangeLosesNoEntry(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 4, func(s *simulation) { s.hasObservers, s.allowsRollback = IsPartition(s.group), true })
		s.checkConvergence()
		rolledBack, stale, holder := s.nodes[0], s.nodes[1], s.nodes[3]
		disk := rolledBack.copyDisk()
		s.target = raftlog.NewMembership([]wire.ReplicaID{rolledBack.id, stale.id, holder.id}, nil)
		holder.startReplica(nil)
		s.runUntil("the voter is replaced", time.Minute, func() bool {
			for _, node := range s.nodes {
				node.deliver(func(r *Replica) { r.SetTarget(s.target) })
			}
			return s.isRecovered()
		})
		stale.crash()
		s.commitCommand(10 * time.Second)
		holder.crash()
		s.nodes[2].crash()
		s.nodes[2].boot()
		stale.boot()
		rolledBack.restartFromCopy(disk, !s.hasObservers)
		s.runFor(time.Minute)
		holder.boot()
		s.commitCommand(10 * time.Second)
	})
}

func TestRestartedVoterCountsWithoutATimeoutOrAnElection(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		voterCount := 3 + 2*int(seed%2)
		s := newSimulation(t, seed, voterCount, voterCount)
		leader, followers := s.findLeader()
		term := leader.status.Term
		for _, node := range followers[2:max(2, len(followers)-1)] {
			s.isolateNode(node) // One of five voters is silent.
		}
		followers[0].crash()
		followers[0].boot()
		s.runFor(TickInterval / 2)
		followers[1].crash()
		s.commitCommand(TickInterval)
		if leader.status.Term != term {
			s.fail("term = %d, expected %d", leader.status.Term, term)
		}
	})
}
