package core

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

// The leader never hears from the rolled-back start, so it commits with the acknowledgment of the previous one.
func TestEntryThatCommitsAfterTheFirstQueryOfTheObserversIsKept(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		s := newGroupSimulation(t, seed, wire.PartitionID(0).Group())
		leader, followers := s.findLeader()
		restarted, disk, previousIndex := followers[0], followers[0].copyDisk(), s.acknowledgedIndex
		var acknowledgments []Message
		s.dropsMessage = func(m *Message) bool {
			if m.Type == raftpb.MsgAppResp && m.Kind == KindRaft {
				acknowledgments = append(acknowledgments, *m)
				return true
			}
			return m.Type == raftpb.MsgApp && m.To != uint64(restarted.id)
		}
		s.sendRequests(leader)
		s.runFor(20 * time.Millisecond)
		s.isCut[[2]wire.NodeID{leader.id.Node(), restarted.id.Node()}] = true
		s.isCut[[2]wire.NodeID{restarted.id.Node(), leader.id.Node()}] = true
		s.runFor(10 * time.Millisecond)
		restarted.restartFromCopy(disk, false)

		// The last delay exceeds the wait for a silent voter.
		delay := []time.Duration{2 * time.Second, 29900 * time.Millisecond, 40 * time.Second}[seed%3]
		s.runFor(delay)
		for _, m := range acknowledgments {
			leader.receivePayload(restarted.id.Node(), AppendMessage(nil, &m))
		}
		s.runFor(20 * time.Millisecond)
		if s.acknowledgedIndex == previousIndex {
			s.fail("the delayed acknowledgment committed nothing")
		}
		if delay > 30*time.Second && seed%2 == 1 {
			s.runFor((observationLifetimeTicks + 1) * TickInterval)
		}
		clear(s.isCut)
		if leader.crash(); seed%2 == 1 {
			s.isolateNode(leader)
		}
		s.dropsMessage = nil
		s.runFor(time.Minute)
		if len(s.leaders) != 1 {
			s.fail("leaders = %v, expected none after %s, which alone has the entry", s.leaders, leader.id)
		}
		s.endFaults()
		s.commitCommand(10 * time.Second)
		s.checkConvergence()
	})
}

// The holder of the lost entry does not know that it is committed, and no observer does. In half of the seeds, it wins
// an election before it crashes again.
func TestElectionThatPassesOverAReportedLogSkipsTerms(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		holder, followers := s.findLeader()
		rolledBack, stale := followers[0], followers[1]
		s.isolateNode(stale)
		disk, term := rolledBack.copyDisk(), holder.status.Term
		s.dropsMessage = func(m *Message) bool { return m.Kind == KindRaft && m.Type == raftpb.MsgAppResp }
		s.sendRequests(holder)
		s.runFor(20 * time.Millisecond)
		holder.crash()
		rolledBack.crash()
		s.runFor(time.Second)

		isElected := seed%2 == 1
		s.dropsMessage = func(m *Message) bool {
			return m.Kind == KindRaft && m.getSender() == holder.id && (!isElected || m.Type == raftpb.MsgApp)
		}
		holder.boot()
		rolledBack.restartFromCopy(disk, false)
		if !isElected {
			s.runFor(time.Second)
			holder.crash()
		}
		clear(s.isCut)
		if isElected {
			s.runUntil("the holder leads", 5*time.Second, func() bool { return rolledBack.replica.isLogVerified() })
			holder.crash()
		}
		s.commitCommand(10 * time.Second)
		if committedTerm := s.history[len(s.history)-1].Term; committedTerm < term+raftlog.SkippedTermCount {
			s.fail("term = %d, expected a skip after term %d", committedTerm, term)
		}
	})
}

func TestFollowerThatCrashesBesideASilentVoterResumesWithItsLeader(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		s := newGroupSimulation(t, seed, wire.PartitionID(0).Group())
		_, followers := s.findLeader()
		s.isolateNode(followers[1])
		s.runFor(5 * time.Second)
		s.commitCommand(time.Second)
		followers[0].crash()
		s.runFor(time.Duration(seed%4) * 100 * time.Millisecond)
		followers[0].boot()
		s.commitCommand(3 * time.Second)
	})
}

// Only the observers show that the leader has been deposed.
func TestRolledBackFollowerOfADeposedLeaderWaitsForTheSilentVoter(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		s := newGroupSimulation(t, seed, wire.PartitionID(0).Group())
		deposed, voters := s.findLeader()
		disk := voters[0].copyDisk()
		s.isolateNode(deposed)
		deposed.pausedUntil = s.now + 3*time.Second
		s.commitCommand(10 * time.Second)
		clear(s.isCut)
		s.isolateNode(voters[1])
		voters[0].restartFromCopy(disk, false)
		deposed.pausedUntil = 0
		s.scheduleEvery(time.Second, func() { s.sendRequests(deposed) })
		s.runFor(time.Minute)
		s.endFaults()
		s.commitCommand(10 * time.Second)
	})
}
