package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// snapshotOffer describes a snapshot before its data is sent.
type snapshotOffer struct {
	Group      wire.GroupID   `json:"group"`
	Leader     wire.ReplicaID `json:"leader"`
	Recipient  wire.ReplicaID `json:"recipient"`
	Term       uint64         `json:"term"`
	Position   entryID        `json:"position"`
	Membership Membership     `json:"membership"`
	// TermStarts come from groupLog.listTermStarts. Releases before 0.5.0 ignore them.
	TermStarts []entryID `json:"term_starts,omitempty"`
	// Range and Splits come from a RangeSnapshot.
	Range  *wire.Range `json:"range,omitempty"`
	Splits []entryID   `json:"splits,omitempty"`
}

// requestSnapshot starts a transfer unless one runs or has just failed.
func (r *replica) requestSnapshot(recipient wire.ReplicaID) {
	follower := r.findFollower(recipient)
	switch {
	case follower == nil || follower.isSendingSnapshot:
	case follower.snapshotDelayTicks > 0 || !follower.isConfirmed || !r.isReachable(recipient):
		r.node.ReportSnapshot(uint64(recipient), raft.SnapshotFailure)
	default:
		follower.isSendingSnapshot = true
		r.environment.startSnapshot(recipient, r.raftStatus.Term)
	}
}

// openSnapshot runs on the leader when it is the transfer's turn.
func (r *replica) openSnapshot(recipient wire.ReplicaID, term uint64) (Snapshot, snapshotOffer, error) {
	offer := snapshotOffer{Group: r.log.group, Leader: r.id, Recipient: recipient, Term: term, Membership: r.membership}
	if r.findFollower(recipient) == nil || r.raftStatus.Term != term {
		return nil, offer, fmt.Errorf("replica %s is not a follower in term %d: %w", recipient, term, wire.ErrStale)
	}
	snapshot, index, err := r.machine.OpenSnapshot()
	if err != nil {
		return nil, offer, err
	}
	if minIndex := max(r.log.base.Index, r.membership.Index); index < minIndex || index > r.appliedIndex {
		snapshot.Close()
		return nil, offer, fmt.Errorf("snapshot index %d is outside the range %d to %d: %w", index, minIndex, r.appliedIndex, wire.ErrStale)
	}
	offer.Position, offer.TermStarts = r.log.getPosition(index), r.log.listTermStarts(index)
	if ranged, hasRange := snapshot.(RangeSnapshot); hasRange {
		offer.Range = new(ranged.GetRange())
		for term, index := range ranged.ListSplits() {
			offer.Splits = append(offer.Splits, entryID{Term: term, Index: index})
		}
	}
	return snapshot, offer, nil
}

// finishSnapshot runs on the leader after a transfer that started in term.
func (r *replica) finishSnapshot(recipient wire.ReplicaID, term uint64, isInstalled bool) {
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

// acceptSnapshot runs on the recipient, never during another restore. Unless it
// refuses, it durably invalidates the state machine and then calls done with
// the index as of which the state machine is intact.
//
// An intact replica accepts only if its log lacks the snapshot's last entry. A
// majority without this replica has that entry, so the group can elect a leader
// even if the restore never completes.
func (r *replica) acceptSnapshot(offer snapshotOffer, done func(sinceIndex uint64, err error)) {
	heartbeat := raftpb.Message{Type: raftpb.MsgHeartbeat, From: uint64(offer.Leader), To: uint64(r.id), Term: offer.Term}
	r.drainReady()
	for _, split := range offer.Splits {
		if r.log.contains(split) {
			heartbeat.Commit = split.Index
		}
	}
	r.step(heartbeat)
	r.drainReady()
	commitIndex := r.raftStatus.Commit
	isRedundant := !r.log.isRestoring && (offer.Position.Index <= commitIndex || r.log.contains(offer.Position))
	if isRedundant {
		r.acknowledgeSnapshot(offer)
	}
	if isRedundant || offer.Term != r.raftStatus.Term || offer.Position.Index < commitIndex {
		done(0, fmt.Errorf("snapshot at index %d from term %d is of no use at commit index %d in term %d: %w",
			offer.Position.Index, offer.Term, commitIndex, r.raftStatus.Term, wire.ErrStale))
		return
	}
	if gate, hasGate := r.machine.(SnapshotGate); hasGate {
		if err := gate.CheckSnapshot(offer.Range); err != nil {
			done(0, err)
			return
		}
	}
	var sinceIndex uint64
	if !r.log.isRestoring {
		if r.appliedIndex > bootstrapPosition.Index {
			sinceIndex = r.appliedIndex
		}
		state := r.log.groupState
		state.isRestoring = true
		r.log.writeState(recordState, state)
	}
	r.restoreSinceIndex = sinceIndex
	r.deferUntilSynced(pendingSync{callback: func() { done(sinceIndex, nil) }})
}

// installSnapshot runs on the recipient once the state machine has restored the
// snapshot. It calls done when the new base of the log is durable.
func (r *replica) installSnapshot(offer snapshotOffer, done func(err error)) {
	r.drainReady()
	if offer.Position.Index < r.log.base.Index {
		done(fmt.Errorf("snapshot index %d precedes the log's base %d: %w", offer.Position.Index, r.log.base.Index, wire.ErrStale))
		return
	}
	kind := recordReset
	if r.log.contains(offer.Position) {
		kind = recordState // The entries after it may have been acknowledged.
	}
	state := r.log.groupState
	state.base, state.baseMembership, state.isRestoring = offer.Position, offer.Membership, false
	r.log.hardState.Commit = max(r.log.hardState.Commit, offer.Position.Index)
	r.log.truncatedTermStarts = mergeTermStarts(r.log.truncatedTermStarts, offer.TermStarts...)
	r.log.writeState(kind, state)
	r.membershipSequence = r.log.lastSequence

	r.appliedIndex, r.following = offer.Position.Index, followingState{}
	r.cache.tail, r.cache.tailBytes = nil, 0
	r.startRaft()
	r.acknowledgeSnapshot(offer)
	r.deferUntilSynced(pendingSync{callback: func() { done(nil) }})
}

// acknowledgeSnapshot makes Raft tell the leader, after the next sync, that the
// log reaches the snapshot's position.
func (r *replica) acknowledgeSnapshot(offer snapshotOffer) {
	r.step(raftpb.Message{
		Type: raftpb.MsgApp, From: uint64(offer.Leader), To: uint64(r.id), Term: offer.Term,
		LogTerm: offer.Position.Term, Index: offer.Position.Index, Commit: offer.Position.Index,
	})
}

// drainReady makes the log reflect everything that the Raft node holds.
func (r *replica) drainReady() {
	r.reportLeadership()
	for r.node.HasReady() {
		r.handleReady()
	}
}
