package engine

import (
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxFeedMarks bounds the marks of a partition. A removed mark stands for the one before it, so
// its reader gets some users again.
const maxFeedMarks = 128

// feedMarks holds the effects of storageapi.CommandAddFeedMark in one incarnation.
type feedMarks struct {
	incarnation uint64
	// marks ascend. Copies of a State share the slice, so it is never modified.
	marks []feedMark
}

type feedMark struct{ number, index uint64 }

// listFeedMarks omits the marks that a survivor has from an earlier incarnation, whose log may have lost entries.
func (s *State) listFeedMarks() []feedMark {
	if s.feedMarks.incarnation != s.Incarnation {
		return nil
	}
	return s.feedMarks.marks
}

// AddFeedMark applies storageapi.CommandAddFeedMark in the entry at index.
func (s *State) AddFeedMark(number, index uint64) {
	marks := s.listFeedMarks()
	if number <= s.getHighestFeedMark() {
		return
	}
	marks = append(slices.Clip(marks), feedMark{number, index})
	if len(marks) > maxFeedMarks {
		removed := selectRemovedMark(marks)
		marks = slices.Delete(marks, removed, removed+1)
	}
	s.feedMarks = feedMarks{s.Incarnation, marks}
}

// selectRemovedMark returns the index of the mark that leaves the smallest gap in proportion to its age, so the repeated
// users of a reader are a small part of its backlog. It keeps the first mark, so no cursor expires by age.
func selectRemovedMark(marks []feedMark) (selected int) {
	last, smallestRatio := len(marks)-1, math.Inf(1)
	for index := 1; index < last; index++ {
		gap, age := marks[index+1].number-marks[index-1].number, marks[last].number-marks[index].number
		if ratio := float64(gap) / float64(age); ratio < smallestRatio {
			selected, smallestRatio = index, ratio
		}
	}
	return selected
}

func (s *State) getHighestFeedMark() uint64 {
	if marks := s.listFeedMarks(); len(marks) > 0 {
		return marks[len(marks)-1].number
	}
	return 0
}

// findFeedMark returns the index of the entry that number stands for, unless number is outside the marks.
func (s *State) findFeedMark(number uint64) (index uint64, isKnown bool) {
	for _, mark := range slices.Backward(s.listFeedMarks()) {
		if mark.number <= number {
			return mark.index, number <= s.getHighestFeedMark()
		}
	}
	return 0, false
}

func (f *feedMarks) encode(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, f.incarnation), uint64(len(f.marks)))
	for _, mark := range f.marks {
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, mark.number), mark.index)
	}
	return buffer
}

func decodeFeedMarks(decoder *wire.Decoder) feedMarks {
	decoded := feedMarks{incarnation: decoder.Uvarint()}
	for range decoder.Count(2) {
		decoded.marks = append(decoded.marks, feedMark{decoder.Uvarint(), decoder.Uvarint()})
	}
	return decoded
}
