package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

const (
	// declinedCampaignTicks is how long a replica that has resigned waits for another leader.
	declinedCampaignTicks = 60
	// stallTimeoutTicks is how long a leader's entries may fail to reach a majority that
	// answers its heartbeats. It doubles with each consecutive stall, since all voters may share the fault.
	stallTimeoutTicks = 100
	// stallResetEntryCount commits after a stall make the next one count as the first.
	stallResetEntryCount = 100
	// stallResignationDuration is how long a stalled leader then avoids leadership.
	stallResignationDuration = time.Minute
)

// stallHistory describes the consecutive terms that this replica ended because of a stall.
type stallHistory struct {
	count           int
	lastCommitIndex uint64
}

func (r *Replica) declinesLeadership() bool {
	return r.declinesUntil != 0 && r.environment.GetUptime() < r.declinesUntil
}

func (r *Replica) declineLeadership(duration time.Duration) {
	r.declinesUntil = max(r.declinesUntil, r.environment.GetUptime()+duration)
}

// Resign implements Group.Resign.
func (r *Replica) Resign(duration time.Duration) {
	r.declineLeadership(duration)
	getSlowness := func(follower *followerState) peerhealth.Slowness {
		return r.environment.GetSlowness(follower.id.Node())
	}
	r.transferLeadership(func(follower *followerState) bool { return getSlowness(follower) == peerhealth.NotSlow })
	// A voter that some caller cannot reach would hand leadership straight back.
	r.transferLeadership(func(follower *followerState) bool { return !getSlowness(follower).IsUnreachable() })
}

// ForceLeadershipTransfer ignores the resignation of node until its next heartbeat response.
func (r *Replica) ForceLeadershipTransfer(node wire.NodeID) {
	for _, voter := range r.membership.Voters {
		if follower := r.findFollower(voter); follower != nil && voter.Node() == node {
			follower.declinesLeadership = false
			r.transferLeadership(func(candidate *followerState) bool { return candidate == follower })
		}
	}
}

// tickCommitStall reports whether the leader keeps the other voters from committing: a majority of them
// answers heartbeats and waits for neither a disk nor a snapshot, but receives no entries.
func (r *Replica) tickCommitStall() bool {
	state, commitIndex := r.leading, r.raftStatus.Commit
	progress := commitIndex
	for _, follower := range state.followers {
		progress += min(follower.match, commitIndex+1)
	}
	isIdle := func(voter wire.ReplicaID) bool {
		follower := r.findFollower(voter)
		return follower != nil && !follower.isSyncing && !follower.isSendingSnapshot
	}
	if progress != state.commitProgress || commitIndex >= r.log.GetLastIndex() || !r.membership.HasMajority(isIdle) {
		state.commitProgress, state.stallTicks = progress, 0
		return false
	}
	if commitIndex >= r.stalls.lastCommitIndex+stallResetEntryCount {
		r.stalls.count = 0
	}
	state.stallTicks++
	return state.stallTicks >= stallTimeoutTicks<<min(r.stalls.count, maxBackoffExponent) &&
		r.membership.HasMajority(func(voter wire.ReplicaID) bool {
			return isIdle(voter) && r.isReachable(voter) && r.findFollower(voter).silentTicks <= promptHeartbeatCount
		})
}

// stepDownAfterStall cannot hand over, because a successor would first need the leader's entries.
func (r *Replica) stepDownAfterStall() {
	r.logger.Logger.Warn("stepping down, because the voters answer heartbeats but receive no entries; check the network of this node",
		"commit_index", r.raftStatus.Commit, "last_index", r.log.GetLastIndex())
	r.stalls = stallHistory{count: r.stalls.count + 1, lastCommitIndex: r.raftStatus.Commit}
	r.declineLeadership(stallResignationDuration)
	r.stepDown()
}

// StepDownIfSlow makes a slow leader step down if the voters that are not slow can elect one of themselves.
func (r *Replica) StepDownIfSlow() {
	canReplace := func(voter wire.ReplicaID) bool {
		follower := r.findFollower(voter)
		return follower != nil && follower.match > 0 && !follower.needsSnapshot && !follower.declinesLeadership &&
			r.isReachable(voter) && r.environment.GetSlowness(voter.Node()) == peerhealth.NotSlow
	}
	if r.environment.GetSlowness(r.id.Node()) != peerhealth.NotSlow && r.membership.HasMajority(canReplace) {
		r.stepDown()
	}
}

func (r *Replica) stepDown() {
	// etcd/raft steps down only for a higher term. The probes of runElection then inform the followers.
	r.step(raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(r.id), Term: r.raftStatus.Term + 1})
}
