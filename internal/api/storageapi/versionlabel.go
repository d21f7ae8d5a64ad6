package storageapi

import (
	"encoding/binary"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// VersionID names a version of an object. That of the null version is zero, and any other
// starts with the complement of the version's sequence.
type VersionID [16]byte

// IsNull reports whether id is that of the null version.
func (id VersionID) IsNull() bool { return id == VersionID{} }

// NewNoncurrentKey returns the key that the version id has while it is noncurrent.
func NewNoncurrentKey(objectID []byte, id VersionID) []byte {
	return slices.Concat(NewNoncurrentPrefix(objectID), id[:])
}

// ParseNoncurrentKey is the inverse of NewNoncurrentKey.
func ParseNoncurrentKey(key []byte) (id VersionID, isNoncurrent bool) {
	if len(key) != ObjectIDBytes+1+len(id) || key[ObjectIDBytes] != noncurrentKeyKind {
		return id, false
	}
	return VersionID(key[ObjectIDBytes+1:]), true
}

// VersionLabel is the unencrypted start of a version's Record.Meta, from wire.ClusterVersion4 on. With it a restore
// identifies the version, and moves it between the current and its noncurrent key, without the user's key.
type VersionLabel struct {
	ID VersionID
	// NullSequence orders a null version. It is zero for one that was last written while versioning was off.
	NullSequence uint64
	// TagChangeCount counts the requests that have replaced the version's tags.
	TagChangeCount uint64
	// SupersededAt, unless zero, is the Unix time in seconds at which a restore made the version noncurrent.
	SupersededAt int64
	// IsBoundToNoncurrentKey selects the record key to which the encryption is bound.
	IsBoundToNoncurrentKey bool
}

// The flags in the first byte of an encoded VersionLabel. No ciphertext starts with labelFlag.
const (
	labelNoncurrentFlag byte = 1 << iota
	labelFieldsFlag
	labelFlag byte = 0x80
)

// GetSequence returns a value that increases with each version of an object.
func (l VersionLabel) GetSequence() uint64 {
	if l.ID.IsNull() {
		return l.NullSequence
	}
	return ^binary.BigEndian.Uint64(l.ID[:])
}

// Append encodes the label.
func (l VersionLabel) Append(buffer []byte) []byte {
	if l == (VersionLabel{}) {
		return append(buffer, labelFlag)
	}
	flags := labelFlag | labelFieldsFlag
	if l.IsBoundToNoncurrentKey {
		flags |= labelNoncurrentFlag
	}
	buffer = wire.AppendUvarint(append(append(buffer, flags), l.ID[:]...), l.NullSequence)
	return wire.AppendUvarint(wire.AppendUvarint(buffer, l.TagChangeCount), uint64(l.SupersededAt))
}

// SplitVersionLabel splits the meta of the record at key. If that has no valid label, the result holds what key shows.
func SplitVersionLabel(key, meta []byte) (label VersionLabel, ciphertext []byte, hasLabel bool) {
	switch {
	case len(meta) == 0:
	case meta[0] == labelFlag:
		return label, meta[1:], true
	case meta[0]&^labelNoncurrentFlag == labelFlag|labelFieldsFlag:
		decoder := wire.NewDecoder(meta[1:])
		decoder.Fill(label.ID[:])
		label.NullSequence, label.TagChangeCount, label.SupersededAt = decoder.Uvarint(), decoder.Uvarint(), int64(decoder.Uvarint())
		if label.IsBoundToNoncurrentKey = meta[0]&labelNoncurrentFlag != 0; decoder.Err() == nil {
			return label, meta[1+decoder.Offset():], true
		}
	}
	id, isNoncurrent := ParseNoncurrentKey(key)
	return VersionLabel{ID: id, IsBoundToNoncurrentKey: isNoncurrent}, meta, false
}
