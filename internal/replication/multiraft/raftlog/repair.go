package raftlog

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// A gap in the shared log may have appended or replaced entries of any group. It divides a group's log into
// fragments, of which only the last is known to be current. The repair extends that one toward the base, with the
// entries of any replica's fragment that provably precede it:
//
//   - The fragment also has the successor, or its entry has the successor's term (Raft's log matching).
//   - The entry has the term that writePreviousTerm has stored with the successor.
//   - Or that index is committed, and the entry is committed too or has the current term.

// replayDamage belongs to a log whose Slots may start after its base.
type replayDamage struct {
	// fragments holds the log as it was at each gap, without the entries from before the previous gap.
	fragments []*Log
	// lastIndex bounds the entries of an empty Log.Slots.
	lastIndex uint64
	// lastTerm is that of the last entry while Log.Slots is empty, or zero if no record has named it since the gap.
	lastTerm uint64
}

// EntryQuery asks for the entries that precede those of a damaged log.
type EntryQuery struct {
	// FirstIndex and LastIndex bound the answer, which must end at LastIndex.
	FirstIndex uint64 `json:"first_index"`
	LastIndex  uint64 `json:"last_index"`
	// SuccessorTerm is the term of the entry after LastIndex, or zero if there is none.
	SuccessorTerm uint64 `json:"successor_term"`
	// LastTerm is that of the entry at LastIndex, or zero if it is unknown.
	LastTerm uint64 `json:"last_term"`
	// CommitIndex and Term are those of the hard state.
	CommitIndex uint64 `json:"commit_index"`
	Term        uint64 `json:"term"`
}

// RestartPoint is a committed entry of a complete log, from which a damaged one can continue after a snapshot.
type RestartPoint struct {
	Committed  EntryID    `json:"committed"`
	Membership Membership `json:"membership"`
	Last       EntryID    `json:"last"`
}

// writePreviousTerm precedes a record whose own terms do not identify the entry before it, as around an election.
// Without it, a gap before that record would leave open whether the earlier entries were replaced.
func (l *Log) writePreviousTerm(next *Record) {
	index, term := l.GetLastIndex(), l.HardState.Term
	if len(next.Entries) > 0 {
		index, term = next.Entries[0].Index-1, next.Entries[0].Term
	}
	if !l.ToleratesGaps || next.Kind == RecordReset || next.Kind == recordCopies || next.tail == TailDamaged || next.tail == tailGap || next.tail >= tailStartIndex ||
		index < l.FirstIndex || index > l.GetLastIndex() || l.GetSlot(index).term == term {
		return
	}
	// A crash may keep this record without the next.
	hardState := l.HardState
	hardState.Commit = min(hardState.Commit, index)
	l.storeRecord(&Record{Kind: RecordEntries, hardState: hardState, tail: tailStartTerm | TailStatus(l.GetSlot(index).term)})
}

// indexPreviousTerm must run before indexTermStarts.
func (l *Log) indexPreviousTerm(indexed *Record) {
	switch {
	case l.damage == nil || indexed.tail >= tailStartIndex:
	case len(indexed.Entries) == 0:
		l.damage.lastTerm = cmp.Or(l.replayedStartTerm, l.damage.lastTerm)
	case len(l.Slots) == 0 || indexed.Entries[0].Index <= l.FirstIndex:
		l.previousTerm = l.replayedStartTerm
	}
}

// ObserveGap ends the current fragment of every group.
func (s Set) ObserveGap() {
	for _, log := range s {
		log.endFragment()
		log.FirstIndex, log.replayedStartTerm, log.damage.lastTerm = log.Base.Index+1, 0, 0
	}
}

func (l *Log) endFragment() {
	l.damage = cmp.Or(l.damage, &replayDamage{})
	if len(l.Slots) > 0 {
		l.damage.fragments = append(l.damage.fragments, &Log{HardState: l.HardState, FirstIndex: l.FirstIndex, Slots: l.Slots, changes: l.changes, previousTerm: l.previousTerm})
		l.damage.lastIndex = l.GetLastIndex()
	}
	l.Slots, l.changes, l.previousTerm = nil, nil, 0
}

// JoinFragments follows a replay with a gap. It repairs each log as far as its own fragments allow.
func (s Set) JoinFragments() {
	for _, log := range s {
		if log.IsRemoved {
			log.damage = nil
			continue
		}
		log.damage, log.MayLackEntries = cmp.Or(log.damage, &replayDamage{}), true
		log.HasGapAtEnd = log.HasGapAtEnd || len(log.Slots) == 0
		commitIndex := log.HardState.Commit
		// Only the leader of a later term replaces an entry.
		if last := log.getLastFragment(); len(log.Slots) == 0 && last != nil && last.GetLastIndex() > log.Base.Index &&
			(commitIndex <= last.HardState.Commit || last.GetLastPosition().Term == cmp.Or(log.damage.lastTerm, log.HardState.Term)) {
			log.prependFragment(last, last.GetLastIndex())
		}
		log.RaiseCommitIndex(commitIndex)
		log.PublishOldestSegment()
	}
}

func (l *Log) getLastFragment() *Log {
	if count := len(l.damage.fragments); count > 0 {
		return l.damage.fragments[count-1]
	}
	return nil
}

// IsDamaged reports whether the replay had a gap, and FinishRepair has not been called since.
func (l *Log) IsDamaged() bool { return l.damage != nil }

// LacksEntries reports whether a damaged log needs entries from a peer.
func (l *Log) LacksEntries() bool { return l.damage != nil && l.FirstIndex > l.Base.Index+1 }

// RaiseCommitIndex makes a damaged log reach index, which is committed.
func (l *Log) RaiseCommitIndex(index uint64) {
	if index > l.GetLastIndex() {
		l.endFragment()
		l.FirstIndex = index + 1
	}
	l.HardState.Commit = max(l.HardState.Commit, index)
	l.prependOwnEntries()
}

// TruncateAppliedGap moves the base past the missing entries if the state machine has them. One of them may be a
// membership change, so the last known membership must consist of assignedReplicas.
func (l *Log) TruncateAppliedGap(durableIndex uint64, assignedReplicas []wire.ReplicaID) {
	if !l.LacksEntries() || durableIndex < l.FirstIndex || len(l.changes) > 0 {
		return
	}
	state, termStarts := l.State, l.TruncatedTermStarts
	state.Base = l.GetPosition(l.FirstIndex)
	for _, fragment := range l.damage.fragments {
		commitIndex := min(fragment.HardState.Commit, state.Base.Index)
		termStarts = MergeTermStarts(termStarts, fragment.ListTermStarts(commitIndex)...)
		if membership := fragment.GetMembership(commitIndex); membership.Index > state.BaseMembership.Index {
			state.BaseMembership = membership
		}
	}
	if state.BaseMembership.HasSameMembers(NewMembership(assignedReplicas, nil)) {
		l.TruncatedTermStarts = termStarts
		l.WriteState(RecordState, state)
	}
}

// FinishRepair requires that the log does not lack entries.
func (l *Log) FinishRepair() {
	l.damage, l.previousTerm = nil, 0
	l.PublishOldestSegment()
}

// estimateLastPosition returns the last position, or an upper bound if that entry is missing.
func (l *Log) estimateLastPosition() EntryID {
	if l.LacksEntries() && len(l.Slots) == 0 {
		return EntryID{Term: l.HardState.Term, Index: max(l.GetLastIndex(), l.damage.lastIndex)}
	}
	return l.GetLastPosition()
}

// NewEntryQuery requires LacksEntries. The query ends at the next fragment, which may continue the answer.
func (l *Log) NewEntryQuery() EntryQuery {
	query := EntryQuery{FirstIndex: l.Base.Index + 1, LastIndex: l.FirstIndex - 1, LastTerm: l.previousTerm, CommitIndex: l.HardState.Commit, Term: l.HardState.Term}
	if len(l.Slots) > 0 {
		query.SuccessorTerm = l.Slots[0].term
	}
	for _, fragment := range l.damage.fragments {
		if fragment.FirstIndex <= query.LastIndex {
			query.FirstIndex = max(query.FirstIndex, min(fragment.GetLastIndex()+1, query.LastIndex))
		}
	}
	return query
}

// canAnswer reports whether Slots has the entry at query.LastIndex of the log that asks.
func (l *Log) canAnswer(query EntryQuery) bool {
	index := query.LastIndex
	if index < l.FirstIndex || index > l.GetLastIndex() {
		return false
	}
	if query.SuccessorTerm != 0 && index < l.GetLastIndex() && l.GetSlot(index+1).term == query.SuccessorTerm {
		return true
	}
	term := l.GetSlot(index).term
	if query.LastTerm != 0 || term == query.SuccessorTerm {
		return term == cmp.Or(query.LastTerm, term)
	}
	return index <= query.CommitIndex && (index <= l.HardState.Commit || term == query.Term) && term <= cmp.Or(query.SuccessorTerm, term)
}

// getTermBefore returns the term of the entry before the one at index in Slots, or zero if it is unknown.
func (l *Log) getTermBefore(index uint64) uint64 {
	if index == l.FirstIndex {
		return l.previousTerm
	}
	return l.GetSlot(index - 1).term
}

func (l *Log) findFragment(predicate func(*Log) bool) *Log {
	if l.damage != nil {
		if index := slices.IndexFunc(l.damage.fragments, predicate); index >= 0 {
			return l.damage.fragments[index]
		}
	}
	return nil
}

// FindCommittedFragment returns a fragment in which the entry at index is committed, or nil.
func (l *Log) FindCommittedFragment(index uint64) *Log {
	return l.findFragment(func(fragment *Log) bool { return fragment.canAnswer(EntryQuery{LastIndex: index, CommitIndex: index}) })
}

// FindEntries returns the last of the entries that query asks for, within maxBytes unless there is only one.
// previousTerm is that of the entry before them, or zero if it is unknown.
func (l *Log) FindEntries(query EntryQuery, maxBytes uint64) (slots []EntrySlot, previousTerm uint64) {
	source := l
	if !l.canAnswer(query) {
		if source = l.findFragment(func(fragment *Log) bool { return fragment.canAnswer(query) }); source == nil {
			return nil, 0
		}
	}
	var totalBytes uint64
	for index := query.LastIndex; index >= max(query.FirstIndex, source.FirstIndex, 1); index-- {
		slot := source.GetSlot(index)
		if totalBytes += EntryOverheadBytes + uint64(slot.Location.Length); len(slots) > 0 && totalBytes > maxBytes {
			break
		}
		slots, previousTerm = append(slots, *slot), source.getTermBefore(index)
	}
	slices.Reverse(slots)
	return slots, previousTerm
}

func (l *Log) prependOwnEntries() {
	for l.LacksEntries() {
		query := l.NewEntryQuery()
		fragment := l.findFragment(func(fragment *Log) bool { return fragment.canAnswer(query) })
		if fragment == nil {
			return
		}
		l.prependFragment(fragment, query.LastIndex)
	}
}

// prependFragment takes the entries of fragment that follow the base, up to lastIndex.
func (l *Log) prependFragment(fragment *Log, lastIndex uint64) {
	wasEmpty := len(l.Slots) == 0
	l.FirstIndex = max(fragment.FirstIndex, l.Base.Index+1)
	l.previousTerm = fragment.getTermBefore(l.FirstIndex)
	slots, changes := fragment.copyRange(l.FirstIndex, lastIndex)
	l.Slots, l.changes = append(slots, l.Slots...), append(changes, l.changes...)
	// The replica may have acknowledged the uncommitted entries of its last fragment.
	if last := l.getLastFragment(); wasEmpty && last != nil && last.FirstIndex <= lastIndex && lastIndex < last.GetLastIndex() &&
		last.GetSlot(lastIndex).term == l.GetSlot(lastIndex).term {
		slots, changes = last.copyRange(lastIndex+1, last.GetLastIndex())
		l.Slots, l.changes = append(l.Slots, slots...), append(l.changes, changes...)
	}
}

func (l *Log) copyRange(firstIndex, lastIndex uint64) ([]EntrySlot, []Membership) {
	isOutside := func(change Membership) bool { return change.Index < firstIndex || change.Index > lastIndex }
	return slices.Clone(l.Slots[firstIndex-l.FirstIndex : lastIndex+1-l.FirstIndex]), slices.DeleteFunc(slices.Clone(l.changes), isOutside)
}

// PrependEntries stores a peer's answer to the current result of NewEntryQuery. The entries are readable after a sync.
func (l *Log) PrependEntries(entries []raftpb.Entry, previousTerm uint64) {
	last := entries[len(entries)-1]
	l.raiseTerm(last.Term)
	address, length := l.WriteRecord(&Record{Kind: recordCopies, Entries: entries})
	l.lastCopiedIndex = max(l.lastCopiedIndex, last.Index)
	copies := &Log{FirstIndex: entries[0].Index, Slots: AppendSlots(nil, entries, address, length), changes: appendChanges(nil, entries), previousTerm: previousTerm}
	l.prependFragment(copies, last.Index)
	l.prependOwnEntries()
}

func (l *Log) raiseTerm(term uint64) {
	if term > l.HardState.Term {
		l.HardState.Term, l.HardState.Vote = term, 0
	}
}

// GetRestartPoint returns nil unless the replica can lead, and so send a snapshot.
func (l *Log) GetRestartPoint() *RestartPoint {
	if l.LacksEntries() || l.IsEmpty() || l.IsRestoring {
		return nil
	}
	index := max(l.HardState.Commit, l.Base.Index)
	return &RestartPoint{Committed: l.GetPosition(index), Membership: l.GetMembership(index), Last: l.GetLastPosition()}
}

// RestartFrom discards the entries of a damaged log and makes the replica wait for a snapshot. It reports false, and
// changes nothing, if the replica could not vote for the peer at point, which then might never lead.
func (l *Log) RestartFrom(point *RestartPoint) bool {
	state, last := l.State, l.estimateLastPosition()
	if state.VoteFloor.IsBehind(last) {
		state.VoteFloor = last
	}
	if point.Last.IsBehind(state.VoteFloor) {
		return false
	}
	state.Base, state.BaseMembership, state.IsRestoring = point.Committed, point.Membership, true
	l.raiseTerm(point.Committed.Term)
	l.HardState.Commit = point.Committed.Index
	l.WriteState(RecordReset, state)
	return true
}
