package storageapi

import (
	"cmp"
	"encoding/base64"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Vector holds, in ascending order, the last applied stamp of each term of each incarnation. One log position would
// not do: a deposed leader can have a later position than a committed entry that it lacks.
type Vector []Stamp

// Covers reports whether the command at stamp has been applied.
func (v Vector) Covers(stamp Stamp) bool {
	index, hasTerm := slices.BinarySearchFunc(v, stamp, Stamp.compareTerms)
	return hasTerm && stamp.Revision <= v[index].Revision
}

// Append encodes the vector. The encoding is part of the disk formats.
func (v Vector) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(v)))
	for _, stamp := range v {
		buffer = stamp.Append(buffer)
	}
	return buffer
}

// DecodeVector decodes the output of Vector.Append.
func DecodeVector(decoder *wire.Decoder) (vector Vector) {
	const minStampBytes = 3
	for range decoder.Count(minStampBytes) {
		vector = append(vector, DecodeStamp(decoder))
	}
	return vector
}

// CoveragePart says that the configs and objects in Spans reflect every command that Vector covers.
type CoveragePart struct {
	Spans  SpanSet
	Vector Vector
	// IsInexact means that they came from a damaged or partial backup of such a state, or that it was discarded, so that any
	// of them may be absent or older. The part then covers nothing, and only says which commands a replica needs in order to replace them.
	IsInexact bool
	// PurgedIncarnation is the latest incarnation of which tombstones may be missing. Such a deletion may
	// have concerned a write of an earlier incarnation that no part covers.
	PurgedIncarnation uint64
	// Prefixes describes the entries of Vector whose term is zero.
	Prefixes []LegacyPrefix
}

// Coverage is the union of its parts. If it covers the write of a version that its state lacks, the version has been
// replaced or deleted, whether or not a tombstone remains. Its methods do not modify it.
type Coverage []CoveragePart

// SelectAddress returns the parts that concern address.
func (c Coverage) SelectAddress(address ObjectAddress) Coverage {
	isOutside := func(part CoveragePart) bool { return !part.Spans.Overlaps(Span{First: address, Last: address}) }
	if !slices.ContainsFunc(c, isOutside) {
		return c
	}
	return slices.DeleteFunc(slices.Clone(c), isOutside)
}

// Covers reports whether an exact part of c, a result of SelectAddress, covers stamp. The zero stamp is always covered.
func (c Coverage) Covers(stamp Stamp) bool {
	return stamp.IsZero() || slices.ContainsFunc(c, func(part CoveragePart) bool { return !part.IsInexact && part.Vector.Covers(stamp) })
}

// Includes reports whether the exact parts of c cover every command that other does, for the same addresses. The
// entries of unknown term count as covered only through a later entry of their log.
func (c Coverage) Includes(other Coverage) bool {
	for _, included := range other {
		remaining, vector := included.Spans, included.Vector
		if len(vector) > 1 && vector[0].Term == 0 && vector[0].Incarnation == vector[1].Incarnation {
			vector = vector[1:]
		}
		for _, part := range c {
			isUncovered := func(stamp Stamp) bool { return stamp.Term == 0 || !part.Vector.Covers(stamp) }
			if !part.IsInexact && !slices.ContainsFunc(vector, isUncovered) {
				remaining = remaining.Subtract(part.Spans)
			}
		}
		if len(remaining) > 0 {
			return false
		}
	}
	return true
}

// GetPurgedIncarnation returns the highest CoveragePart.PurgedIncarnation.
func (c Coverage) GetPurgedIncarnation() (incarnation uint64) {
	for _, part := range c {
		incarnation = max(incarnation, part.PurgedIncarnation)
	}
	return incarnation
}

// Subtract returns the coverage of the addresses that are not in excluded.
func (c Coverage) Subtract(excluded SpanSet) (remaining Coverage) {
	for _, part := range c {
		if part.Spans = part.Spans.Subtract(excluded); len(part.Spans) > 0 {
			remaining = append(remaining, part)
		}
	}
	return remaining
}

// SelectUsers returns the coverage of the users of ranges.
func (c Coverage) SelectUsers(ranges ...wire.Range) Coverage {
	return c.Subtract(NewRangeSpans(wire.Range{}).Subtract(NewRangeSpans(ranges...)))
}

// MarkInexact returns c with the addresses in inexact moved to parts that have IsInexact.
func (c Coverage) MarkInexact(inexact SpanSet) Coverage {
	marked := c.Subtract(NewRangeSpans(wire.Range{}).Subtract(inexact))
	for index := range marked {
		marked[index].IsInexact = true
	}
	return append(c.Subtract(inexact), marked...)
}

// Join returns the union of c and other, without the parts that add nothing to it.
func (c Coverage) Join(other Coverage) Coverage {
	joined := slices.Clone(c)
	for _, added := range other {
		if !slices.ContainsFunc(joined, func(part CoveragePart) bool { return part.includes(&added) }) {
			joined = append(slices.DeleteFunc(joined, func(part CoveragePart) bool { return added.includes(&part) }), added)
		}
	}
	return joined
}

func (p *CoveragePart) includes(other *CoveragePart) bool {
	if p.IsInexact && !other.IsInexact || p.PurgedIncarnation < other.PurgedIncarnation || len(other.Spans.Subtract(p.Spans)) > 0 {
		return false
	}
	return !slices.ContainsFunc(other.Vector, func(stamp Stamp) bool { return !p.Vector.Covers(stamp) })
}

// Append encodes the coverage. The encoding is part of the disk formats.
func (c Coverage) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(c)))
	for _, part := range c {
		buffer = wire.AppendBool(part.Vector.Append(part.Spans.appendTo(buffer)), part.IsInexact)
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, part.PurgedIncarnation), uint64(len(part.Prefixes)))
		for _, prefix := range part.Prefixes {
			buffer = wire.AppendBool(prefix.Last.Append(buffer), prefix.IsCommitted)
		}
	}
	return buffer
}

// DecodeCoverage decodes the output of Coverage.Append.
func DecodeCoverage(decoder *wire.Decoder) (coverage Coverage) {
	const minPartBytes, minPrefixBytes = 5, 4
	for range decoder.Count(minPartBytes) {
		part := CoveragePart{Spans: decodeSpanSet(decoder), Vector: DecodeVector(decoder), IsInexact: decoder.Bool(), PurgedIncarnation: decoder.Uvarint()}
		for range decoder.Count(minPrefixBytes) {
			part.Prefixes = append(part.Prefixes, LegacyPrefix{Last: DecodeStamp(decoder), IsCommitted: decoder.Bool()})
		}
		coverage = append(coverage, part)
	}
	return coverage
}

// MarshalText returns the output of Append in base64.
func (c Coverage) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, c.Append(nil)), nil
}

// UnmarshalText decodes the output of MarshalText.
func (c *Coverage) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	decoder := wire.NewDecoder(decoded)
	*c = DecodeCoverage(decoder)
	return cmp.Or(err, decoder.Finish())
}
