package core

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
)

// SnapshotOffer describes a snapshot before its data is sent.
type SnapshotOffer struct {
	Group      wire.GroupID       `json:"group"`
	Leader     wire.ReplicaID     `json:"leader"`
	Recipient  wire.ReplicaID     `json:"recipient"`
	Term       uint64             `json:"term"`
	Position   raftlog.EntryID    `json:"position"`
	Membership raftlog.Membership `json:"membership"`
	// TermStarts come from Log.ListTermStarts. Releases before 0.5.0 ignore them.
	TermStarts []raftlog.EntryID `json:"term_starts,omitempty"`
	// Range and Splits come from a RangeSnapshot.
	Range  *wire.Range       `json:"range,omitempty"`
	Splits []raftlog.EntryID `json:"splits,omitempty"`
}

// requestSnapshot starts a transfer unless one runs or has just failed.
func (r *Replica) requestSnapshot(recipient wire.ReplicaID) {
	follower := r.findFollower(recipient)
	switch {
	case follower == nil || follower.isSendingSnapshot:
	case follower.snapshotDelayTicks > 0 || !follower.isConfirmed || !r.isReachable(recipient):
		r.node.ReportSnapshot(uint64(recipient), raft.SnapshotFailure)
	default:
		follower.isSendingSnapshot = true
		r.environment.StartSnapshot(recipient, r.raftStatus.Term)
	}
}

// OpenSnapshot runs on the leader when it is the transfer's turn.
func (r *Replica) OpenSnapshot(recipient wire.ReplicaID, term uint64) (statemachine.Snapshot, SnapshotOffer, error) {
	offer := SnapshotOffer{Group: r.log.Group, Leader: r.id, Recipient: recipient, Term: term, Membership: r.membership}
	if r.findFollower(recipient) == nil || r.raftStatus.Term != term {
		return nil, offer, fmt.Errorf("replica %s is not a follower in term %d: %w", recipient, term, wire.ErrStale)
	}
	snapshot, index, err := r.machine.OpenSnapshot()
	if err != nil {
		return nil, offer, err
	}
	if minIndex := max(r.log.Base.Index, r.membership.Index); index < minIndex || index > r.appliedIndex {
		snapshot.Close()
		return nil, offer, fmt.Errorf("snapshot index %d is outside the range %d to %d: %w", index, minIndex, r.appliedIndex, wire.ErrStale)
	}
	offer.Position, offer.TermStarts = r.log.GetPosition(index), r.log.ListTermStarts(index)
	if ranged, hasRange := snapshot.(statemachine.RangeSnapshot); hasRange {
		offer.Range = new(ranged.GetRange())
		for term, index := range ranged.ListSplits() {
			offer.Splits = append(offer.Splits, raftlog.EntryID{Term: term, Index: index})
		}
	}
	return snapshot, offer, nil
}

// FinishSnapshot runs on the leader after a transfer that started in term.
func (r *Replica) FinishSnapshot(recipient wire.ReplicaID, term uint64, isInstalled bool) {
	follower := r.findFollower(recipient)
	if follower == nil || r.raftStatus.Term != term {
		return
	}
	status := raft.SnapshotFinish
	if isInstalled {
		follower.snapshotFailures = 0
	} else {
		status = raft.SnapshotFailure
		follower.snapshotFailures++
		follower.sentSnapshot = nil
		r.machine.RequestFlush() // The snapshot may have been too old.
	}
	follower.isSendingSnapshot, follower.snapshotDelayTicks = false, getBackoffTicks(follower.snapshotFailures)
	r.node.ReportSnapshot(uint64(recipient), status)
}

// AcceptSnapshot runs on the recipient, never during another restore. Unless it
// refuses, it durably invalidates the state machine and then calls done with
// the index as of which the state machine is intact.
//
// An intact replica accepts only if its log lacks the snapshot's last entry. A
// majority without this replica has that entry, so the group can elect a leader
// even if the restore never completes.
func (r *Replica) AcceptSnapshot(offer SnapshotOffer, done func(sinceIndex uint64, err error)) {
	heartbeat := raftpb.Message{Type: raftpb.MsgHeartbeat, From: uint64(offer.Leader), To: uint64(r.id), Term: offer.Term}
	r.drainReady()
	for _, split := range offer.Splits {
		if r.log.Contains(split) {
			heartbeat.Commit = split.Index
		}
	}
	r.step(heartbeat)
	r.drainReady()
	commitIndex := r.raftStatus.Commit
	isRedundant := !r.log.IsRestoring && (offer.Position.Index <= commitIndex || r.log.Contains(offer.Position))
	if isRedundant {
		r.acknowledgeSnapshot(offer)
	}
	if isRedundant || offer.Term != r.raftStatus.Term || offer.Position.Index < commitIndex {
		done(0, fmt.Errorf("snapshot at index %d from term %d is of no use at commit index %d in term %d: %w",
			offer.Position.Index, offer.Term, commitIndex, r.raftStatus.Term, wire.ErrStale))
		return
	}
	if gate, hasGate := r.machine.(statemachine.SnapshotGate); hasGate {
		if err := gate.CheckSnapshot(offer.Range); err != nil {
			done(0, err)
			return
		}
	}
	var sinceIndex uint64
	if !r.log.IsRestoring {
		if r.appliedIndex > raftlog.BootstrapPosition.Index {
			sinceIndex = r.appliedIndex
		}
		state := r.log.State
		state.IsRestoring = true
		r.log.WriteState(raftlog.RecordState, state)
	}
	r.restoreSinceIndex = sinceIndex
	r.deferUntilSynced(pendingSync{callback: func() { done(sinceIndex, nil) }})
}

// InstallSnapshot runs on the recipient once the state machine has restored the
// snapshot. It calls done when the new base of the log is durable.
func (r *Replica) InstallSnapshot(offer SnapshotOffer, done func(err error)) {
	r.drainReady()
	if offer.Position.Index < r.log.Base.Index {
		done(fmt.Errorf("snapshot index %d precedes the log's base %d: %w", offer.Position.Index, r.log.Base.Index, wire.ErrStale))
		return
	}
	kind := raftlog.RecordReset
	if r.log.Contains(offer.Position) {
		kind = raftlog.RecordState // The entries after it may have been acknowledged.
	}
	state := r.log.State
	state.Base, state.BaseMembership, state.IsRestoring = offer.Position, offer.Membership, false
	r.log.HardState.Commit = max(r.log.HardState.Commit, offer.Position.Index)
	r.log.TruncatedTermStarts = raftlog.MergeTermStarts(r.log.TruncatedTermStarts, offer.TermStarts...)
	r.log.WriteState(kind, state)
	r.membershipSequence = r.log.LastSequence

	r.appliedIndex, r.following = offer.Position.Index, followingState{}
	r.cache.tail, r.cache.tailBytes = nil, 0
	r.startRaft()
	r.acknowledgeSnapshot(offer)
	r.deferUntilSynced(pendingSync{callback: func() { done(nil) }})
}

// acknowledgeSnapshot makes Raft tell the leader, after the next sync, that the
// log reaches the snapshot's position.
func (r *Replica) acknowledgeSnapshot(offer SnapshotOffer) {
	r.step(raftpb.Message{
		Type: raftpb.MsgApp, From: uint64(offer.Leader), To: uint64(r.id), Term: offer.Term,
		LogTerm: offer.Position.Term, Index: offer.Position.Index, Commit: offer.Position.Index,
	})
}

// drainReady makes the log reflect everything that the Raft node holds.
func (r *Replica) drainReady() {
	r.reportLeadership()
	for r.node.HasReady() {
		r.handleReady()
	}
}
