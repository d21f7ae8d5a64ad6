package multiraft

import (
	"math"
	"sort"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/replication/wal"
)

// retentionLimits names the segments that the host wants to retire.
type retentionLimits struct {
	// Segments before soft are kept only for members that lack their entries.
	soft wal.SegmentID
	// Segments before hard are given up even if a member then needs a snapshot.
	hard wal.SegmentID
	// snapshotBytesPerSegment, unless zero, keeps one more segment before hard for the
	// recipient of a snapshot, for each so many bytes that it was sent.
	snapshotBytesPerSegment int64
}

// sentSnapshot describes a snapshot whose recipient needs the entries after index.
type sentSnapshot struct {
	index uint64
	// sizeBytes grows during the transfer.
	sizeBytes atomic.Int64
}

// getForcedBaseIndex returns the index up to which the log is truncated even for members
// that lack it. The entries after a snapshot are spared while they cost less than another
// snapshot. A log that grows faster than the transfer could not be replayed in time either.
func (r *replica) getForcedBaseIndex(limits retentionLimits) uint64 {
	baseIndex := r.log.findLastIndexBefore(limits.hard)
	if r.leading == nil || limits.snapshotBytesPerSegment == 0 {
		return baseIndex
	}
	for _, follower := range r.leading.followers {
		sent := follower.sentSnapshot
		if sent == nil {
			continue
		}
		extraSegmentCount := wal.SegmentID(sent.sizeBytes.Load() / limits.snapshotBytesPerSegment)
		oldestSegment := limits.hard - min(extraSegmentCount, limits.hard)
		if neededIndex := max(sent.index, follower.match); neededIndex >= r.log.findLastIndexBefore(oldestSegment) {
			baseIndex = min(baseIndex, neededIndex)
		}
	}
	return baseIndex
}

// releaseSegments truncates the log and rewrites what must remain, so that the
// group needs no segment before the limits. The host repeats the call until
// that is so, because the state machine may have to flush first.
func (r *replica) releaseSegments(limits retentionLimits) {
	log := r.log
	if log.getOldestSegment() >= limits.soft {
		return
	}
	durableIndex := r.appliedIndex
	// An incremental snapshot keeps the applied entries, and so their locations.
	if !r.needsRestore() || r.log.base.Index < r.restoreSinceIndex {
		durableIndex = min(max(r.machine.GetDurableIndex(), log.base.Index), r.appliedIndex)
	}
	if durableIndex < min(r.appliedIndex, log.findLastIndexBefore(limits.soft)) {
		r.machine.RequestFlush()
	}
	baseIndex := min(durableIndex, max(r.retainIndex, r.getForcedBaseIndex(limits)))
	if baseIndex > log.base.Index || log.stateSegment < limits.soft {
		state := log.groupState
		state.base, state.baseMembership = log.getPosition(baseIndex), log.getMembership(baseIndex)
		log.writeState(recordState, state)
	}
	if log.getOldestSegment() < limits.hard && log.base.Index == r.raftStatus.Commit && len(r.pendingSyncs) == 0 {
		r.rewriteEntries()
	}
}

// findLastIndexBefore returns the last index that is not stored in or after segment.
func (l *groupLog) findLastIndexBefore(segment wal.SegmentID) uint64 {
	return l.base.Index + uint64(sort.Search(len(l.slots), func(index int) bool {
		return l.slots[index].location.Segment >= segment
	}))
}

// rewriteEntries copies the whole log to the active segment. It consists of
// uncommitted entries, which stay for as long as the group has no majority.
func (r *replica) rewriteEntries() {
	var entries []raftpb.Entry
	for len(entries) < len(r.log.slots) {
		loaded, _ := raftStorage{r}.Entries(r.log.firstIndex+uint64(len(entries)), r.log.getLastIndex()+1, math.MaxUint64)
		entries = append(entries, loaded...)
	}
	address, length := r.log.writeRecord(&record{kind: recordEntries, entries: entries})
	copies := appendSlots(nil, entries, address, length)
	// The copies cannot be read before they are synced. An entry that is applied
	// by then keeps the location that the state machine has seen.
	r.deferUntilSynced(pendingSync{callback: func() {
		for offset, entry := range entries {
			if entry.Index > r.appliedIndex && r.log.contains(entryID{Term: entry.Term, Index: entry.Index}) &&
				r.log.getSlot(entry.Index).location.Segment < address.Segment {
				*r.log.getSlot(entry.Index) = copies[offset]
			}
		}
		r.log.publishOldestSegment()
	}})
}
