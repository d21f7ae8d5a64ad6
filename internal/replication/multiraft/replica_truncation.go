package multiraft

import (
	"math"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/replication/wal"
)

// retentionLimits names the segments that the host wants to retire.
type retentionLimits struct {
	// Segments before soft are kept only for members that lack their entries.
	soft wal.SegmentID
	// Segments before hard are given up even if a member then needs a snapshot.
	hard wal.SegmentID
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
	baseIndex := min(durableIndex, max(r.retainIndex, log.findLastIndexBefore(limits.hard)))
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
