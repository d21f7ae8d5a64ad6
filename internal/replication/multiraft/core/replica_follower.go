package core

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
)

const (
	// leaderProbeTimeoutTicks ends the wait for a leader whose node answers
	// pings but whose replica is silent.
	leaderProbeTimeoutTicks  = 60
	leaderProbeIntervalTicks = 5
)

// followingState belongs to a replica that knows another to be the leader. It
// has no election timer: it trusts the leader until the failure detector or a
// probe says otherwise.
type followingState struct {
	// probeTicks counts from 1 while the leader is being verified.
	probeTicks      int
	isProbeAnswered bool
	isReadyToVote   bool
	// lacksAcknowledgedEntries means that the leader counts on entries that the
	// replica discarded when it was removed.
	lacksAcknowledgedEntries bool
}

func (r *Replica) receiveFromLeader(m *Message) {
	if r.log.IsRestoring && m.Type != raftpb.MsgHeartbeat {
		return
	}
	if m.Type == raftpb.MsgTimeoutNow && !r.canAcceptTransfer() {
		return
	}
	if m.Term < r.raftStatus.Term || m.Type == raftpb.MsgTimeoutNow {
		r.step(m.Message)
		return
	}
	if m.Type == raftpb.MsgHeartbeat && m.HasFlag(flagDiverged) {
		r.acceptDivergence(raftlog.EntryID{Term: m.commitTerm, Index: m.RejectHint})
		return
	}
	leaderCommit, lacksEntries := m.Commit, false
	if m.Type == raftpb.MsgHeartbeat {
		leaderCommit, lacksEntries = m.leaderCommit, r.checkAcknowledgedEntry(raftlog.EntryID{Term: m.commitTerm, Index: max(m.Index, m.Commit)})
		// Without commitTerm, only an entry of the leader's term shows that the log matches the leader's.
		if lacksEntries || !r.isLogVerified() && m.commitTerm == 0 && r.log.GetLastPosition().Term < m.Term {
			m.Commit = 0
		}
	}
	r.step(m.Message)
	r.following.isProbeAnswered, r.retainIndex = true, m.retainIndex
	if m.Type == raftpb.MsgHeartbeat {
		r.following.lacksAcknowledgedEntries = lacksEntries
		r.following.isReadyToVote = m.HasFlag(flagAsksReadiness) && r.isReadyToVote()
	}
	if r.recovery != nil {
		r.recovery.catchUpIndex = cmp.Or(r.recovery.catchUpIndex, leaderCommit)
		if m.Type == raftpb.MsgHeartbeat && !lacksEntries {
			r.recovery.recordHeartbeat(m)
		}
		r.checkRecovery()
	}
}

// checkAcknowledgedEntry reports whether the log lacks an entry that the replica acknowledged to the current leader.
// Unless a removal explains that, the disk went back in time. acknowledged.Term is zero if it is unknown.
func (r *Replica) checkAcknowledgedEntry(acknowledged raftlog.EntryID) bool {
	last := r.log.GetLastPosition()
	isLacking := acknowledged.Index > last.Index || acknowledged.Term != 0 && acknowledged.Index >= r.log.Base.Index && !r.log.Contains(acknowledged)
	if isLacking && acknowledged.Index > r.log.VoteFloor.Index {
		r.Abort(fmt.Errorf("index %d was acknowledged, but the log that ends at index %d of term %d lacks that entry: %w",
			acknowledged.Index, last.Index, last.Term, ErrRolledBack))
	}
	return isLacking
}

func (r *Replica) isReadyToVote() bool {
	gate, hasGate := r.machine.(statemachine.PromotionGate)
	return !r.needsRestore() && (!hasGate || gate.IsReadyToVote())
}

func (r *Replica) completeHeartbeatResponse(m *Message) {
	m.Index, m.Commit, m.retainIndex = r.appliedIndex, r.raftStatus.Commit, r.retainIndex
	if r.recovery != nil {
		m.Context = nil // It confirms no read, for the reason in publishTermState.
	}
	r.setCommitTerm(m)
	m.SetFlag(flagSyncing, len(r.pendingSyncs) > 0)
	m.SetFlag(flagDeclinesLeadership, r.declinesLeadership())
	m.SetFlag(flagReadyToVote, r.following.isReadyToVote)
	m.SetFlag(flagMembershipSynced, r.isMembershipSynced())
	m.SetFlag(flagNeedsSnapshot, r.log.IsRestoring || r.following.lacksAcknowledgedEntries)
}

// verifyLeader makes a follower ask its leader for a heartbeat. The traffic
// also makes the failure detector watch the leader's node closely.
func (r *Replica) verifyLeader() {
	if r.leading == nil && r.getLeader() != 0 && r.following.probeTicks == 0 {
		r.following.probeTicks, r.following.isProbeAnswered = 1, false
		r.probeLeader(0)
	}
}

// SendPeriodicProbe gets an answer only if the presumed leader does not lead.
func (r *Replica) SendPeriodicProbe() {
	if r.leading == nil && r.getLeader() != 0 {
		r.probeLeader(flagPeriodicProbe)
	}
}

func (r *Replica) probeLeader(flags MessageFlags) { r.sendProbe(r.getLeader(), flags) }

func (r *Replica) sendProbe(recipient wire.ReplicaID, flags MessageFlags) {
	probe := r.newReport(KindProbe)
	probe.flags |= flags
	probe.To = uint64(recipient)
	r.send(probe)
}

func (r *Replica) tickFollower() {
	if !r.isLogVerified() {
		r.tickVerification()
	}
	state := &r.following
	if state.probeTicks == 0 || state.isProbeAnswered {
		state.probeTicks = 0
		return
	}
	state.probeTicks++
	if state.probeTicks > leaderProbeTimeoutTicks {
		r.forgetLeader()
	} else if state.probeTicks%leaderProbeIntervalTicks == 0 {
		r.probeLeader(0)
	}
}

// forgetLeader also lets the replica vote: etcd/raft ignores vote requests
// while it knows a leader and is not ticked.
func (r *Replica) forgetLeader() { r.step(raftpb.Message{Type: raftpb.MsgForgetLeader}) }
