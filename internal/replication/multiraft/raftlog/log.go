package raftlog

import (
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// BootstrapPosition is the base of a new group. It stands for the empty state
// machine, so a replica that joins later always starts from a snapshot, which
// tells it the membership.
var BootstrapPosition = EntryID{Term: 1, Index: 1}

// recordBufferPool holds scratch space for encoding records.
var recordBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Store is the part of wal.Log that a replica uses.
type Store interface {
	Append(record []byte, notify func()) (wal.Address, uint64)
	GetPosition() wal.Position
	GetQueuedBytes() int
	ReadAt(id wal.SegmentID, offset int64, buffer []byte) error
}

// EntrySlot is an entry without its data.
type EntrySlot struct {
	term      uint64
	Location  wal.Location
	entryType raftpb.EntryType
}

// Log indexes one group's records in the shared log. It reflects a record
// as soon as that is appended, before it is synced. It belongs to the group's
// worker, or to the host while the group does not run.
type Log struct {
	State
	Group     wire.GroupID
	Store     Store
	HardState raftpb.HardState
	// FirstIndex is the index of Slots[0]. It is Base.Index+1 except during a replay, which starts in the middle of
	// the group's history.
	FirstIndex uint64
	Slots      []EntrySlot
	// changes holds the result of each membership change in Slots.
	changes      []Membership
	StateSegment wal.SegmentID
	// MayLackEntries means that a damaged batch may have held entries that the replica
	// acknowledged, and that it has not caught up with a leader since.
	MayLackEntries bool
	// HasGapAtEnd qualifies MayLackEntries: the batch was no torn write, and no intact entry of the group follows it.
	HasGapAtEnd bool
	// IsClosed means that the last record is that of a clean stop, so none was lost in a crash.
	IsClosed bool
	// FollowsCrash means that the replay did not end with IsClosed, and that the replica has not caught up with a leader since.
	FollowsCrash bool
	// TruncatedTermStarts holds the first entries of the latest truncated terms, in order.
	TruncatedTermStarts []EntryID
	// replayedStartTerm is the value of the previous record if that has tailStartTerm, and otherwise zero.
	replayedStartTerm uint64
	// ToleratesGaps means that a replay of the shared log continues after a gap, and so needs writePreviousTerm.
	ToleratesGaps bool
	// damage is nil unless the replay has skipped synced batches, and the replica has not started since.
	damage *replayDamage
	// previousTerm is that of the entry before FirstIndex while damage is set, or zero if it is unknown.
	previousTerm uint64
	// lastCopiedIndex is the last entry that only a recordCopies holds, or zero.
	lastCopiedIndex uint64
	// LastSequence is the batch that holds the group's newest record.
	LastSequence uint64
	// notifySynced, if not nil, is called after each sync of a record.
	notifySynced func()
	// oldestSegment is the first segment that a replay of the group needs.
	oldestSegment atomic.Uint32
}

// Set rebuilds the logs of all groups.
type Set map[wire.GroupID]*Log

// ReplayRecord indexes the record that the shared log holds at address. Records must arrive in log order.
func (s Set) ReplayRecord(address wal.Address, data []byte) error {
	decoded, err := decodeRecord(data)
	if err != nil {
		return fmt.Errorf("%w: %w", err, wire.ErrCorrupt)
	}
	if decoded.Kind == recordCopies {
		return nil
	}
	if s[decoded.group] == nil {
		s[decoded.group] = &Log{Group: decoded.group}
	}
	s[decoded.group].indexRecord(&decoded, address, len(data))
	return nil
}

// ObserveDamagedBatch marks every group, because the batch's records cannot be trusted to name theirs.
func (s Set) ObserveDamagedBatch() {
	for _, log := range s {
		log.MayLackEntries = true
	}
}

// FinishReplay checks that each log is complete, or can be repaired, and connects it to store.
func (s Set) FinishReplay(store Store) error {
	for _, log := range s {
		if log.StateSegment == 0 || log.damage == nil && (log.FirstIndex != log.Base.Index+1 || log.HardState.Commit > log.GetLastIndex()) {
			return fmt.Errorf("group %d has entries %d to %d, base %d and commit index %d: %w",
				log.Group, log.FirstIndex, log.GetLastIndex(), log.Base.Index, log.HardState.Commit, wire.ErrCorrupt)
		}
		log.Store, log.FollowsCrash = store, !log.IsClosed && !log.IsEmpty()
	}
	return nil
}

// PrepareLog returns the log from which replica starts. initialVoters and origin create the log if it
// does not exist, as multiraft.GroupConfig describes. notifySynced is called after each sync of a record.
func (s Set) PrepareLog(
	group wire.GroupID, replica wire.ReplicaID, initialVoters []wire.ReplicaID, origin *Origin, store Store, notifySynced func(),
) (*Log, error) {
	log := s[group]
	if log == nil || (log.IsRemoved || origin != nil) && log.Replica != replica {
		log = &Log{Group: group, Store: store, State: State{Replica: replica, IsRemoved: true}}
		s[group] = log
	}
	if log.Replica != replica {
		return nil, fmt.Errorf("group %d is stored as replica %s, not %s: %w", group, log.Replica, replica, wire.ErrConflict)
	}
	// The new replica does not wait for the sync of records that the host wrote while the group was stopped.
	log.notifySynced, log.LastSequence = notifySynced, 0
	state := log.State
	state.IsRemoved = false
	if origin == nil && log.HardState.Term == 0 && slices.Contains(initialVoters, replica) {
		origin = &Origin{Term: BootstrapPosition.Term, Index: BootstrapPosition.Index, Voters: initialVoters}
	}
	isBootstrap := origin != nil && log.IsEmpty() && !log.IsRestoring
	if isBootstrap {
		// An empty replica may have voted already.
		log.HardState.Term, log.HardState.Commit = max(log.HardState.Term, origin.Term), origin.Index
		state.Base, state.BaseMembership = EntryID{Term: origin.Term, Index: origin.Index}, NewMembership(origin.Voters, nil)
		state.BaseMembership.Index = origin.Index
	}
	if isBootstrap || log.IsRemoved {
		log.WriteState(RecordReset, state)
	}
	return log, nil
}

// Remove discards the entries but keeps the term and the vote, which stay
// binding if the same replica ID joins the group again.
func (l *Log) Remove() {
	state := State{Replica: l.Replica, VoteFloor: l.VoteFloor, IsRemoved: true}
	if last := l.estimateLastPosition(); state.VoteFloor.IsBehind(last) {
		state.VoteFloor = last
	}
	l.HardState.Commit, l.notifySynced = 0, nil
	l.WriteState(RecordReset, state)
}

// WriteEntries also stores the hard state. entries may be empty.
func (l *Log) WriteEntries(entries []raftpb.Entry) {
	written := Record{Kind: RecordEntries, Entries: entries}
	address, length := l.WriteRecord(&written)
	l.indexRecord(&written, address, length)
}

// WriteState replaces the State. kind is RecordState or RecordReset.
func (l *Log) WriteState(kind RecordKind, state State) {
	// Retention also rewrites the state of a group that has not started yet.
	staysClosed := l.IsClosed && kind == RecordState && !l.MayLackEntries
	written := Record{Kind: kind, state: state}
	address, length := l.WriteRecord(&written)
	if l.HasGapAtEnd {
		l.WriteTailStatus(tailGap)
	}
	if l.MayLackEntries {
		l.WriteTailStatus(TailDamaged) // The segment of the damaged batch may now be retired.
	}
	l.indexRecord(&written, address, length)
	l.writeTermStarts()
	if staysClosed {
		l.WriteTailStatus(TailClosed)
	}
}

// WriteTailStatus stores tail, and the hard state, in a record without entries.
func (l *Log) WriteTailStatus(tail TailStatus) {
	written := Record{Kind: RecordEntries, tail: tail}
	address, length := l.WriteRecord(&written)
	l.indexRecord(&written, address, length)
}

// WriteRecord appends written, with the group and the hard state, but does not index it.
func (l *Log) WriteRecord(written *Record) (address wal.Address, length int) {
	l.writePreviousTerm(written)
	if written.Kind == RecordEntries && len(written.Entries) > 0 {
		l.lastCopiedIndex = min(l.lastCopiedIndex, written.Entries[0].Index-1)
	}
	written.hardState = l.HardState
	return l.storeRecord(written)
}

func (l *Log) storeRecord(written *Record) (address wal.Address, length int) {
	written.group = l.Group
	buffer := recordBufferPool.Get().(*[]byte)
	defer recordBufferPool.Put(buffer)
	*buffer = appendRecord((*buffer)[:0], written)
	address, l.LastSequence = l.Store.Append(*buffer, l.notifySynced)
	return address, len(*buffer)
}

func (l *Log) indexRecord(indexed *Record, address wal.Address, length int) {
	l.HardState = indexed.hardState
	l.IsClosed = indexed.tail == TailClosed
	if indexed.tail != TailUnchanged && indexed.tail < tailStartIndex {
		l.MayLackEntries = indexed.tail == TailDamaged || indexed.tail == tailGap
		l.HasGapAtEnd = indexed.tail == tailGap || l.HasGapAtEnd && l.MayLackEntries
	}
	l.indexPreviousTerm(indexed)
	l.indexTermStarts(indexed)
	if indexed.Kind == RecordEntries {
		l.indexEntries(indexed.Entries, address, length)
	} else {
		l.State, l.StateSegment = indexed.state, address.Segment
		if indexed.Kind == RecordReset {
			l.damage, l.previousTerm, l.lastCopiedIndex = nil, 0, 0
		}
		if indexed.Kind == RecordReset || l.Base.Index >= l.GetLastIndex() || len(l.Slots) == 0 {
			l.FirstIndex, l.Slots, l.changes = l.Base.Index+1, nil, nil
		} else if l.Base.Index >= l.FirstIndex {
			l.Slots = slices.Clone(l.Slots[l.Base.Index+1-l.FirstIndex:])
			l.FirstIndex, l.previousTerm = l.Base.Index+1, 0
			l.changes = slices.DeleteFunc(l.changes, func(change Membership) bool { return change.Index < l.FirstIndex })
		}
	}
	l.PublishOldestSegment()
}

func (l *Log) indexEntries(entries []raftpb.Entry, address wal.Address, recordLength int) {
	if len(entries) == 0 {
		return
	}
	first := entries[0].Index
	if first < l.FirstIndex || first > l.FirstIndex+uint64(len(l.Slots)) {
		l.FirstIndex = first
	}
	l.Slots = l.Slots[:first-l.FirstIndex]
	l.changes = slices.DeleteFunc(l.changes, func(change Membership) bool { return change.Index >= first })
	l.Slots = AppendSlots(l.Slots, entries, address, recordLength)
	l.changes = appendChanges(l.changes, entries)
}

// appendChanges appends the result of each membership change in entries.
func appendChanges(changes []Membership, entries []raftpb.Entry) []Membership {
	for index := range entries {
		if entries[index].Type == raftpb.EntryConfChange {
			_, result, _ := DecodeConfChange(&entries[index]) // DecodeEntries has validated it.
			changes = append(changes, result)
		}
	}
	return changes
}

// AppendSlots locates entries, which end the record at address.
func AppendSlots(slots []EntrySlot, entries []raftpb.Entry, address wal.Address, recordLength int) []EntrySlot {
	offset := recordLength
	for index := range entries {
		offset -= entryHeaderBytes + len(entries[index].Data)
	}
	for index := range entries {
		entry := &entries[index]
		offset += entryHeaderBytes
		slots = append(slots, EntrySlot{entry.Term, wal.NewLocation(address, offset, entry.Data), entry.Type})
		offset += len(entry.Data)
	}
	return slots
}

// PublishOldestSegment updates the result of GetOldestSegment.
func (l *Log) PublishOldestSegment() {
	oldest := l.StateSegment
	if len(l.Slots) > 0 {
		oldest = min(oldest, l.Slots[0].Location.Segment)
	}
	if l.damage != nil || l.lastCopiedIndex > l.Base.Index {
		oldest = 0 // The next replay must find the gap again, or it would take the log for complete.
	}
	l.oldestSegment.Store(uint32(oldest))
}

// GetOldestSegment may be called from any goroutine.
func (l *Log) GetOldestSegment() wal.SegmentID { return wal.SegmentID(l.oldestSegment.Load()) }

// IsSynced reports whether the batch with the given sequence number is durable.
func (l *Log) IsSynced(sequence uint64) bool { return l.Store.GetPosition().Sequence >= sequence }

// IsEmpty reports whether the replica still waits for its first snapshot.
func (l *Log) IsEmpty() bool { return l.Base.Index == 0 }

// GetLastIndex returns Base.Index if the log holds no entry.
func (l *Log) GetLastIndex() uint64 { return l.FirstIndex + uint64(len(l.Slots)) - 1 }

// GetLastPosition returns Base if the log holds no entry.
func (l *Log) GetLastPosition() EntryID { return l.GetPosition(l.GetLastIndex()) }

// GetPosition requires Base.Index <= index <= GetLastIndex().
func (l *Log) GetPosition(index uint64) EntryID {
	if index == l.Base.Index {
		return l.Base
	}
	return EntryID{Term: l.GetSlot(index).term, Index: index}
}

// Contains reports whether position is the base or one of the log's entries.
func (l *Log) Contains(position EntryID) bool {
	return position.Index >= l.Base.Index && position.Index <= l.GetLastIndex() && l.GetPosition(position.Index) == position
}

// GetSlot requires FirstIndex <= index <= GetLastIndex().
func (l *Log) GetSlot(index uint64) *EntrySlot { return &l.Slots[index-l.FirstIndex] }

// GetSlots returns the longest non-empty prefix of [low, high) within maxBytes.
func (l *Log) GetSlots(low, high, maxBytes uint64) []EntrySlot {
	slots := l.Slots[low-l.FirstIndex : high-l.FirstIndex]
	var totalBytes uint64
	for index := range slots {
		totalBytes += EntryOverheadBytes + uint64(slots[index].Location.Length)
		if index > 0 && totalBytes > maxBytes {
			return slots[:index]
		}
	}
	return slots
}

// GetMembership returns the membership as of the entry at index.
func (l *Log) GetMembership(index uint64) Membership {
	for _, change := range slices.Backward(l.changes) {
		if change.Index <= index {
			return change
		}
	}
	return l.BaseMembership
}

// Origin is the start of a group whose state machines are durable at Index.
type Origin struct {
	Term, Index uint64
	Voters      []wire.ReplicaID
}

// FindLastIndexBefore returns the last index that is not stored in or after segment.
func (l *Log) FindLastIndexBefore(segment wal.SegmentID) uint64 {
	return l.Base.Index + uint64(sort.Search(len(l.Slots), func(index int) bool {
		return l.Slots[index].Location.Segment >= segment
	}))
}
