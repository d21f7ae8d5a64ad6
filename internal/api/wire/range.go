package wire

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

// Compare orders storage IDs as big-endian numbers.
func (id StorageID) Compare(other StorageID) int { return bytes.Compare(id[:], other[:]) }

// Range is the storage IDs from Start up to, but not including, End. A zero End
// means no upper bound, so the zero Range holds every ID.
type Range struct{ Start, End StorageID }

// GetInitialRange returns the range that partition has until its first split, in
// a cluster that was created with partitionCount partitions.
func GetInitialRange(partition PartitionID, partitionCount int) Range {
	getStart := func(index uint64) (start StorageID) {
		if index < uint64(partitionCount) {
			quotient, remainder := bits.Div64(index, 0, uint64(partitionCount))
			binary.BigEndian.PutUint64(start[:], quotient+min(remainder, 1))
		}
		return start
	}
	return Range{Start: getStart(uint64(partition)), End: getStart(uint64(partition) + 1)}
}

// HasEnd reports whether the range has an upper bound.
func (r Range) HasEnd() bool { return r.End != StorageID{} }

// Contains reports whether id is in the range.
func (r Range) Contains(id StorageID) bool { return r.Start.Compare(id) <= 0 && r.endsAfter(id) }

func (r Range) endsAfter(id StorageID) bool { return !r.HasEnd() || id.Compare(r.End) < 0 }

// Overlaps reports whether some ID is in both ranges.
func (r Range) Overlaps(other Range) bool {
	return r.endsAfter(other.Start) && other.endsAfter(r.Start)
}

// Covers reports whether every ID of other is in r.
func (r Range) Covers(other Range) bool {
	return r.Contains(other.Start) && (!r.HasEnd() || (other.HasEnd() && other.End.Compare(r.End) <= 0))
}

// Intersect returns the IDs that are in both ranges, which must overlap.
func (r Range) Intersect(other Range) Range {
	if other.Start.Compare(r.Start) > 0 {
		r.Start = other.Start
	}
	if other.HasEnd() && r.endsAfter(other.End) {
		r.End = other.End
	}
	return r
}

// ListGaps returns, in order, the parts of r that none of covered holds.
func (r Range) ListGaps(covered []Range) (gaps []Range) {
	for _, part := range slices.SortedFunc(slices.Values(covered), func(a, b Range) int { return a.Start.Compare(b.Start) }) {
		if !r.Overlaps(part) {
			continue
		}
		if r.Start.Compare(part.Start) < 0 {
			gaps = append(gaps, Range{Start: r.Start, End: part.Start})
		}
		if !part.HasEnd() || !r.endsAfter(part.End) {
			return gaps
		}
		r.Start = part.End
	}
	return append(gaps, r)
}

// Append appends both bounds.
func (r Range) Append(buffer []byte) []byte {
	return append(append(buffer, r.Start[:]...), r.End[:]...)
}

// Range decodes the output of Range.Append.
func (d *Decoder) Range() (r Range) {
	d.Fill(r.Start[:])
	d.Fill(r.End[:])
	return r
}

// String returns both bounds in hexadecimal without trailing zero bytes, such as
// "40-80". The lowest range starts at "00", and the highest has no end: "c0-".
func (r Range) String() string {
	start := hex.EncodeToString(r.Start[:max(1, len(bytes.TrimRight(r.Start[:], "\x00")))])
	return start + "-" + hex.EncodeToString(bytes.TrimRight(r.End[:], "\x00"))
}

// MarshalText returns String.
func (r Range) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText decodes the output of MarshalText.
func (r *Range) UnmarshalText(text []byte) error {
	startText, endText, isValid := strings.Cut(string(text), "-")
	decodeBound := func(boundText string) (bound StorageID) {
		decoded, err := hex.DecodeString(boundText)
		isValid = copy(bound[:], decoded) == len(decoded) && err == nil && isValid
		return bound
	}
	decoded := Range{Start: decodeBound(startText), End: decodeBound(endText)}
	if !isValid || !decoded.endsAfter(decoded.Start) {
		return fmt.Errorf("range %q is not two ascending hexadecimal bounds joined by a hyphen: %w", text, ErrInvalid)
	}
	*r = decoded
	return nil
}

// SubtractRanges returns the fewest sorted ranges that hold the IDs of ranges that are in none of removed.
func SubtractRanges(ranges, removed []Range) []Range {
	return Range{}.ListGaps(append(Range{}.ListGaps(ranges), removed...))
}

// JoinRanges returns the fewest sorted ranges that hold the IDs of ranges.
func JoinRanges(ranges ...Range) []Range { return Range{}.ListGaps(Range{}.ListGaps(ranges)) }
