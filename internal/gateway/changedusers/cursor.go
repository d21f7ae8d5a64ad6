package changedusers

import (
	"encoding/base64"
	"hash/crc32"
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

const (
	cursorFormatVersion = 1
	// joinedFormatVersion is that of a cursor whose segments were joined. Its passProgress precedes them.
	joinedFormatVersion = 2
	// maxSegmentCount keeps a cursor within 1 KiB.
	maxSegmentCount = 28
)

var errInvalidCursor = model.ErrInvalidArgument.WithMessage("The cursor is not one that the feed of changed users has returned.")

// segment says that the changes of users up to the feed mark have been reported.
type segment struct {
	users wire.Range
	mark  uint64
}

// cursor holds segments that ascend and together cover all users. It has one segment
// between two passes, and more during a pass or while partitions are unavailable.
type cursor []segment

// passProgress says which users a pass has left behind, whatever their marks. Joining segments lowers marks, so without
// it a pass would repeat those users for as long as many partitions are unavailable.
type passProgress struct {
	// mark is that of the pass, or zero if the segments suffice.
	mark uint64
	// passed starts at the first storage ID.
	passed wire.Range
}

// selectRemaining returns the part of users that the pass has not left behind.
func (p passProgress) selectRemaining(users wire.Range) (_ wire.Range, exists bool) {
	if p.mark == 0 {
		return users, true
	}
	if gaps := users.ListGaps([]wire.Range{p.passed}); len(gaps) > 0 {
		return gaps[0], true
	}
	return wire.Range{}, false
}

func (c cursor) getHighestMark() (highest uint64) {
	for _, current := range c {
		highest = max(highest, current.mark)
	}
	return highest
}

// replaceSegment returns the cursor in which the users of replacement have its mark.
func (c cursor) replaceSegment(replacement segment) cursor {
	next := cursor{replacement}
	for _, current := range c {
		for _, users := range current.users.ListGaps([]wire.Range{replacement.users}) {
			next = append(next, segment{users, current.mark})
		}
	}
	slices.SortFunc(next, func(a, b segment) int { return a.users.Start.Compare(b.users.Start) })
	return next.joinSegments(math.MaxInt)
}

// joinSegments joins adjacent segments with equal marks. While there are more than maxCount, it also joins those
// with the closest marks under the lower one, which only repeats users.
func (c cursor) joinSegments(maxCount int) cursor {
	for len(c) > 1 {
		closest, distance := 0, uint64(math.MaxUint64)
		for index := range len(c) - 1 {
			if gap := max(c[index].mark, c[index+1].mark) - min(c[index].mark, c[index+1].mark); gap < distance {
				closest, distance = index, gap
			}
		}
		if distance > 0 && len(c) <= maxCount {
			break
		}
		c[closest].users.End, c[closest].mark = c[closest+1].users.End, min(c[closest].mark, c[closest+1].mark)
		c = slices.Delete(c, closest+1, closest+2)
	}
	return c
}

// formatCursor adds a checksum, because a truncated or mistyped cursor could otherwise skip changes.
func formatCursor(c cursor, progress passProgress) string {
	encoded := []byte{cursorFormatVersion}
	if progress.mark != 0 && len(c) >= maxSegmentCount {
		encoded = append(wire.AppendUvarint([]byte{joinedFormatVersion}, progress.mark), progress.passed.End[:]...)
	}
	for _, current := range slices.Clone(c).joinSegments(maxSegmentCount) {
		if encoded = wire.AppendUvarint(encoded, current.mark); current.users.HasEnd() {
			encoded = append(encoded, current.users.End[:]...)
		}
	}
	return base64.RawURLEncoding.EncodeToString(wire.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// parseCursor is the inverse of formatCursor.
func parseCursor(text string) (parsed cursor, progress passProgress, _ error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(encoded) <= crc32.Size {
		return nil, progress, errInvalidCursor
	}
	body, checksum := encoded[:len(encoded)-crc32.Size], wire.NewDecoder(encoded[len(encoded)-crc32.Size:]).Uint32()
	decoder := wire.NewDecoder(body)
	version := decoder.Byte()
	if checksum != crc32.ChecksumIEEE(body) || version != cursorFormatVersion && version != joinedFormatVersion {
		return nil, progress, errInvalidCursor
	}
	if version == joinedFormatVersion {
		progress.mark = decoder.Uvarint()
		decoder.Fill(progress.passed.End[:])
	}
	for start := (wire.StorageID{}); len(parsed) < maxSegmentCount; {
		next := segment{users: wire.Range{Start: start}, mark: decoder.Uvarint()}
		if next.mark == 0 || decoder.Err() != nil {
			break
		}
		if decoder.Remaining() == 0 {
			return append(parsed, next), progress, nil
		}
		if decoder.Fill(next.users.End[:]); next.users.End.Compare(start) <= 0 {
			break
		}
		parsed, start = append(parsed, next), next.users.End
	}
	return nil, progress, errInvalidCursor
}
