package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
)

const (
	// comparisonTimeoutTicks is how long a restarted replica waits for the reports of all voters before it continues
	// with those that have arrived.
	comparisonTimeoutTicks = 10
	// silentVoterTimeoutTicks replaces comparisonTimeoutTicks after a crash, for a partition's voter that may still
	// run: its node is paused, unreachable or booting. The groups of key nodes do not use it, because the gateways'
	// leases would expire during the wait.
	silentVoterTimeoutTicks = int(30 * time.Second / TickInterval)
	// longerLogTimeoutTicks is how long a restarted replica reserves its vote for a peer with a longer log. The wait
	// is bounded because that peer may be unable to win.
	longerLogTimeoutTicks = 100
	// damagedTailTimeout replaces both timeouts while raftlog.Log.MayLackEntries is set. It is finite, because a torn
	// write is indistinguishable from a damaged batch, and a majority must resume after a power loss. It is measured
	// in uptime, because congestion lengthens ticks.
	damagedTailTimeout = 10 * time.Minute
)

// recoveryState restricts a replica from its start until it has caught up with
// a leader. Its disk may have gone back in time, and then its own log does not
// show which candidates lack committed entries; the logs of its peers do.
type recoveryState struct {
	// isVerified implements Replica.isLogVerified.
	isVerified bool
	reports    map[wire.ReplicaID]peerReport
	// firstTerms holds the term of each peer's first report or heartbeat.
	firstTerms map[wire.ReplicaID]uint64
	// reportedMembershipIndex is that of the latest membership change in any peer's log.
	reportedMembershipIndex uint64
	// firstNewTerm, unless zero, is a term that had no leader before the replica's start, like every later one.
	firstNewTerm uint64
	// heartbeatTerm is that of the last heartbeat whose acknowledged index the log had.
	heartbeatTerm uint64
	// withheld is the last acknowledgment that limitAcknowledgment has reduced.
	withheld        raftpb.Message
	probeDelayTicks int
	// assignedReplicas is GroupConfig.AssignedReplicas.
	assignedReplicas []wire.ReplicaID
	// absentNodes is GroupConfig.AbsentNodes.
	absentNodes []wire.NodeID
	// isVoteRequested makes an empty replica compare logs.
	isVoteRequested bool
	// absentVoters run no replica, but their nodes have answered, or they are GroupConfig.SilentVoters.
	absentVoters []wire.ReplicaID
	// committed is the newest entry that any peer has reported as committed.
	committed raftlog.EntryID
	// catchUpIndex is the first commit index that a leader has sent, or that of the heartbeat which set heartbeatTerm.
	catchUpIndex uint64
	// elapsedTicks counts the ticks without a leader or without conclusive reports.
	elapsedTicks int
	// observationExpiryTick is zero until the observers have answered. isObservationStale requires another answer.
	observationExpiryTick int
	isObservationStale    bool
	// hadSilentVoter is as of the last call of checkObservationAge.
	hadSilentVoter bool
	// startedAt is the environment's uptime at the replica's start.
	startedAt time.Duration
	// hasTailTimedOut means that damagedTailTimeout has passed.
	hasTailTimedOut     bool
	isFirstStart        bool
	followsCrash        bool
	hasSkippedTerms     bool
	hasWarnedOfObserver bool
}

type peerReport struct {
	// last is zero if the peer cannot lead.
	last       raftlog.EntryID
	expiryTick int
	// mayLackEntries is also set for a replica that its node has replaced.
	mayLackEntries bool
	isUnverified   bool
	// mayLackAppliedEntries is flagMayLackAppliedEntries.
	mayLackAppliedEntries bool
}

func (s *recoveryState) recordReport(m *Message) {
	if m.Kind == kindAbsent && !m.HasFlag(FlagReplaced) {
		if !slices.Contains(s.absentVoters, m.getSender()) {
			s.absentVoters = append(s.absentVoters, m.getSender())
		}
		return
	}
	s.recordTerm(m)
	s.reportedMembershipIndex = max(s.reportedMembershipIndex, m.RejectHint)
	if committed := m.getCommitPosition(); s.committed.IsBehind(committed) {
		s.committed = committed
	}
	report := peerReport{expiryTick: s.elapsedTicks + longerLogTimeoutTicks, mayLackEntries: m.Kind == kindAbsent || m.HasFlag(flagMayLackEntries)}
	report.isUnverified, report.mayLackAppliedEntries = m.HasFlag(flagUnverified), m.HasFlag(flagMayLackAppliedEntries)
	if m.HasFlag(flagCanLead) {
		report.last = m.getLogPosition()
	}
	if previous, exists := s.reports[m.getSender()]; exists && previous.last == report.last && !m.HasFlag(FlagFirstProbe) {
		previous.isUnverified, previous.mayLackAppliedEntries = report.isUnverified, report.mayLackAppliedEntries
		report = previous
	}
	s.reports[m.getSender()] = report
}

func (s *recoveryState) recordTerm(m *Message) {
	if _, exists := s.firstTerms[m.getSender()]; !exists {
		s.firstTerms[m.getSender()] = m.Term
	}
}

// recordHeartbeat treats a leader's first heartbeat of each term as its report.
func (s *recoveryState) recordHeartbeat(m *Message) {
	if s.heartbeatTerm == m.Term {
		return
	}
	s.heartbeatTerm, s.catchUpIndex = m.Term, max(s.catchUpIndex, m.leaderCommit)
	s.recordTerm(m)
	if m.LogTerm != 0 { // Releases before 0.7.0 do not name their last entry.
		s.reports[m.getSender()] = peerReport{last: raftlog.EntryID{Term: m.LogTerm, Index: m.RejectHint}, expiryTick: s.elapsedTicks + longerLogTimeoutTicks}
	}
}

// canVoteFor reports whether a candidate whose log ends at position may get this
// replica's vote, if Raft's own rules allow it.
func (r *Replica) canVoteFor(position raftlog.EntryID) bool {
	// A voter of a partition is empty if it has missed the split that created the group, or
	// if a rollback has undone that split. The group may need its vote.
	if r.log.IsEmpty() && !IsPartition(r.log.Group) || position.IsBehind(r.log.VoteFloor) {
		return false
	}
	state := r.recovery
	if state == nil {
		return true
	}
	if position.IsBehind(state.committed) || position.Index < state.catchUpIndex || r.mayHideCommittedEntries(position) || r.awaitsReports() {
		return false
	}
	for _, voter := range r.listComparedVoters() {
		report := state.reports[voter]
		if position.IsBehind(report.last) && state.elapsedTicks < report.expiryTick && r.isReachable(voter) {
			return false
		}
	}
	return !r.mayLackObservedEntry(position)
}

// awaitsReports reports whether the replica withholds every vote until another voter reports. It requires r.recovery.
func (r *Replica) awaitsReports() bool {
	state := r.recovery
	needsAllReports := state.elapsedTicks < comparisonTimeoutTicks
	if needsAllReports && state.isFirstStart {
		needsAllReports = state.catchUpIndex == 0 && !r.membership.HasMajority(func(voter wire.ReplicaID) bool { return !r.lacksReport(voter) })
	}
	return !r.hasConclusiveReports() && slices.ContainsFunc(r.listComparedVoters(), func(voter wire.ReplicaID) bool {
		// A leader has outlived this replica, so the stopped voter is not restarting with it. The observers still decide.
		isExempt := IsPartition(r.log.Group) && state.heartbeatTerm != 0 && r.isKnownAbsent(voter)
		return !isExempt && r.lacksReport(voter) && (needsAllReports || r.awaitsSilentVoter(voter))
	})
}

// canAcceptTransfer reports whether MsgTimeoutNow may start a campaign, in which the replica votes for itself. The
// leader may have selected it for acknowledgments from before its restart, whose entries its disk has since lost.
func (r *Replica) canAcceptTransfer() bool {
	return r.recovery == nil || r.isLogVerified() && r.recovery.catchUpIndex > 0 && r.canVoteFor(r.log.GetLastPosition())
}

// skipUnknownTerms ends the first election in which a restarted replica would vote without conclusive reports, or
// for a log that ends at position although a voter has reported a longer one, and reports whether it did. The replica
// may have lost a vote in term, and the entries of two leaders of one term could not be told apart. The skip also
// tells the group that it may have lost committed entries.
func (r *Replica) skipUnknownTerms(term uint64, position raftlog.EntryID) bool {
	state := r.recovery
	if state == nil || state.isFirstStart || state.hasSkippedTerms {
		return false
	}
	mayHaveLostVote := !r.isLogVerified() && state.firstNewTerm == 0 && !r.hasConclusiveReports()
	hasLongerLog := func(voter wire.ReplicaID) bool { return position.IsBehind(state.reports[voter].last) }
	if !mayHaveLostVote && !slices.ContainsFunc(r.listComparedVoters(), hasLongerLog) {
		return false
	}
	r.skipTermsAfter(term)
	r.election.campaignDelayTicks = 0
	return true
}

// skipTermsAfterGroupRestart precedes a campaign. If no voter of a partition has outlived the restart, all may have been rolled
// back. Their next term must not be one of the lost history, or the stamps of a returned replica would be ambiguous.
func (r *Replica) skipTermsAfterGroupRestart() {
	state := r.recovery
	if !IsPartition(r.log.Group) || r.isLogVerified() || state.hasSkippedTerms || state.heartbeatTerm != 0 ||
		r.log.GetLastPosition().Term <= raftlog.BootstrapPosition.Term || !r.hasConclusiveReports() {
		return
	}
	if !slices.ContainsFunc(r.listComparedVoters(), func(voter wire.ReplicaID) bool {
		report, exists := state.reports[voter]
		return exists && !report.isUnverified && !report.mayLackEntries
	}) {
		r.skipTermsAfter(0)
	}
}

// skipTermsAfter requires r.recovery.
func (r *Replica) skipTermsAfter(term uint64) {
	// A rollback can also undo an earlier skip. The wall clock survives a rollback, so the new term depends on it.
	term = max(max(term, r.raftStatus.Term)+raftlog.SkippedTermCount, uint64(max(r.environment.GetWallTime().UnixMilli(), 0)))
	r.raiseTerm(term)
	r.recovery.firstNewTerm, r.recovery.hasSkippedTerms = cmp.Or(r.recovery.firstNewTerm, term), true
}

// RecordCleanStop marks the log as closed, so that the next start does not wait for silent voters. It does nothing
// while the recovery from an earlier crash is unfinished.
func (r *Replica) RecordCleanStop() {
	if !r.log.MayLackEntries && (r.recovery == nil || !r.recovery.followsCrash) {
		r.log.WriteTailStatus(raftlog.TailClosed)
	}
}

// awaitsSilentVoter is false once a leader has outlived the replica. That leader has every committed entry unless it was
// deposed, which the observers then show.
func (r *Replica) awaitsSilentVoter(voter wire.ReplicaID) bool {
	state := r.recovery
	return IsPartition(r.log.Group) && state.followsCrash && state.heartbeatTerm == 0 && state.elapsedTicks < silentVoterTimeoutTicks && !r.isKnownAbsent(voter)
}

func (r *Replica) isKnownAbsent(voter wire.ReplicaID) bool {
	return slices.Contains(r.recovery.absentVoters, voter) || r.environment.IsStopped(voter.Node())
}

// listSilentVoters implements Entry.SilentVoters.
func (r *Replica) listSilentVoters() []wire.ReplicaID {
	state := r.recovery
	if state == nil || state.elapsedTicks < silentVoterTimeoutTicks {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.membership.Voters), func(voter wire.ReplicaID) bool {
		return !r.lacksReport(voter) || voter == r.getLeader()
	})
}

// mayHideCommittedEntries reports whether a candidate whose log ends at position may lack
// an entry that a damaged batch of this replica helped to commit.
func (r *Replica) mayHideCommittedEntries(position raftlog.EntryID) bool {
	state := r.recovery
	if !r.log.MayLackEntries || state.hasTailTimedOut {
		return false
	}
	machine, isObserved := r.machine.(statemachine.ObservedMachine)
	// Without a timeout, only the removal of a lost node ends the wait for it.
	isGivenUp := func(node wire.NodeID) bool { return r.log.HasGapAtEnd && isObserved && machine.IsNodeRemoved(node) }
	hasAllReports, absentNodes := true, state.absentNodes
	if slices.ContainsFunc(r.membership.Voters, func(voter wire.ReplicaID) bool { return state.reports[voter].mayLackAppliedEntries }) {
		absentNodes = nil // That voter may have led, and then an absent one may have the only other copy.
	}
	for _, voter := range r.membership.Voters {
		report, exists := state.reports[voter]
		if isGivenUp(voter.Node()) {
			continue
		} else if position.IsBehind(report.last) {
			return true
		}
		// If all other voters have reported, one of them led or acknowledged the entry.
		hasAllReports = hasAllReports && (exists || voter.Node() == r.id.Node() || slices.Contains(absentNodes, voter.Node()))
	}
	return r.mayHaveUnknownVoters() || !hasAllReports && r.membership.HasMajority(func(voter wire.ReplicaID) bool {
		report, exists := state.reports[voter]
		return !exists || report.mayLackEntries
	})
}

func (r *Replica) tickRecovery() {
	r.recovery.elapsedTicks++
	if r.recovery.elapsedTicks == comparisonTimeoutTicks {
		// This starts the query of the observers, so that its timeout overlaps the wait for silent voters.
		r.mayLackObservedEntry(r.log.GetLastPosition())
	}
	r.checkObservationAge()
	if !r.log.MayLackEntries {
		return
	}
	switch state := r.recovery; {
	case r.log.HasGapAtEnd:
		if state.elapsedTicks == longerLogTimeoutTicks {
			r.logger.Logger.Warn("the log may lack acknowledged entries, so the replica votes only after it has compared logs with the other voters; " +
				"start their nodes, or give up a lost one with `node remove --force`")
		}
	case state.elapsedTicks == longerLogTimeoutTicks:
		r.logger.Logger.Warn("the log's last batch was torn or damaged, so the replica votes only after it has compared logs with the other voters",
			"timeout", damagedTailTimeout)
	case !state.hasTailTimedOut && r.environment.GetUptime()-state.startedAt >= damagedTailTimeout:
		state.hasTailTimedOut = true
		r.logger.Logger.Warn("the comparison of logs has timed out, so the replica treats its unreadable last batch as a torn write")
	}
}

// checkRecovery ends the recovery once the replica has verified its log, and applied what the leader
// had committed at first contact, and an entry of the leader's term.
func (r *Replica) checkRecovery() {
	if r.recovery != nil && r.isLogVerified() && r.getLeader() != 0 && !r.needsRestore() && (r.leading != nil || r.recovery.catchUpIndex > 0) &&
		r.appliedIndex >= r.recovery.catchUpIndex && !r.log.GetPosition(r.appliedIndex).IsBehind(r.recovery.committed) &&
		r.log.GetPosition(r.appliedIndex).Term == r.raftStatus.Term {
		r.recovery, r.log.FollowsCrash = nil, false
		if r.log.MayLackEntries {
			r.log.WriteTailStatus(raftlog.TailComplete)
		}
	}
}
