package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

const (
	// quorumCheckTicks is etcd/raft's election timeout, in ticks of the Raft
	// node. Only a leader's node is ticked. It then abandons a leadership
	// transfer, and steps down unless a majority has responded.
	quorumCheckTicks = 8
	// slowTickDivisor slows those ticks while a majority of the nodes is
	// reachable, so that busy followers do not depose a leader.
	slowTickDivisor = 20
	// lagTicks is how far a follower may trail the commit index and still count
	// as caught up: between one and two such periods.
	lagTicks = 5
	// syncTimeoutTicks is how long the leader's own sync may take before it
	// hands over to a follower whose disk works.
	syncTimeoutTicks = 20
	fasterDiskRatio  = 3
	// targetLifetimeTicks is how long after SetTarget the leader refuses a takeover.
	targetLifetimeTicks = 100
)

// leadingState belongs to one term of leadership.
type leadingState struct {
	followers []*followerState
	tickCount int
	// recentCommits holds the commit index at the start of the last two
	// periods of lagTicks, older first.
	recentCommits [2]uint64
	// replicatedIndex is the last index that every reachable member has.
	replicatedIndex uint64
	lagging         []wire.ReplicaID
	// syncedIndex is the last index that the leader has acknowledged to itself.
	syncedIndex uint64
	// oldestSyncTicks is how long the batch oldestSyncSequence has been pending.
	oldestSyncSequence uint64
	oldestSyncTicks    int
	// target is nil unless the membership is being changed.
	target *raftlog.Membership
	// targetTickCount is tickCount as of the last call of SetTarget.
	targetTickCount int
	// changeIndex is the index of the last membership change proposed.
	changeIndex uint64
	// stallTicks is how long entries have been pending at the same commitProgress.
	commitProgress uint64
	stallTicks     int
}

// followerState is what a leader knows about another member.
type followerState struct {
	id            wire.ReplicaID
	match         uint64
	isReplicating bool
	isReachable   bool
	// isConfirmed means that the follower has responded since its node last
	// failed or restarted.
	isConfirmed bool
	// The next six fields come from the last heartbeat response.
	commitIndex        uint64
	retainIndex        uint64
	isReadyToVote      bool
	needsSnapshot      bool
	isSyncing          bool
	declinesLeadership bool
	// syncedMembershipIndex is an index whose membership the follower has synced.
	syncedMembershipIndex uint64

	silentTicks int
	// awaitedIndex is the first index that was unacknowledged at the last tick, or zero.
	awaitedIndex uint64
	// previousMatch is match at the last tick.
	previousMatch uint64
	// overdueTicks is how long awaitedIndex has been unacknowledged, and acknowledgmentTicks how long its predecessor was.
	overdueTicks, acknowledgmentTicks int
	// lastAppend describes the last append that was sent.
	lastAppend            struct{ previousIndex, commitIndex uint64 }
	allowsRedundantAppend bool

	// transferTicks is how long the follower's next acknowledgment still starts a transfer.
	transferTicks int

	isSendingSnapshot  bool
	snapshotDelayTicks int
	snapshotFailures   int
	// sentSnapshot is set from the start of a transfer until it fails or the follower has caught up.
	sentSnapshot *SentSnapshot
}

func (r *Replica) startLeading() {
	r.leading = &leadingState{recentCommits: [2]uint64{r.raftStatus.Commit, r.raftStatus.Commit}}
	r.refreshFollowers()
}

// findFollower returns nil unless the replica leads and id is another member.
func (r *Replica) findFollower(id wire.ReplicaID) *followerState {
	if r.leading != nil {
		for _, follower := range r.leading.followers {
			if follower.id == id {
				return follower
			}
		}
	}
	return nil
}

// refreshFollowers copies Raft's view of the members and derives from it.
func (r *Replica) refreshFollowers() {
	state := r.leading
	r.retainIndex, state.replicatedIndex = r.raftStatus.Commit, r.raftStatus.Commit
	lagging := make([]wire.ReplicaID, 0, 8)
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == uint64(r.id) {
			state.syncedIndex = progress.Match
			return
		}
		follower := r.findFollower(wire.ReplicaID(id))
		if follower == nil {
			follower = &followerState{id: wire.ReplicaID(id), allowsRedundantAppend: true}
			state.followers = append(state.followers, follower)
		}
		follower.match, follower.isReplicating = progress.Match, progress.State == tracker.StateReplicate
	})
	for _, follower := range state.followers {
		follower.isReachable = r.isReachable(follower.id)
		r.retainIndex = min(r.retainIndex, follower.match)
		if follower.isReachable && follower.isReplicating {
			state.replicatedIndex = min(state.replicatedIndex, follower.match)
		}
		if !state.isCaughtUp(follower) {
			lagging = append(lagging, follower.id)
		} else if !follower.isSendingSnapshot {
			follower.sentSnapshot = nil
		}
	}
	if !slices.Equal(lagging, state.lagging) {
		state.lagging = append([]wire.ReplicaID(nil), lagging...)
	}
}

func (s *leadingState) isCaughtUp(follower *followerState) bool {
	return follower.isReachable && follower.isConfirmed && follower.isReplicating && !follower.needsSnapshot &&
		follower.match >= s.recentCommits[0]
}

func (r *Replica) needsQuorumCheck() bool {
	return r.raftStatus.LeadTransferee != 0 || !r.membership.HasMajority(r.isReachable)
}

func (r *Replica) leaderNeedsTicks() bool {
	return len(r.pendingSyncs) > 0 || r.leading.target != nil ||
		slices.ContainsFunc(r.leading.followers, r.needsHeartbeat) || r.needsQuorumCheck()
}

func (r *Replica) tickLeader() {
	state := r.leading
	if state.tickCount++; state.tickCount%lagTicks == 0 {
		state.recentCommits = [2]uint64{state.recentCommits[1], r.raftStatus.Commit}
	}
	r.refreshFollowers()
	for _, follower := range state.followers {
		follower.snapshotDelayTicks = max(follower.snapshotDelayTicks-1, 0)
		follower.transferTicks = max(follower.transferTicks-1, 0)
		r.tickHeartbeat(follower)
	}
	r.checkSyncTimeout()
	if r.tickCommitStall() {
		r.stepDownAfterStall()
	} else if r.needsQuorumCheck() || state.tickCount%slowTickDivisor == 0 {
		r.node.Tick()
		r.refreshRaftStatus()
	}
}

func (r *Replica) checkSyncTimeout() {
	state := r.leading
	if len(r.pendingSyncs) == 0 {
		return
	}
	if sequence := r.pendingSyncs[0].sequence; sequence != state.oldestSyncSequence {
		state.oldestSyncSequence, state.oldestSyncTicks = sequence, 0
	}
	if state.oldestSyncTicks++; state.oldestSyncTicks >= syncTimeoutTicks {
		r.transferLeadership(func(follower *followerState) bool {
			// A follower that is about as slow would hand leadership straight back.
			return follower.match > min(r.appliedIndex, state.syncedIndex) &&
				state.oldestSyncTicks >= min(fasterDiskRatio*follower.acknowledgmentTicks, maxVoteSyncTicks)
		})
	}
}

func (r *Replica) receiveFromFollower(m *Message) {
	follower := r.findFollower(m.getSender())
	if follower == nil || m.Type != raftpb.MsgAppResp && m.Type != raftpb.MsgHeartbeatResp {
		return
	}
	follower.isConfirmed, follower.silentTicks = true, 0
	if m.Type == raftpb.MsgAppResp && !m.Reject && m.Index > follower.match {
		// A heartbeat to the follower's next start may precede refreshFollowers, and must name this index.
		follower.match = m.Index
		if follower.transferTicks > 0 {
			follower.transferTicks = 0
			r.TransferLeadershipTo(follower.id.Node())
		}
	}
	if m.Type == raftpb.MsgHeartbeatResp {
		follower.commitIndex, follower.retainIndex = m.Commit, m.retainIndex
		follower.isSyncing, follower.declinesLeadership = m.HasFlag(flagSyncing), m.HasFlag(flagDeclinesLeadership)
		follower.isReadyToVote = m.HasFlag(flagReadyToVote) && m.Index >= r.membership.Index
		if m.HasFlag(flagMembershipSynced) {
			follower.syncedMembershipIndex = m.Index
		}
		if follower.needsSnapshot = m.HasFlag(flagNeedsSnapshot); follower.needsSnapshot {
			r.requestSnapshot(follower.id)
		}
	}
}

func (r *Replica) receiveReportAsLeader(m *Message) {
	follower := r.findFollower(m.getSender())
	switch {
	case follower == nil:
	case m.Kind == kindAbsent:
		follower.isConfirmed = false
	case m.Kind == KindProbe && m.HasFlag(flagRequestsTakeover):
		if m.Term == r.raftStatus.Term && !r.leading.hasRecentTarget() {
			r.transferLeadership(func(candidate *followerState) bool { return candidate == follower })
		}
	case m.Kind == KindProbe:
		r.answerProbe(m)
	}
}

func (r *Replica) recheckFollowers(node wire.NodeID) {
	for _, follower := range r.leading.followers {
		if follower.id.Node() != node {
			continue
		}
		follower.isConfirmed, follower.silentTicks = false, 0
		if r.isReachable(follower.id) {
			r.sendHeartbeat(follower)
		} else {
			r.node.ReportUnreachable(uint64(follower.id))
		}
	}
}

// FinishFetch prompts the followers to respond, upon which Raft sends entries.
// entries is empty if the log was truncated during the read.
func (r *Replica) FinishFetch(entries []raftpb.Entry) {
	r.cache.finishFetch(entries)
	if r.leading == nil {
		return
	}
	for _, follower := range r.leading.followers {
		if follower.isReachable && follower.match < r.appliedIndex {
			r.sendHeartbeat(follower)
		}
	}
}

// TransferLeadershipTo makes one attempt to hand over to the voter on node, if that is caught up and has not resigned.
func (r *Replica) TransferLeadershipTo(node wire.NodeID) {
	r.transferLeadership(func(follower *followerState) bool { return follower.id.Node() == node })
}

// TransferLeadershipWhenReady implements multiraft.Group.TransferLeadershipWhenReady.
func (r *Replica) TransferLeadershipWhenReady(node wire.NodeID) {
	r.transferLeadership(func(follower *followerState) bool {
		if follower.id.Node() == node && follower.match < r.log.GetLastIndex() {
			follower.transferTicks = lagTicks
			return false
		}
		return follower.id.Node() == node
	})
}
