package core

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// damageTail replaces the records of a crashed node from recordCount onward with one unreadable batch.
func (n *simulatedNode) damageTail(recordCount int) {
	n.truncateStore(recordCount)
	n.store.Records = append(n.store.Records, nil)
	n.syncStore()
}

// commitOnBareMajority commits commandCount commands that only the leader and holders have, and
// crashes all nodes. recordCounts holds the length of each holder's store before those commands.
func (s *simulation) commitOnBareMajority(commandCount int) (leader *simulatedNode, holders, others []*simulatedNode, recordCounts []int) {
	leader, followers := s.findLeader()
	holders, others = followers[:len(followers)/2], followers[len(followers)/2:]
	for _, node := range others {
		node.crash()
	}
	for _, node := range holders {
		recordCounts = append(recordCounts, node.store.SyncedCount)
	}
	for range commandCount {
		s.commitCommand(time.Second)
	}
	leader.syncStore() // A flush waits for the log.
	leader.machine.RequestFlush()
	for _, node := range s.nodes {
		node.crash()
	}
	s.runFor(time.Second) // A heartbeat in flight would reveal the loss.
	return leader, holders, others, recordCounts
}

func TestDamagedLastBatchLosesNoEntry(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		voterCount := 3 + 2*int(seed%2)
		s := newSimulation(t, seed, voterCount, voterCount)
		_, holders, others, recordCounts := s.commitOnBareMajority(1)
		for index, node := range holders {
			node.damageTail(recordCounts[index])
		}
		// The evidence must outlive restarts and the retirement of segments.
		for range 3 {
			for _, node := range slices.Concat(holders, others) {
				node.crash()
				node.boot()
				node.retireSegments()
			}
			s.runFor(time.Minute)
		}
		s.endFaults()
		s.commitCommand(10 * time.Second)
		leader, _ := s.findLeader()

		// A replica that has caught up no longer waits.
		for _, node := range s.nodes {
			node.crash()
			if node != leader {
				node.boot()
			}
		}
		s.commitCommand(10 * time.Second)
	})
}

// A leader that resumes from a pause can hand over before it notices that the successor has restarted.
func TestTransferElectsNoReplicaThatLostEntries(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		leader, followers := s.findLeader()
		successor, stale := followers[0], followers[1]
		s.isolateNode(stale)
		recordCount, term := successor.store.SyncedCount, leader.replica.raftStatus.Term
		s.commitCommand(time.Second)
		s.runFor(100 * time.Millisecond)
		isTransferSent := false
		s.dropsMessage = func(m *Message) bool {
			isTransferSent = isTransferSent || m.Type == raftpb.MsgTimeoutNow
			return m.getSender() == leader.id && m.Type != raftpb.MsgTimeoutNow // A heartbeat would reveal the loss.
		}
		leader.pausedUntil = s.now + time.Second
		leader.deliver(func(r *Replica) { r.TransferLeadershipTo(successor.id.Node()) })
		successor.crash()
		s.runFor(500 * time.Millisecond)
		// A key node's replica does not wait for a silent voter after a rollback.
		if seed%2 == 0 || !IsPartition(s.group) {
			successor.damageTail(recordCount)
		} else {
			successor.truncateStore(recordCount)
		}
		successor.boot()
		clear(s.isCut)
		s.runFor(time.Second)
		if !isTransferSent {
			s.fail("the leader sent no MsgTimeoutNow")
		}
		for leaderTerm, id := range s.leaders {
			if leaderTerm > term && id != leader.id {
				s.fail("replica %s leads in term %d without the acknowledged entries of term %d", id, leaderTerm, term)
			}
		}
		leader.crash()
		s.dropsMessage = nil
		s.endFaults()
		s.commitCommand(10 * time.Second)
		s.checkConvergence()
	})
}

// The heartbeats from before the lost entry name a commit index that the restarted replica still has.
func TestStaleHeartbeatDoesNotLetAReplicaThatLostEntriesAcceptATransfer(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		leader, followers := s.findLeader()
		successor, stale := followers[0], followers[1]
		var delayed []Message
		s.dropsMessage = func(m *Message) bool {
			if m.Kind == KindRaft && m.Type == raftpb.MsgHeartbeat && wire.ReplicaID(m.To) == successor.id {
				delayed = append(delayed, *m)
			}
			return false
		}
		s.commitCommand(time.Second)
		successor.deliver(func(r *Replica) { r.verifyLeader() })
		s.runFor(time.Second)
		s.dropsMessage = nil
		s.isolateNode(stale)
		recordCount, term := successor.store.SyncedCount, leader.replica.raftStatus.Term
		s.commitCommand(time.Second)
		successor.crash()
		s.runFor(time.Second)
		s.dropsMessage = func(m *Message) bool { return m.getSender() == leader.id }
		successor.damageTail(recordCount)
		successor.boot()
		clear(s.isCut)
		s.runFor(100 * time.Millisecond)
		if len(delayed) == 0 {
			s.fail("the leader sent no heartbeat")
		}
		// With a current stamp, only the replica's own state can refuse the transfer.
		transfer := Message{Kind: KindRaft, Group: s.group, Message: raftpb.Message{Type: raftpb.MsgTimeoutNow, From: uint64(leader.id), To: uint64(successor.id), Term: term}}
		leader.receiveStamp(successor.id.Node(), successor.getLink(leader.id.Node()).Outgoing)
		transfer.Stamp = leader.getLink(successor.id.Node()).Outgoing
		for _, m := range append(delayed, transfer) {
			successor.receivePayload(leader.id.Node(), AppendMessage(nil, &m))
		}
		s.runFor(10 * time.Millisecond)
		if status := successor.replica.raftStatus; status.Term != term || status.Commit >= leader.replica.raftStatus.Commit {
			s.fail("term = %d and commit index = %d, expected no campaign after term %d with a shorter log", status.Term, status.Commit, term)
		}
	})
}

func TestMajorityResumesAfterTornWrite(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		_, holders, others, _ := s.commitOnBareMajority(1)
		holders[0].damageTail(holders[0].store.SyncedCount)
		holders[0].boot()
		others[0].boot()
		// The ticks of a congested host fall behind the time.
		holders[0].replica.recovery.startedAt -= damagedTailTimeout / 2
		s.runFor(damagedTailTimeout / 2)
		s.commitCommand(10 * time.Second)
	})
}

func TestRolledBackReplicaWaitsForSilentVoter(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		if !IsPartition(s.group) {
			return
		}
		leader, holders, others, recordCounts := s.commitOnBareMajority(1)
		s.isolateNode(leader)
		isLeaderLost := seed%2 == 0
		if !isLeaderLost {
			holders[0].truncateStore(recordCounts[0])
		}
		holders[0].boot()
		others[0].boot()
		s.runFor(25 * time.Second)
		if !isLeaderLost {
			s.endFaults()
		}
		s.commitCommand(10 * time.Second)
	})
}

// The last start stands for that of a child whose split was applied after the wait.
func TestWaitForSilentVoterIsPassedOnAndNotRepeated(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		if !IsPartition(s.group) {
			return
		}
		silent, holders, others, _ := s.commitOnBareMajority(1)
		s.isolateNode(silent)
		majority := slices.Concat(holders, others)
		for _, node := range majority {
			node.boot()
		}
		s.commitCommand(40 * time.Second)
		s.runFor(time.Second)
		for _, node := range majority {
			if node.silentVoters = node.machine.SilentVoters; !slices.Equal(node.silentVoters, []wire.ReplicaID{silent.id}) {
				t.Fatalf("SilentVoters of replica %s = %v, expected %s", node.id, node.silentVoters, silent.id)
			}
			node.crash()
		}
		s.runFor(time.Second)
		for _, node := range majority {
			node.boot()
		}
		s.commitCommand(10 * time.Second)
	})
}

func TestDivergedReplicaCountsTowardNoMajority(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		s.allowsRollback = true
		diverged, holders, others, recordCounts := s.commitOnBareMajority(1 + 11*int(seed%2))
		lostIndex := s.acknowledgedIndex
		holders[0].truncateStore(recordCounts[0])
		s.history, s.acknowledgedIndex, s.divergedNode = nil, 0, diverged
		holders[0].boot()
		others[0].boot()
		s.commitCommand(10 * time.Second)
		// In half of the seeds, the new leader truncates its log beyond the lost entries.
		for range 60 * (seed / 2 % 2) {
			s.commitCommand(time.Second)
			holders[0].retireSegments()
			others[0].retireSegments()
		}
		// In half of the seeds, both replicas then restart.
		if seed/4%2 == 1 {
			for _, node := range slices.Concat(holders, others) {
				node.crash()
				node.boot()
			}
			s.commitCommand(10 * time.Second)
		}

		diverged.boot()
		s.runUntil("the divergence is detected", 5*time.Second, func() bool {
			return diverged.status.IsDiverged || errors.Is(diverged.failure, ErrRolledBack)
		})
		s.runFor(time.Second)
		for _, node := range slices.Concat(holders, others) {
			if follower := node.replica.findFollower(diverged.id); follower != nil && (follower.match != 0 || !slices.Contains(node.status.Lagging, diverged.id)) {
				s.fail("match = %d and lagging = %v, expected 0 and the diverged replica", follower.match, node.status.Lagging)
			}
			if node.status.AppliedIndex < lostIndex {
				s.fail("applied index = %d, expected at least the index %d that a client saw", node.status.AppliedIndex, lostIndex)
			}
		}
		if IsPartition(s.group) {
			diverged.removeReplica()
			s.divergedNode = nil
			diverged.startReplica(nil)
			s.checkConvergence()
		}
	})
}

func TestRollbackOfAVoteReusesNoTerm(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		s.allowsRollback = true
		stale, voters := s.findLeader()
		rolledBack, diverged := voters[0], voters[1]
		recordCount, grantedVote := rolledBack.store.SyncedCount, rolledBack.grantedVote
		stale.crash()
		if seed%4 < 2 { // The lost election skips terms too.
			rolledBack.crash()
			rolledBack.boot()
		}
		s.commitCommand(10 * time.Second)
		lostTerm := diverged.status.Term
		rolledBack.crash()
		diverged.crash()
		s.runFor(time.Second)
		rolledBack.truncateStore(recordCount)
		s.history, s.acknowledgedIndex, s.divergedNode, rolledBack.grantedVote = nil, 0, diverged, grantedVote
		rolledBack.boot()
		stale.boot()
		for range 3 {
			s.commitCommand(10 * time.Second)
		}
		if stale.status.Term <= lostTerm {
			s.fail("term = %d, expected more than the lost term %d", stale.status.Term, lostTerm)
		}
		diverged.boot()
		s.runUntil("the divergence is detected", 5*time.Second, func() bool {
			return diverged.status.IsDiverged || errors.Is(diverged.failure, ErrRolledBack)
		})
	})
}
