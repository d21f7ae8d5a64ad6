package storageapi

import (
	"cmp"
	"encoding/binary"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Stamp identifies one command among all logs that have ever held a user, and orders it. Restores of lost
// partitions, recoveries and merges preserve it, whereas a Revision is valid only in one log.
type Stamp struct {
	// Incarnation is a result of placement.GetIncarnationOrder.
	Incarnation uint64
	// Term is the Raft term of the command's entry. It is zero for an entry from before wire.ClusterVersion5.
	Term     uint64
	Revision Revision
}

// NewEntryStamp returns the highest stamp that a command in the entry at index can have.
func NewEntryStamp(incarnation, term, index uint64) Stamp {
	return Stamp{Incarnation: incarnation, Term: term, Revision: NewRevision(index, MaxBatchCommands-1)}
}

// IsZero reports whether s is the stamp of no command. It precedes all others.
func (s Stamp) IsZero() bool { return s == Stamp{} }

// Compare orders stamps by incarnation, term and revision.
func (s Stamp) Compare(other Stamp) int {
	return cmp.Or(s.compareTerms(other), cmp.Compare(s.Revision, other.Revision))
}

func (s Stamp) compareTerms(other Stamp) int {
	return cmp.Or(cmp.Compare(s.Incarnation, other.Incarnation), cmp.Compare(s.Term, other.Term))
}

// IsAfter reports whether s follows other.
func (s Stamp) IsAfter(other Stamp) bool { return s.Compare(other) > 0 }

// GetLaterStamp returns the higher of two stamps.
func GetLaterStamp(left, right Stamp) Stamp {
	if right.IsAfter(left) {
		return right
	}
	return left
}

// Append encodes the stamp. The encoding is part of the disk formats.
func (s Stamp) Append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(buffer, s.Incarnation), s.Term), s.Revision)
}

// DecodeStamp decodes the output of Stamp.Append.
func DecodeStamp(decoder *wire.Decoder) Stamp {
	return Stamp{Incarnation: decoder.Uvarint(), Term: decoder.Uvarint(), Revision: decoder.Uvarint()}
}

// Stamps names the commands from which a version, an upload's record, a config or a tombstone derives. They stay the
// same when a version moves between its two keys. An index entry stores the zero value if they follow from its revision.
type Stamps struct {
	// Write is the client's write or deletion.
	Write Stamp
	// Tags, unless zero, is the last change of the version's tags.
	Tags Stamp
	// Restore, unless zero, is the restore that has added the version again after its partition had removed it.
	Restore Stamp
	// IsDerived marks the tombstone or the delete marker of an expiry, and the tombstone of `damage delete`. No
	// client has requested those, so Write and Tags are those of the version that they have removed or hidden.
	IsDerived bool
	// HasVersionID marks a derived tombstone, at the key of the current version, of another version than the null one.
	HasVersionID bool
	// IsVacated marks a tombstone that deletes no version, such as that of a version that has moved. It has no stamps.
	IsVacated bool
}

// IsZero reports whether s is the zero value.
func (s *Stamps) IsZero() bool { return *s == Stamps{} }

// GetPresence returns the command since which the version exists.
func (s *Stamps) GetPresence() Stamp { return GetLaterStamp(s.Write, s.Restore) }

// MarkRestored records that the command at restore adds the version to a partition with coverage, a result of Coverage.SelectAddress.
// A version that the partition does not cover was lost and not deleted. It keeps its stamps, so that a returned replica's deletion applies.
func (s *Stamps) MarkRestored(restore Stamp, coverage Coverage) {
	if coverage.Covers(s.GetPresence()) {
		s.Restore = restore
	}
}

// GetLastChange returns the last command that has written or tagged the version.
func (s *Stamps) GetLastChange() Stamp { return GetLaterStamp(s.Write, s.Tags) }

// MaxStampsBytes bounds the output of Stamps.Append.
const MaxStampsBytes = 1 + 9*binary.MaxVarintLen64

// NewConfigStamp returns the mutation that gives stamps to the config that its commit sets.
func NewConfigStamp(stamps Stamps) Mutation {
	return Mutation{Operation: OperationStampConfig, Key: make([]byte, ObjectIDBytes), Attributes: WriteAttributes{Stamps: stamps}}
}

// The flags in the first byte of encoded Stamps.
const (
	stampsWriteFlag byte = 1 << iota
	stampsTagsFlag
	stampsRestoreFlag
	stampsDerivedFlag
	stampsVersionIDFlag
	stampsVacatedFlag
	// stampsFlagLimit exceeds every valid set of flags.
	stampsFlagLimit
)

// Append encodes the stamps. The encoding is part of the disk formats.
func (s *Stamps) Append(buffer []byte) []byte {
	flagsOffset := len(buffer)
	buffer = append(buffer, 0)
	for index, stamp := range [...]Stamp{s.Write, s.Tags, s.Restore} {
		if !stamp.IsZero() {
			buffer[flagsOffset] |= stampsWriteFlag << index
			buffer = stamp.Append(buffer)
		}
	}
	for index, isSet := range [...]bool{s.IsDerived, s.HasVersionID, s.IsVacated} {
		if isSet {
			buffer[flagsOffset] |= stampsDerivedFlag << index
		}
	}
	return buffer
}

// DecodeStamps decodes the output of Stamps.Append.
func DecodeStamps(decoder *wire.Decoder) Stamps {
	flags := decoder.Flags(stampsFlagLimit - 1)
	stamps := Stamps{IsDerived: flags&stampsDerivedFlag != 0, HasVersionID: flags&stampsVersionIDFlag != 0, IsVacated: flags&stampsVacatedFlag != 0}
	if flags&stampsWriteFlag != 0 {
		stamps.Write = DecodeStamp(decoder)
	}
	if flags&stampsTagsFlag != 0 {
		stamps.Tags = DecodeStamp(decoder)
	}
	if flags&stampsRestoreFlag != 0 {
		stamps.Restore = DecodeStamp(decoder)
	}
	return stamps
}
