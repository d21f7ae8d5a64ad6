package multiraft

import (
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// bootstrapPosition is the base of a new group. It stands for the empty state
// machine, so a replica that joins later always starts from a snapshot, which
// tells it the membership.
var bootstrapPosition = entryID{Term: 1, Index: 1}

// recordStore is the part of wal.Log that a replica uses.
type recordStore interface {
	Append(record []byte, notify func()) (wal.Address, uint64)
	GetPosition() wal.Position
	ReadAt(id wal.SegmentID, offset int64, buffer []byte) error
}

// entrySlot is an entry without its data.
type entrySlot struct {
	term      uint64
	location  wal.Location
	entryType raftpb.EntryType
}

// groupLog indexes one group's records in the shared log. It reflects a record
// as soon as that is appended, before it is synced. It belongs to the group's
// worker, or to the host while the group does not run.
type groupLog struct {
	groupState
	group     wire.GroupID
	store     recordStore
	hardState raftpb.HardState
	// firstIndex is the index of slots[0]. It is base.Index+1 except during a
	// replay, which starts in the middle of the group's history.
	firstIndex uint64
	slots      []entrySlot
	// changes holds the result of each membership change in slots.
	changes      []Membership
	stateSegment wal.SegmentID
	// mayLackEntries means that a damaged batch may have held entries that the replica
	// acknowledged, and that it has not caught up with a leader since.
	mayLackEntries bool
	// isClosed means that the last record is that of a clean stop, so none was lost in a crash.
	isClosed bool
	// truncatedTermStarts holds the first entries of the latest truncated terms, in order.
	truncatedTermStarts []entryID
	// replayedStartTerm is the value of the latest record with tailStartTerm.
	replayedStartTerm uint64
	// lastSequence is the batch that holds the group's newest record.
	lastSequence uint64
	// notifySynced, if not nil, is called after each sync of a record.
	notifySynced func()
	// oldestSegment is the first segment that a replay of the group needs.
	oldestSegment atomic.Uint32
}

// groupLogSet rebuilds the logs of all groups.
type groupLogSet map[wire.GroupID]*groupLog

func (s groupLogSet) replayRecord(address wal.Address, data []byte) error {
	decoded, err := decodeRecord(data)
	if err != nil {
		return fmt.Errorf("%w: %w", err, wire.ErrCorrupt)
	}
	if s[decoded.group] == nil {
		s[decoded.group] = &groupLog{group: decoded.group}
	}
	s[decoded.group].indexRecord(&decoded, address, len(data))
	return nil
}

// observeDamagedBatch marks every group, because the batch's records cannot be trusted to name theirs.
func (s groupLogSet) observeDamagedBatch() {
	for _, log := range s {
		log.mayLackEntries = true
	}
}

// finishReplay checks that each log is complete and connects it to store.
func (s groupLogSet) finishReplay(store recordStore) error {
	for _, log := range s {
		if log.stateSegment == 0 || log.firstIndex != log.base.Index+1 || log.hardState.Commit > log.getLastIndex() {
			return fmt.Errorf("group %d has entries %d to %d, base %d and commit index %d: %w",
				log.group, log.firstIndex, log.getLastIndex(), log.base.Index, log.hardState.Commit, wire.ErrCorrupt)
		}
		log.store = store
	}
	return nil
}

// prepareLog returns the log from which the configured replica starts.
func (s groupLogSet) prepareLog(config GroupConfig, store recordStore, notifySynced func()) (*groupLog, error) {
	log := s[config.ID]
	if log == nil || (log.isRemoved || config.Origin != nil) && log.replica != config.Replica {
		log = &groupLog{group: config.ID, store: store, groupState: groupState{replica: config.Replica, isRemoved: true}}
		s[config.ID] = log
	}
	if log.replica != config.Replica {
		return nil, fmt.Errorf("group %d is stored as replica %s, not %s: %w", config.ID, log.replica, config.Replica, wire.ErrConflict)
	}
	// What the host wrote for the stopped group promises nothing and notifies no one.
	log.notifySynced, log.lastSequence = notifySynced, 0
	state := log.groupState
	state.isRemoved = false
	origin := config.Origin
	if origin == nil && log.hardState.Term == 0 && slices.Contains(config.InitialVoters, config.Replica) {
		origin = &Origin{Term: bootstrapPosition.Term, Index: bootstrapPosition.Index, Voters: config.InitialVoters}
	}
	isBootstrap := origin != nil && log.isEmpty() && !log.isRestoring
	if isBootstrap {
		// An empty replica may have voted already.
		log.hardState.Term, log.hardState.Commit = max(log.hardState.Term, origin.Term), origin.Index
		state.base, state.baseMembership = entryID{Term: origin.Term, Index: origin.Index}, newMembership(origin.Voters, nil)
		state.baseMembership.Index = origin.Index
	}
	if isBootstrap || log.isRemoved {
		log.writeState(recordReset, state)
	}
	return log, nil
}

// remove discards the entries but keeps the term and the vote, which stay
// binding if the same replica ID joins the group again.
func (l *groupLog) remove() {
	state := groupState{replica: l.replica, voteFloor: l.voteFloor, isRemoved: true}
	if last := l.getLastPosition(); state.voteFloor.isBehind(last) {
		state.voteFloor = last
	}
	l.hardState.Commit, l.notifySynced = 0, nil
	l.writeState(recordReset, state)
}

// writeEntries also stores the hard state. entries may be empty.
func (l *groupLog) writeEntries(entries []raftpb.Entry) {
	written := record{kind: recordEntries, entries: entries}
	address, length := l.writeRecord(&written)
	l.indexRecord(&written, address, length)
}

func (l *groupLog) writeState(kind recordKind, state groupState) {
	// Retention also rewrites the state of a group that has not started yet.
	staysClosed := l.isClosed && kind == recordState && !l.mayLackEntries
	written := record{kind: kind, state: state}
	address, length := l.writeRecord(&written)
	if l.mayLackEntries {
		l.writeTailStatus(tailDamaged) // The segment of the damaged batch may now be retired.
	}
	l.indexRecord(&written, address, length)
	l.writeTermStarts()
	if staysClosed {
		l.writeTailStatus(tailClosed)
	}
}

func (l *groupLog) writeTailStatus(tail tailStatus) {
	written := record{kind: recordEntries, tail: tail}
	address, length := l.writeRecord(&written)
	l.indexRecord(&written, address, length)
}

func (l *groupLog) writeRecord(written *record) (address wal.Address, length int) {
	written.group, written.hardState = l.group, l.hardState
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	*buffer = appendRecord((*buffer)[:0], written)
	address, l.lastSequence = l.store.Append(*buffer, l.notifySynced)
	return address, len(*buffer)
}

func (l *groupLog) indexRecord(indexed *record, address wal.Address, length int) {
	l.hardState = indexed.hardState
	l.isClosed = indexed.tail == tailClosed
	if indexed.tail != tailUnchanged && indexed.tail < tailStartIndex {
		l.mayLackEntries = indexed.tail == tailDamaged
	}
	l.indexTermStarts(indexed)
	if indexed.kind == recordEntries {
		l.indexEntries(indexed.entries, address, length)
	} else {
		l.groupState, l.stateSegment = indexed.state, address.Segment
		if indexed.kind == recordReset || l.base.Index >= l.getLastIndex() || len(l.slots) == 0 {
			l.firstIndex, l.slots, l.changes = l.base.Index+1, nil, nil
		} else if l.base.Index >= l.firstIndex {
			l.slots = slices.Clone(l.slots[l.base.Index+1-l.firstIndex:])
			l.firstIndex = l.base.Index + 1
			l.changes = slices.DeleteFunc(l.changes, func(change Membership) bool { return change.Index < l.firstIndex })
		}
	}
	l.publishOldestSegment()
}

func (l *groupLog) indexEntries(entries []raftpb.Entry, address wal.Address, recordLength int) {
	if len(entries) == 0 {
		return
	}
	first := entries[0].Index
	if first < l.firstIndex || first > l.firstIndex+uint64(len(l.slots)) {
		l.firstIndex = first
	}
	l.slots = l.slots[:first-l.firstIndex]
	l.changes = slices.DeleteFunc(l.changes, func(change Membership) bool { return change.Index >= first })
	l.slots = appendSlots(l.slots, entries, address, recordLength)
	for index := range entries {
		if entries[index].Type == raftpb.EntryConfChange {
			_, result, _ := decodeConfChange(&entries[index]) // decodeEntries has validated it.
			l.changes = append(l.changes, result)
		}
	}
}

// appendSlots locates entries, which end the record at address.
func appendSlots(slots []entrySlot, entries []raftpb.Entry, address wal.Address, recordLength int) []entrySlot {
	offset := recordLength
	for index := range entries {
		offset -= entryHeaderBytes + len(entries[index].Data)
	}
	for index := range entries {
		entry := &entries[index]
		offset += entryHeaderBytes
		slots = append(slots, entrySlot{entry.Term, wal.NewLocation(address, offset, entry.Data), entry.Type})
		offset += len(entry.Data)
	}
	return slots
}

func (l *groupLog) publishOldestSegment() {
	oldest := l.stateSegment
	if len(l.slots) > 0 {
		oldest = min(oldest, l.slots[0].location.Segment)
	}
	l.oldestSegment.Store(uint32(oldest))
}

// getOldestSegment may be called from any goroutine.
func (l *groupLog) getOldestSegment() wal.SegmentID { return wal.SegmentID(l.oldestSegment.Load()) }

func (l *groupLog) isSynced(sequence uint64) bool { return l.store.GetPosition().Sequence >= sequence }

// isEmpty reports whether the replica still waits for its first snapshot.
func (l *groupLog) isEmpty() bool { return l.base.Index == 0 }

func (l *groupLog) getLastIndex() uint64 { return l.firstIndex + uint64(len(l.slots)) - 1 }

func (l *groupLog) getLastPosition() entryID { return l.getPosition(l.getLastIndex()) }

// getPosition requires base.Index <= index <= getLastIndex().
func (l *groupLog) getPosition(index uint64) entryID {
	if index == l.base.Index {
		return l.base
	}
	return entryID{Term: l.getSlot(index).term, Index: index}
}

func (l *groupLog) contains(position entryID) bool {
	return position.Index >= l.base.Index && position.Index <= l.getLastIndex() && l.getPosition(position.Index) == position
}

func (l *groupLog) getSlot(index uint64) *entrySlot { return &l.slots[index-l.firstIndex] }

// getSlots returns the longest non-empty prefix of [low, high) within maxBytes.
func (l *groupLog) getSlots(low, high, maxBytes uint64) []entrySlot {
	slots := l.slots[low-l.firstIndex : high-l.firstIndex]
	var totalBytes uint64
	for index := range slots {
		totalBytes += entryOverheadBytes + uint64(slots[index].location.Length)
		if index > 0 && totalBytes > maxBytes {
			return slots[:index]
		}
	}
	return slots
}

func (l *groupLog) getMembership(index uint64) Membership {
	for _, change := range slices.Backward(l.changes) {
		if change.Index <= index {
			return change
		}
	}
	return l.baseMembership
}
