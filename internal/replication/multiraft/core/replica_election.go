package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

const (
	// rankDelayTicks separates the first campaigns of a group's voters.
	rankDelayTicks = 3
	// preVoteTimeoutTicks and voteTimeoutTicks are the first timeouts of the two
	// phases of an election. Only the second phase waits for syncs.
	preVoteTimeoutTicks = 2
	voteTimeoutTicks    = 8
	// maxBackoffExponent bounds the doubling of timeouts after each attempt.
	maxBackoffExponent = 4
	// maxCampaignDelayTicks bounds the extension of a timeout by slow syncs.
	maxCampaignDelayTicks = 100
	// maxVoteSyncTicks is how long a voter with a slow disk makes the others wait.
	maxVoteSyncTicks = 300
	// maxTieBreakCount is how many requests of rivals a pre-candidate ignores.
	// It is bounded because the pre-candidate may be unable to win.
	maxTieBreakCount = 3
	// deferredCampaignTicks is how long a replica that defers its campaign waits for another leader.
	deferredCampaignTicks = 20
)

// electionState belongs to a replica that knows no leader. Voters campaign in a
// fixed order instead of after random timeouts, so one round usually suffices.
type electionState struct {
	elapsedTicks       int
	campaignDelayTicks int
	campaignCount      int
	tieBreakCount      int
	// candidateTerm is the last term for which voteTimeoutTicks was started.
	candidateTerm      uint64
	supportedCandidate wire.ReplicaID
	// voteSyncTicks is how long the latest vote has waited for its sync.
	voteSyncTicks   int
	probeDelayTicks int
	probeCount      int
}

func getBackoffTicks(attemptCount int) int {
	return preVoteTimeoutTicks << min(attemptCount/2, maxBackoffExponent)
}

func (r *Replica) resetElection() {
	r.election = electionState{campaignDelayTicks: r.getRank() * rankDelayTicks}
}

// getPriority orders the voters, lowest first. The order differs between
// groups, which spreads the leaders of a failed node over its peers.
func (r *Replica) getPriority(voter wire.ReplicaID) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	mixed := (uint64(voter) ^ uint64(r.log.Group)*multiplier) * multiplier
	return (mixed ^ mixed>>32) * multiplier
}

// getRank returns how many reachable voters that are not slow campaign before this replica.
func (r *Replica) getRank() (rank int) {
	if r.id.Node() == r.preferredLeader {
		return 0
	}
	for _, voter := range r.membership.Voters {
		isAvailable := r.isReachable(voter) && r.environment.GetSlowness(voter.Node()) == peerhealth.NotSlow
		if isAvailable && (voter.Node() == r.preferredLeader || r.getPriority(voter) < r.getPriority(r.id)) {
			rank++
		}
	}
	return rank
}

// shortenElectionDelay cancels the backoff when a voter's node returns.
func (r *Replica) shortenElectionDelay(node wire.NodeID) {
	if slices.ContainsFunc(r.membership.Voters, func(voter wire.ReplicaID) bool { return voter.Node() == node }) {
		r.election.campaignDelayTicks = min(r.election.campaignDelayTicks, voteTimeoutTicks+r.getRank()*rankDelayTicks)
		r.election.probeDelayTicks, r.election.campaignCount = 0, 0
	}
}

func (r *Replica) canLead() bool {
	return r.membership.HasVoter(r.id) && !r.isDiverged && !r.needsRestore() && !r.log.GetLastPosition().IsBehind(r.log.VoteFloor)
}

func (r *Replica) canCampaign() bool {
	if gate, hasGate := r.machine.(statemachine.CampaignGate); hasGate && r.election.elapsedTicks < deferredCampaignTicks && gate.ShouldDeferCampaign() {
		return false
	}
	if r.election.elapsedTicks < deferredCampaignTicks && r.environment.GetSlowness(r.id.Node()) != peerhealth.NotSlow {
		return false
	}
	if r.election.elapsedTicks < declinedCampaignTicks && r.declinesLeadership() {
		return false
	}
	return r.canLead() && r.appliedIndex >= r.raftStatus.Commit && r.canVoteFor(r.log.GetLastPosition())
}

func (r *Replica) tickElection() {
	if r.recovery != nil {
		r.tickRecovery()
	}
	r.election.elapsedTicks++
	r.election.probeDelayTicks--
	switch {
	case len(r.pendingSyncs) > 0:
		// A vote counts only once it is synced, and other voters may need as long.
		r.election.campaignDelayTicks = min(r.election.campaignDelayTicks+1, maxCampaignDelayTicks)
		r.announceSyncingVote()
	case r.canCampaign():
		r.election.campaignDelayTicks--
	}
}

func (r *Replica) isVoting() bool {
	return r.raftStatus.RaftState == raft.StateCandidate || r.election.supportedCandidate != 0
}

// announceSyncingVote keeps the other voters from starting another term before the vote arrives.
func (r *Replica) announceSyncingVote() {
	state := &r.election
	if state.voteSyncTicks++; r.isVoting() && state.voteSyncTicks <= maxVoteSyncTicks {
		report := r.newReport(kindReport)
		report.SetFlag(flagSyncingVote, true)
		r.broadcast(report)
	}
}

// runElection drops an unreachable leader and acts on expired election timers.
func (r *Replica) runElection() {
	if r.getLeader() != 0 {
		if r.isReachable(r.getLeader()) {
			return
		}
		r.forgetLeader()
	}
	state := &r.election
	if r.raftStatus.RaftState == raft.StateCandidate && state.candidateTerm != r.raftStatus.Term {
		state.candidateTerm, state.voteSyncTicks = r.raftStatus.Term, 0
		r.delayCampaign(voteTimeoutTicks)
		state.probeDelayTicks = state.campaignDelayTicks
	}
	if state.probeDelayTicks <= 0 {
		probe := r.newReport(KindProbe)
		probe.SetFlag(FlagFirstProbe, state.probeCount == 0 && r.recovery != nil)
		r.broadcast(probe)
		state.probeDelayTicks = 2 * getBackoffTicks(state.probeCount)
		state.probeCount++
	}
	if state.campaignDelayTicks <= 0 && r.canCampaign() {
		r.skipTermsAfterGroupRestart()
		r.delayCampaign(0)
		state.campaignCount++
		state.supportedCandidate = 0
		_ = r.node.Campaign() // It reports no failure.
		r.refreshRaftStatus()
	}
}

func (r *Replica) delayCampaign(ticks int) {
	delay := ticks + getBackoffTicks(r.election.campaignCount) + r.getRank()*rankDelayTicks
	r.election.campaignDelayTicks = max(r.election.campaignDelayTicks, delay)
}

func (r *Replica) receiveVoteRequest(m *Message) {
	candidate, position := m.getSender(), m.getLogPosition()
	if candidate == r.getLeader() && m.Term > r.raftStatus.Term {
		r.forgetLeader()
	}
	if r.log.IsEmpty() && IsPartition(r.log.Group) && !r.recovery.isVoteRequested {
		r.recovery.isVoteRequested, r.election.probeDelayTicks = true, 0
	}
	if !r.canVoteFor(position) {
		return
	}
	if m.Type == raftpb.MsgVote && (r.skipUnknownTerms(m.Term, position) || !r.isLogVerified() && m.Term <= r.getReportedTerm()) {
		return // The replica may have voted in this term before its start.
	}
	if m.Type == raftpb.MsgPreVote && r.outranks(candidate, position) {
		// The rival knows no leader either, so it would grant a request now.
		r.election.tieBreakCount++
		r.election.campaignDelayTicks = 0
		return
	}
	r.step(m.Message)
	if m.Type == raftpb.MsgVote && r.raftStatus.Vote == m.From && r.raftStatus.Term == m.Term {
		r.election.supportedCandidate, r.election.voteSyncTicks = candidate, 0
		if r.recovery != nil {
			r.recovery.firstNewTerm = cmp.Or(r.recovery.firstNewTerm, m.Term)
		}
		r.delayCampaign(voteTimeoutTicks)
	}
}

// outranks keeps two pre-candidates with equal logs from granting each other's
// requests and then splitting the vote.
func (r *Replica) outranks(candidate wire.ReplicaID, position raftlog.EntryID) bool {
	return r.raftStatus.RaftState == raft.StatePreCandidate && r.election.tieBreakCount < maxTieBreakCount &&
		position == r.log.GetLastPosition() && r.getPriority(r.id) < r.getPriority(candidate) && r.canCampaign()
}

func (r *Replica) newReport(kind MessageKind) Message {
	last, committed := r.log.GetLastPosition(), r.log.GetPosition(r.log.HardState.Commit)
	report := Message{
		Kind:       kind,
		commitTerm: committed.Term,
		Message:    raftpb.Message{Term: r.raftStatus.Term, LogTerm: last.Term, Index: last.Index, Commit: committed.Index, RejectHint: r.getLatestMembership().Index},
	}
	report.SetFlag(flagCanLead, r.canLead())
	report.SetFlag(flagMayLackEntries, r.log.MayLackEntries)
	report.SetFlag(flagMayLackAppliedEntries, r.mayLackAppliedEntries())
	report.SetFlag(flagUnverified, !r.isLogVerified())
	return report
}

// receiveReport handles every kind of message that says its sender does not lead.
func (r *Replica) receiveReport(m *Message) {
	if r.leading != nil {
		r.receiveReportAsLeader(m)
		return
	}
	if m.getSender() == r.getLeader() && (m.Kind == kindAbsent || m.Term >= r.raftStatus.Term) {
		r.forgetLeader()
	}
	if r.recovery != nil {
		r.recovery.recordReport(m)
	}
	if m.Kind == kindAbsent {
		return
	}
	if m.HasFlag(flagSyncingVote) && m.Term == r.raftStatus.Term {
		r.delayCampaign(voteTimeoutTicks)
	}
	r.adoptCommitIndex(m)
	if m.Kind == KindProbe {
		r.answerProbe(m)
	}
}

// answerProbe draws no conclusion from probe, which may be outdated.
func (r *Replica) answerProbe(probe *Message) {
	if r.leading != nil {
		if follower := r.findFollower(probe.getSender()); follower != nil && (!probe.HasFlag(flagPeriodicProbe) || probe.Term != r.raftStatus.Term) {
			r.sendHeartbeat(follower)
		}
		return
	}
	report := r.newReport(kindReport)
	report.To = probe.From
	r.send(report)
	if probe.HasFlag(FlagFirstProbe) && r.getLeader() == 0 {
		r.shortenElectionDelay(probe.getSender().Node())
	} else if probe.HasFlag(FlagFirstProbe) && probe.getSender() == r.getLeader() {
		r.verifyLeader()
	}
}

// adoptCommitIndex lets a replica without a leader learn from a peer that an
// entry is committed. A replica that has not applied the removal of a voter
// would otherwise wait for the vote of a replica that no longer exists.
func (r *Replica) adoptCommitIndex(report *Message) {
	committed := report.getCommitPosition()
	if r.getLeader() != 0 || r.isVoting() || committed.Index <= r.raftStatus.Commit {
		return
	}
	r.drainReady()
	if r.getLeader() == 0 && r.log.Contains(committed) {
		// The leader of an earlier term may lack the entry, and would then treat this replica as diverged.
		r.step(raftpb.Message{Type: raftpb.MsgHeartbeat, From: report.From, Term: max(r.raftStatus.Term, report.Term), Commit: committed.Index})
		r.forgetLeader()
	}
}
