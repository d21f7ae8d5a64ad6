package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

// SetTarget implements multiraft.Group.SetTarget.
func (r *Replica) SetTarget(target raftlog.Membership) {
	if r.leading == nil || len(target.Voters) == 0 {
		return
	}
	if r.leading.target == nil {
		r.leading.resetReadiness()
	}
	r.leading.target, r.leading.targetTickCount = &target, r.leading.tickCount
}

// RequestTakeover implements multiraft.Group.RequestTakeover.
func (r *Replica) RequestTakeover() {
	if r.leading == nil && r.getLeader() != 0 && r.canLead() {
		r.verifyLeader()
		r.probeLeader(flagRequestsTakeover)
	}
}

// hasRecentTarget reports whether the caller of SetTarget still drives a change.
func (s *leadingState) hasRecentTarget() bool {
	return s.target != nil && s.tickCount-s.targetTickCount < targetLifetimeTicks
}

func (s *leadingState) resetReadiness() {
	for _, follower := range s.followers {
		follower.isReadyToVote = false
	}
}

// reconcileMembership takes the next step toward the leader's target.
func (r *Replica) reconcileMembership() {
	state := r.leading
	if state.target == nil || !r.isServing() || state.changeIndex > r.appliedIndex || r.raftStatus.LeadTransferee != 0 {
		return
	}
	if state.target.HasSameMembers(r.membership) {
		state.target = nil
		return
	}
	planner := membershipPlanner{current: r.membership, target: *state.target, leader: r.id, isReady: r.isMemberReady}
	change, isSafe := planner.planNextChange()
	if !isSafe {
		return
	}
	if change.replica == r.id {
		r.transferLeadership(func(follower *followerState) bool { return state.target.HasVoter(follower.id) })
		return
	}
	confChange := change.toConfChange(r.membership)
	data, err := confChange.Marshal()
	if err != nil {
		r.Abort(err)
	}
	entries := []raftpb.Entry{{Type: raftpb.EntryConfChange, Data: data}}
	r.appendAsLeader(entries)
	state.changeIndex = entries[0].Index
}

func (r *Replica) isMemberReady(member wire.ReplicaID) bool {
	if member == r.id {
		return r.isReadyToVote()
	}
	follower := r.findFollower(member)
	return follower != nil && follower.isReadyToVote && r.leading.isCaughtUp(follower)
}

func (r *Replica) applyMembershipChange(entry *raftpb.Entry) {
	change, result, err := raftlog.DecodeConfChange(entry)
	if err != nil {
		r.Abort(err)
	}
	// The commit index is stored and announced at once, because a removed voter
	// is soon deleted, and an election must not depend on it after a restart.
	r.log.WriteEntries(nil)
	r.membership, r.membershipSequence = result, r.log.LastSequence
	r.node.ApplyConfChange(change)
	r.refreshRaftStatus()
	if state := r.leading; state != nil {
		r.logger.Logger.Info("membership changed", "voters", fmt.Sprint(result.Voters), "learners", fmt.Sprint(result.Learners))
		state.followers = slices.DeleteFunc(state.followers, func(follower *followerState) bool { return !result.HasMember(follower.id) })
		state.resetReadiness()
		r.refreshFollowers()
		for _, follower := range state.followers {
			r.sendHeartbeat(follower)
		}
	}
}

func (r *Replica) isMembershipSynced() bool {
	return !r.needsRestore() && r.log.IsSynced(r.membershipSequence)
}

// isMembershipDurable implements Status.IsMembershipDurable. Every majority then
// includes a voter from which the others can adopt the commit index.
func (r *Replica) isMembershipDurable() bool {
	return r.membership.HasMajority(func(voter wire.ReplicaID) bool {
		if follower := r.findFollower(voter); follower != nil {
			return follower.syncedMembershipIndex >= r.membership.Index
		}
		return voter == r.id && r.isMembershipSynced()
	})
}

// transferLeadership hands over to the first eligible voter that is caught up and has not resigned.
func (r *Replica) transferLeadership(isEligible func(*followerState) bool) {
	if r.leading == nil || r.raftStatus.LeadTransferee != 0 {
		return
	}
	for _, follower := range r.leading.followers {
		if r.membership.HasVoter(follower.id) && r.leading.isCaughtUp(follower) &&
			follower.commitIndex >= r.membership.Index && isEligible(follower) {
			if follower.declinesLeadership {
				r.sendHeartbeat(follower) // An idle group would not learn that the refusal has ended.
				continue
			}
			r.node.TransferLeader(uint64(follower.id))
			r.refreshRaftStatus()
			return
		}
	}
}

// GetMembershipIndex returns the index of the last applied membership change.
func (r *Replica) GetMembershipIndex() uint64 { return r.membership.Index }
