package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

// unverifiedLeaderTicks is the least time for which a restarted replica waits for a running voter's report before it
// deposes the leader, which may have a majority without it.
const unverifiedLeaderTicks = 40

// isLogVerified is the predicate of the package comment.
func (r *Replica) isLogVerified() bool { return r.recovery == nil || r.recovery.isVerified }

// listComparedVoters returns the voters whose reports the recovery needs. It requires r.recovery.
func (r *Replica) listComparedVoters() []wire.ReplicaID {
	if r.log.IsEmpty() {
		return r.recovery.assignedReplicas
	}
	if latest := r.getLatestMembership(); latest.Index > r.membership.Index {
		return slices.Concat(r.membership.Voters, slices.DeleteFunc(slices.Clone(latest.Voters), r.membership.HasVoter))
	}
	return r.membership.Voters
}

func (r *Replica) getLatestMembership() raftlog.Membership {
	return r.log.GetMembership(r.log.GetLastIndex())
}

// mayHaveUnknownVoters reports whether a peer has a membership change that the log lacks. The replica may have committed
// entries together with a voter that this change added. It requires r.recovery.
func (r *Replica) mayHaveUnknownVoters() bool {
	return r.getLeader() == 0 && !r.log.IsEmpty() && r.recovery.reportedMembershipIndex > r.getLatestMembership().Index
}

// lacksReport requires r.recovery.
func (r *Replica) lacksReport(voter wire.ReplicaID) bool {
	_, exists := r.recovery.firstTerms[voter]
	return !exists && voter.Node() != r.id.Node()
}

// hasConclusiveReports reports whether every majority that this replica may have been part of has another member that
// has reported. Unless all voters have reported, that member must have verified its own log. It requires r.recovery.
func (r *Replica) hasConclusiveReports() bool {
	if r.log.IsEmpty() {
		return r.areReportsConclusiveFor(r.recovery.assignedReplicas)
	}
	return !r.mayHaveUnknownVoters() && r.areReportsConclusiveFor(r.membership.Voters) && r.areReportsConclusiveFor(r.getLatestMembership().Voters)
}

func (r *Replica) areReportsConclusiveFor(voters []wire.ReplicaID) bool {
	if !slices.ContainsFunc(voters, r.lacksReport) {
		return true
	}
	memberCount, uncertainCount := 1, 1 // The replica may be a voter in a membership that it has not applied.
	for _, voter := range voters {
		if voter.Node() != r.id.Node() {
			memberCount++
			if report := r.recovery.reports[voter]; r.lacksReport(voter) || report.isUnverified || report.mayLackEntries {
				uncertainCount++
			}
		}
	}
	return 2*uncertainCount <= memberCount
}

// getReportedTerm returns the latest term in which the replica may have voted before its start, as far as the reports
// show. It requires r.recovery.
func (r *Replica) getReportedTerm() (term uint64) {
	for _, voter := range r.listComparedVoters() {
		term = max(term, r.recovery.firstTerms[voter])
	}
	return term
}

// verifyLog runs after each batch of events. It is the only function that sets isVerified after the start.
func (r *Replica) verifyLog() {
	if r.isLogVerified() {
		return
	}
	state := r.recovery
	r.raiseTerm(r.getReportedTerm())
	term := r.raftStatus.Term
	isElectedSinceStart := r.leading != nil || state.firstNewTerm != 0 && term >= state.firstNewTerm
	state.isVerified = r.getLeader() != 0 && (isElectedSinceStart || r.hasLeaderCommit() && r.hasConclusiveReports())
	if !state.isVerified {
		return
	}
	if state.withheld.Term == term {
		r.sendRaftMessage(&state.withheld)
	}
	r.checkRecovery()
}

// hasLeaderCommit reports whether the leader counts on no entry that the log lacks, and the replica has applied the
// leader's membership. It requires r.recovery.
func (r *Replica) hasLeaderCommit() bool {
	return r.recovery.heartbeatTerm == r.raftStatus.Term && !r.needsRestore() && r.appliedIndex >= r.recovery.catchUpIndex
}

// limitAcknowledgment lets an unverified replica catch up without helping to commit.
func (r *Replica) limitAcknowledgment(response *raftpb.Message) {
	if !r.isLogVerified() && !response.Reject && response.Index > r.raftStatus.Commit {
		r.recovery.withheld = *response
		response.Index = r.raftStatus.Commit
	}
}

// tickVerification runs on an unverified follower. If the reports stay inconclusive, only an election can verify its log.
func (r *Replica) tickVerification() {
	state := r.recovery
	isConclusive := r.hasConclusiveReports()
	if state.probeDelayTicks--; state.probeDelayTicks <= 0 {
		state.probeDelayTicks = getBackoffTicks(state.elapsedTicks / leaderProbeIntervalTicks)
		for _, voter := range r.listComparedVoters() {
			if !isConclusive && r.lacksReport(voter) && voter != r.getLeader() {
				r.sendProbe(voter, 0)
			}
		}
		if state.heartbeatTerm != r.raftStatus.Term {
			r.sendProbe(r.getLeader(), 0)
		}
	}
	if isConclusive {
		return
	}
	r.tickRecovery()
	mayStillReport := func(voter wire.ReplicaID) bool {
		return state.elapsedTicks < unverifiedLeaderTicks && r.isSilent(voter)
	}
	if slices.Contains(r.listComparedVoters(), r.id) && r.hasLeaderCommit() && !slices.ContainsFunc(r.listComparedVoters(), mayStillReport) &&
		r.canVoteFor(r.log.GetLastPosition()) {
		r.skipUnknownTerms(r.raftStatus.Term, r.log.GetLastPosition())
	}
}

// raiseTerm makes the replica a follower without a leader, if term is later than its own.
func (r *Replica) raiseTerm(term uint64) {
	if term > r.raftStatus.Term {
		r.step(raftpb.Message{Type: raftpb.MsgVoteResp, From: uint64(r.id), To: uint64(r.id), Term: term, Reject: true})
	}
}
