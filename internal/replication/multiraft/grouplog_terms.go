package multiraft

import (
	"cmp"
	"slices"
)

// A log keeps the first entries of its truncated terms, to recognize a diverged follower.
const maxTermStartCount = 16

// mergeTermStarts returns the lowest known entry of each of the latest terms.
func mergeTermStarts(known []entryID, added ...entryID) []entryID {
	starts := slices.Concat(known, added)
	slices.SortFunc(starts, func(a, b entryID) int { return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index)) })
	starts = slices.CompactFunc(starts, func(a, b entryID) bool { return a.Term == b.Term })
	return starts[max(len(starts)-maxTermStartCount, 0):]
}

// listTermStarts returns the term starts up to lastIndex, which must be committed.
func (l *groupLog) listTermStarts(lastIndex uint64) []entryID {
	var starts []entryID
	for offset := 0; offset < len(l.slots) && l.firstIndex+uint64(offset) <= lastIndex; offset++ {
		if term := l.slots[offset].term; len(starts) == 0 || term > starts[len(starts)-1].Term {
			starts = append(starts, entryID{Term: term, Index: l.firstIndex + uint64(offset)})
		}
	}
	return mergeTermStarts(l.truncatedTermStarts, starts...)
}

// indexTermStarts must run before indexed changes the log's state and entries.
func (l *groupLog) indexTermStarts(indexed *record) {
	switch {
	case indexed.kind == recordState:
		l.truncatedTermStarts = l.listTermStarts(indexed.state.base.Index)
	case indexed.kind == recordReset && (indexed.state.isRemoved || indexed.state.replica != l.replica):
		l.truncatedTermStarts = nil // The next replica may have another history.
	case indexed.tail >= tailStartTerm:
		l.replayedStartTerm = uint64(indexed.tail - tailStartTerm)
	case indexed.tail >= tailStartIndex && l.replayedStartTerm != 0:
		l.truncatedTermStarts = mergeTermStarts(l.truncatedTermStarts, entryID{Term: l.replayedStartTerm, Index: uint64(indexed.tail - tailStartIndex)})
	}
}

// writeTermStarts follows each state record, because the segments before that record may be retired.
func (l *groupLog) writeTermStarts() {
	for _, start := range l.truncatedTermStarts {
		l.writeRecord(&record{kind: recordEntries, tail: tailStartTerm | tailStatus(start.Term)})
		l.writeRecord(&record{kind: recordEntries, tail: tailStartIndex | tailStatus(start.Index)})
	}
}

// excludes reports whether the log proves that position is no entry of its history.
func (l *groupLog) excludes(position entryID) bool {
	if position.Index >= l.base.Index {
		return !l.contains(position)
	}
	return slices.ContainsFunc(l.truncatedTermStarts, func(start entryID) bool {
		return start.Index <= position.Index && start.Term > position.Term
	})
}
