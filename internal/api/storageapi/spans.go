package storageapi

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// LostSpansKey stands for all of a user's RecoveryState.LostSpans in a DamageReport. No object has that ID.
// An internal commit whose first mutation deletes it removes those spans.
var LostSpansKey [ObjectIDBytes]byte

// ObjectAddress names an object of a user. A fence or config has the zero Object.
type ObjectAddress struct {
	User   wire.StorageID
	Object [ObjectIDBytes]byte
}

// Compare orders addresses by user and then by object.
func (p ObjectAddress) Compare(other ObjectAddress) int {
	return cmp.Or(p.User.Compare(other.User), bytes.Compare(p.Object[:], other.Object[:]))
}

// Append encodes the address. The encoding is part of the disk formats.
func (p ObjectAddress) Append(buffer []byte) []byte {
	return append(append(buffer, p.User[:]...), p.Object[:]...)
}

// DecodeObjectAddress decodes the output of ObjectAddress.Append.
func DecodeObjectAddress(decoder *wire.Decoder) (p ObjectAddress) {
	decoder.Fill(p.User[:])
	decoder.Fill(p.Object[:])
	return p
}

// MarshalText returns the user and the object in hexadecimal.
func (p ObjectAddress) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, p.Append(nil)), nil
}

// UnmarshalText decodes the output of MarshalText.
func (p *ObjectAddress) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	decoder := wire.NewDecoder(decoded)
	*p = DecodeObjectAddress(decoder)
	return cmp.Or(err, decoder.Finish())
}

// addOffset treats the address as one big-endian number, which wraps around.
func (p ObjectAddress) addOffset(offset int) ObjectAddress {
	digits := p.Append(nil)
	for index := range slices.Backward(digits) {
		sum := int(digits[index]) + offset
		digits[index], offset = byte(sum), sum>>8
	}
	return DecodeObjectAddress(wire.NewDecoder(digits))
}

// Span holds the addresses from First up to and including Last.
type Span struct {
	First ObjectAddress `json:"first"`
	Last  ObjectAddress `json:"last"`
}

// NewRangeSpan returns the span of the configs and objects of users.
func NewRangeSpan(users wire.Range) Span {
	return Span{First: ObjectAddress{User: users.Start}, Last: ObjectAddress{User: users.End}.addOffset(-1)}
}

// NewPrefixSpan returns the span of those objects of user that can have a key with keyPrefix.
func NewPrefixSpan(user wire.StorageID, keyPrefix []byte) Span {
	span := Span{First: ObjectAddress{User: user}}
	length := copy(span.First.Object[:], keyPrefix)
	span.Last = span.First
	for index := length; index < ObjectIDBytes; index++ {
		span.Last.Object[index] = math.MaxUint8
	}
	return span
}

// NewConfigSpan returns the span of the config of user.
func NewConfigSpan(user wire.StorageID) Span {
	return Span{First: ObjectAddress{User: user}, Last: ObjectAddress{User: user}}
}

// SpanSet holds disjoint spans in order. Its methods do not modify it.
type SpanSet []Span

// JoinSpans returns the union of spans.
func JoinSpans(spans ...Span) (joined SpanSet) {
	for _, span := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return a.First.Compare(b.First) }) {
		if last := len(joined) - 1; last < 0 || joined[last].Last.Compare(span.First) < 0 {
			joined = append(joined, span)
		} else if joined[last].Last.Compare(span.Last) < 0 {
			joined[last].Last = span.Last
		}
	}
	return joined
}

// JoinBounded returns at most maxCount spans that include those of s and other. Beyond that it joins neighbors, first those of one user.
func (s SpanSet) JoinBounded(other SpanSet, maxCount int) SpanSet {
	joined := JoinSpans(slices.Concat(s, other)...)
	for keepsUsers := true; len(joined) > maxCount; keepsUsers = false {
		coarser := joined[:1]
		for index, span := range joined[1:] {
			if last := &coarser[len(coarser)-1]; keepsUsers && last.Last.User == span.First.User || !keepsUsers && index%2 == 0 {
				last.Last = span.Last
			} else {
				coarser = append(coarser, span)
			}
		}
		joined = coarser
	}
	return joined
}

// NewRangeSpans returns the union of NewRangeSpan for each of ranges.
func NewRangeSpans(ranges ...wire.Range) SpanSet {
	spans := make([]Span, len(ranges))
	for index, users := range ranges {
		spans[index] = NewRangeSpan(users)
	}
	return JoinSpans(spans...)
}

func (s SpanSet) listOverlapping(span Span) SpanSet {
	start, _ := slices.BinarySearchFunc(s, span.First, func(member Span, first ObjectAddress) int { return member.Last.Compare(first) })
	end, startsAtLast := slices.BinarySearchFunc(s, span.Last, func(member Span, last ObjectAddress) int { return member.First.Compare(last) })
	if startsAtLast {
		end++
	}
	return s[start:end]
}

// Overlaps reports whether the set has an address of span.
func (s SpanSet) Overlaps(span Span) bool { return len(s.listOverlapping(span)) > 0 }

// Subtract returns the addresses of s that are not in other.
func (s SpanSet) Subtract(other SpanSet) (remaining SpanSet) {
	for _, span := range s {
		hasRemainder := true
		for _, removed := range other.listOverlapping(span) {
			if span.First.Compare(removed.First) < 0 {
				remaining = append(remaining, Span{First: span.First, Last: removed.First.addOffset(-1)})
			}
			span.First, hasRemainder = removed.Last.addOffset(1), removed.Last.Compare(span.Last) < 0
		}
		if hasRemainder {
			remaining = append(remaining, span)
		}
	}
	return remaining
}

// SelectUsers returns the addresses of s that belong to the users of ranges.
func (s SpanSet) SelectUsers(ranges ...wire.Range) (selected SpanSet) {
	for _, users := range NewRangeSpans(ranges...) {
		overlapping := s.listOverlapping(users)
		selected = append(selected, overlapping.Subtract(overlapping.Subtract(SpanSet{users}))...)
	}
	return selected
}

func (s SpanSet) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(s)))
	for _, span := range s {
		buffer = span.Last.Append(span.First.Append(buffer))
	}
	return buffer
}

func decodeSpanSet(decoder *wire.Decoder) (spans SpanSet) {
	for range decoder.Count(2 * (len(wire.StorageID{}) + ObjectIDBytes)) {
		spans = append(spans, Span{First: DecodeObjectAddress(decoder), Last: DecodeObjectAddress(decoder)})
	}
	return spans
}
