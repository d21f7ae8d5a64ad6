package raftlog

import (
	"cmp"
	"slices"
)

// A log keeps the first entries of its truncated terms, to recognize a diverged follower: those of the latest
// maxTermStartCount terms, and of as many earlier ones that follow a skip. Only such a term can lack committed entries.
const maxTermStartCount = 16

// SkippedTermCount exceeds the number of elections that an undetected rollback can undo. A restarted replica
// skips at least that many terms before it votes without a voter that may have a longer log.
const SkippedTermCount = 256

// MergeTermStarts returns the lowest known entry of each term that a log keeps.
func MergeTermStarts(known []EntryID, added ...EntryID) []EntryID {
	starts := slices.Concat(known, added)
	slices.SortFunc(starts, func(a, b EntryID) int { return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index)) })
	starts = slices.CompactFunc(starts, func(a, b EntryID) bool { return a.Term == b.Term })
	earlierCount := max(len(starts)-maxTermStartCount, 0)
	var skips []EntryID
	for index, start := range starts[:earlierCount] {
		if index == 0 && start.Term >= SkippedTermCount || index > 0 && start.Term >= starts[index-1].Term+SkippedTermCount {
			skips = append(skips, start)
		}
	}
	return append(skips[max(len(skips)-maxTermStartCount, 0):], starts[earlierCount:]...)
}

// MayHaveForgottenSkipAfter reports whether Excludes cannot judge position, because so many skips have followed it.
func (l *Log) MayHaveForgottenSkipAfter(position EntryID) bool {
	return len(l.TruncatedTermStarts) == 2*maxTermStartCount && position.Term < l.TruncatedTermStarts[0].Term
}

// ListTermStarts returns the term starts up to lastIndex, which must be committed.
func (l *Log) ListTermStarts(lastIndex uint64) []EntryID {
	var starts []EntryID
	for offset := 0; offset < len(l.Slots) && l.FirstIndex+uint64(offset) <= lastIndex; offset++ {
		if term := l.Slots[offset].term; len(starts) == 0 || term > starts[len(starts)-1].Term {
			starts = append(starts, EntryID{Term: term, Index: l.FirstIndex + uint64(offset)})
		}
	}
	return MergeTermStarts(l.TruncatedTermStarts, starts...)
}

// indexTermStarts must run before indexed changes the log's state and entries.
func (l *Log) indexTermStarts(indexed *Record) {
	startTerm := l.replayedStartTerm
	l.replayedStartTerm = 0
	switch {
	case indexed.Kind == RecordState:
		l.TruncatedTermStarts = l.ListTermStarts(indexed.state.Base.Index)
	case indexed.Kind == RecordReset && (indexed.state.IsRemoved || indexed.state.Replica != l.Replica):
		l.TruncatedTermStarts = nil // The next replica may have another history.
	case indexed.tail >= tailStartTerm:
		l.replayedStartTerm = uint64(indexed.tail - tailStartTerm)
	case indexed.tail >= tailStartIndex && startTerm != 0:
		l.TruncatedTermStarts = MergeTermStarts(l.TruncatedTermStarts, EntryID{Term: startTerm, Index: uint64(indexed.tail - tailStartIndex)})
	}
}

// writeTermStarts follows each state record, because the segments before that record may be retired.
func (l *Log) writeTermStarts() {
	for _, start := range l.TruncatedTermStarts {
		l.WriteRecord(&Record{Kind: RecordEntries, tail: tailStartTerm | TailStatus(start.Term)})
		l.WriteRecord(&Record{Kind: RecordEntries, tail: tailStartIndex | TailStatus(start.Index)})
	}
}

// Excludes reports whether the log proves that position is no entry of its history.
func (l *Log) Excludes(position EntryID) bool {
	if position.Index >= l.Base.Index {
		return !l.Contains(position)
	}
	return slices.ContainsFunc(l.TruncatedTermStarts, func(start EntryID) bool {
		return start.Index <= position.Index && start.Term > position.Term
	})
}
