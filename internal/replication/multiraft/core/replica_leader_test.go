package core

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestAnswerToAnAppendOfAnEarlierTermCausesNoSnapshot(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		s := newSimulation(t, seed, 3, 3)
		previous, followers := s.findLeader()
		probed, leader := followers[0], followers[1]
		delayed := Message{Kind: KindRaft, Message: raftpb.Message{
			Type: raftpb.MsgApp, From: uint64(leader.id), To: uint64(probed.id), Term: previous.replica.raftStatus.Term,
		}}
		s.dropsMessage = func(m *Message) bool { return m.Type == raftpb.MsgApp && m.To == uint64(probed.id) }
		s.runUntil("the successor leads", 10*time.Second, func() bool {
			previous.deliver(func(r *Replica) { r.TransferLeadershipTo(leader.id.Node()) })
			return leader.replica.isServing() && probed.replica.getLeader() == leader.id
		})
		probed.deliver(func(r *Replica) { r.Receive(&delayed) })
		for range 1000 {
			s.runFor(time.Millisecond)
			if follower := leader.replica.findFollower(probed.id); follower.isSendingSnapshot || follower.snapshotFailures > 0 || follower.match > 0 {
				s.fail("follower = %+v, expected that it is still being probed", follower)
			}
		}
		s.dropsMessage = nil
		s.checkConvergence()
	})
}
