package core

import (
	"math"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// RetentionLimits names the segments that the host wants to retire.
type RetentionLimits struct {
	// Soft is the segment before which the log is kept only for members that lack its entries.
	Soft wal.SegmentID
	// Hard is the segment before which the log is truncated even if a member then needs a snapshot.
	Hard wal.SegmentID
	// SnapshotBytesPerSegment, unless zero, extends the log for the recipient of a snapshot: one more segment before
	// Hard is kept for every SnapshotBytesPerSegment bytes that were sent to it.
	SnapshotBytesPerSegment int64
}

// SentSnapshot describes a snapshot whose recipient needs the entries after index.
type SentSnapshot struct {
	index uint64
	// SizeBytes grows during the transfer.
	SizeBytes atomic.Int64
}

// getForcedBaseIndex returns the index up to which the log is truncated even for members
// that lack it. The entries after a snapshot are spared while they cost less than another
// snapshot. A log that grows faster than the transfer could not be replayed in time either.
func (r *Replica) getForcedBaseIndex(limits RetentionLimits) uint64 {
	baseIndex := r.log.FindLastIndexBefore(limits.Hard)
	if r.leading == nil || limits.SnapshotBytesPerSegment == 0 {
		return baseIndex
	}
	for _, follower := range r.leading.followers {
		sent := follower.sentSnapshot
		if sent == nil {
			continue
		}
		extraSegmentCount := wal.SegmentID(sent.SizeBytes.Load() / limits.SnapshotBytesPerSegment)
		oldestSegment := limits.Hard - min(extraSegmentCount, limits.Hard)
		if neededIndex := max(sent.index, follower.match); neededIndex >= r.log.FindLastIndexBefore(oldestSegment) {
			baseIndex = min(baseIndex, neededIndex)
		}
	}
	return baseIndex
}

// ReleaseSegments truncates the log and rewrites what must remain, so that the
// group needs no segment before the limits. The host repeats the call until
// that is so, because the state machine may have to flush first.
func (r *Replica) ReleaseSegments(limits RetentionLimits) {
	log := r.log
	if log.GetOldestSegment() >= limits.Soft {
		return
	}
	durableIndex := r.appliedIndex
	// An incremental snapshot keeps the applied entries, and so their locations.
	if !r.needsRestore() || r.log.Base.Index < r.restoreSinceIndex {
		durableIndex = min(max(r.machine.GetDurableIndex(), log.Base.Index), r.appliedIndex)
	}
	if durableIndex < min(r.appliedIndex, log.FindLastIndexBefore(limits.Soft)) {
		r.machine.RequestFlush()
	}
	baseIndex := min(durableIndex, max(r.retainIndex, r.getForcedBaseIndex(limits)))
	if baseIndex > log.Base.Index || log.StateSegment < limits.Soft {
		state := log.State
		state.Base, state.BaseMembership = log.GetPosition(baseIndex), log.GetMembership(baseIndex)
		log.WriteState(raftlog.RecordState, state)
	}
	if log.GetOldestSegment() < limits.Hard && log.Base.Index == r.raftStatus.Commit && len(r.pendingSyncs) == 0 {
		r.rewriteEntries()
	}
}

// rewriteEntries copies the whole log to the active segment. It consists of
// uncommitted entries, which stay for as long as the group has no majority.
func (r *Replica) rewriteEntries() {
	var entries []raftpb.Entry
	for len(entries) < len(r.log.Slots) {
		loaded, _ := raftStorage{r}.Entries(r.log.FirstIndex+uint64(len(entries)), r.log.GetLastIndex()+1, math.MaxUint64)
		entries = append(entries, loaded...)
	}
	address, length := r.log.WriteRecord(&raftlog.Record{Kind: raftlog.RecordEntries, Entries: entries})
	copies := raftlog.AppendSlots(nil, entries, address, length)
	// The copies cannot be read before they are synced. An entry that is applied
	// by then keeps the location that the state machine has seen.
	r.deferUntilSynced(pendingSync{callback: func() {
		for offset, entry := range entries {
			if entry.Index > r.appliedIndex && r.log.Contains(raftlog.EntryID{Term: entry.Term, Index: entry.Index}) &&
				r.log.GetSlot(entry.Index).Location.Segment < address.Segment {
				*r.log.GetSlot(entry.Index) = copies[offset]
			}
		}
		r.log.PublishOldestSegment()
	}})
}

// TrackSentSnapshot links sent to the recipient of offer, which OpenSnapshot has just returned.
func (r *Replica) TrackSentSnapshot(offer SnapshotOffer, sent *SentSnapshot) {
	sent.index = offer.Position.Index
	r.findFollower(offer.Recipient).sentSnapshot = sent
}
