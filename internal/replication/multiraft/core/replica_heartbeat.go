package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// After promptHeartbeatCount unanswered heartbeats, a follower gets one
	// every slowHeartbeatTicks.
	promptHeartbeatCount = 4
	slowHeartbeatTicks   = 10
	// commitDelayTicks is how long a partition's leader waits for an append to
	// carry the commit index before it sends a heartbeat for that purpose.
	commitDelayTicks = 5
)

// IsPartition distinguishes the groups that exist in thousands, and therefore
// save messages, from those whose protocols wait for followers to apply.
func IsPartition(group wire.GroupID) bool {
	_, isPartition := group.Partition()
	return isPartition
}

// needsHeartbeat reports whether the leader still has state to send to follower, or awaits a response from it.
func (r *Replica) needsHeartbeat(follower *followerState) bool {
	return follower.isReachable && (r.needsPromptHeartbeat(follower) || follower.match < r.log.GetLastIndex() ||
		follower.commitIndex < r.raftStatus.Commit || follower.retainIndex < r.retainIndex)
}

// needsPromptHeartbeat reports whether the leader waits for a heartbeat response.
func (r *Replica) needsPromptHeartbeat(follower *followerState) bool {
	return !r.leading.isCaughtUp(follower) || follower.syncedMembershipIndex < r.membership.Index ||
		len(r.requests.unconfirmedRounds) > 0 || r.leading.target != nil
}

// tickHeartbeat sends no heartbeat to a partition's follower while appends are
// acknowledged, since each append carries the commit and retain indexes.
func (r *Replica) tickHeartbeat(follower *followerState) {
	isOverdue := follower.match < follower.awaitedIndex
	if isOverdue && follower.isReachable {
		follower.overdueTicks++
	} else if follower.match != follower.previousMatch {
		follower.overdueTicks, follower.acknowledgmentTicks = 0, follower.overdueTicks
	}
	follower.previousMatch = follower.match
	follower.awaitedIndex = 0
	if follower.match < r.log.GetLastIndex() {
		follower.awaitedIndex = follower.match + 1
	}
	if !r.needsHeartbeat(follower) {
		return
	}
	follower.allowsRedundantAppend = isOverdue || !follower.isReplicating
	follower.silentTicks++
	isDue := follower.silentTicks == commitDelayTicks
	if isOverdue || !IsPartition(r.log.Group) || r.needsPromptHeartbeat(follower) {
		isDue = follower.silentTicks <= promptHeartbeatCount
	}
	if isDue || follower.silentTicks%slowHeartbeatTicks == 0 {
		r.sendHeartbeat(follower)
	}
}

// sendHeartbeat builds what etcd/raft would, which can only broadcast.
func (r *Replica) sendHeartbeat(follower *followerState) {
	heartbeat := raftpb.Message{
		Type:   raftpb.MsgHeartbeat,
		To:     uint64(follower.id),
		Term:   r.raftStatus.Term,
		Commit: min(follower.match, r.raftStatus.Commit),
	}
	if rounds := r.requests.unconfirmedRounds; len(rounds) > 0 {
		heartbeat.Context = rounds[len(rounds)-1].context
	}
	r.sendRaftMessage(&heartbeat)
}

func (r *Replica) completeHeartbeat(m *Message) {
	if follower := r.findFollower(wire.ReplicaID(m.To)); follower != nil {
		m.Index, m.leaderCommit, m.retainIndex = follower.match, r.raftStatus.Commit, r.retainIndex
		last := r.log.GetLastPosition()
		m.LogTerm, m.RejectHint = last.Term, last.Index
		if follower.match >= r.log.Base.Index && follower.match <= last.Index {
			m.commitTerm = r.log.GetPosition(follower.match).Term
		}
		m.SetFlag(flagAsksReadiness, r.leading.target != nil)
	}
}

// completeAppend reports whether to send an append. etcd/raft answers each
// heartbeat response of a follower that lacks entries with an empty append, or
// with a copy of its last probe. One of those per tick is enough to detect a lost
// append. Other empty appends only announce the commit index, which a partition's
// followers learn from the next append or heartbeat.
func (r *Replica) completeAppend(m *Message) (isAllowed bool) {
	follower := r.findFollower(wire.ReplicaID(m.To))
	if follower == nil {
		return true
	}
	isRedundant := !follower.isReplicating && m.Index == follower.lastAppend.previousIndex
	if len(m.Entries) == 0 {
		isRedundant = IsPartition(r.log.Group) || m.Commit <= follower.lastAppend.commitIndex
	} else {
		follower.lastAppend.previousIndex = m.Index
	}
	if isRedundant {
		if !follower.allowsRedundantAppend {
			return false
		}
		follower.allowsRedundantAppend = false
	}
	follower.lastAppend.commitIndex, m.retainIndex = m.Commit, r.retainIndex
	return true
}
