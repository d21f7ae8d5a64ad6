package receipt

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// EntryKind is the event that a log entry records.
type EntryKind uint8

// The kinds of log entry.
const (
	// KindRequest records that an erasure request was accepted.
	KindRequest EntryKind = 1
	// KindRemoval records that the user was revoked and removed from the key tree.
	KindRemoval EntryKind = 2
	// KindMembership records a new member set.
	KindMembership EntryKind = 3
)

// EntryBytes is the length of every encoded entry.
const EntryBytes = 51

// Entry is a leaf of the receipt log. It contains no user ID.
type Entry struct {
	Kind EntryKind
	// Subject is the user's subject or, for KindMembership, MemberSet.Hash.
	Subject Hash
	// RequestedAtMillis is the Unix time at which the request was accepted.
	RequestedAtMillis int64
	// RemovalEpoch is the key epoch that removed the user, for KindRemoval.
	RemovalEpoch uint64
	// Existed reports whether the user had a key at the time of the request.
	Existed bool
}

// ComputeSubject returns SHA-256(salt || userID).
func ComputeSubject(salt Hash, userID string) Hash {
	var buffer [128]byte
	return sha256.Sum256(append(append(buffer[:0], salt[:]...), userID...))
}

// AppendTo appends the EntryBytes bytes that encode e.
func (e Entry) AppendTo(buffer []byte) []byte {
	buffer = append(append(buffer, FormatVersion, byte(e.Kind)), e.Subject[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(e.RequestedAtMillis))
	buffer = binary.BigEndian.AppendUint64(buffer, e.RemovalEpoch)
	if e.Existed {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// ParseEntry decodes the output of AppendTo.
func ParseEntry(data []byte) (Entry, error) {
	if len(data) != EntryBytes {
		return Entry{}, fmt.Errorf("%w: log entry has %d bytes, expected %d", ErrMalformed, len(data), EntryBytes)
	}
	entry := Entry{
		Kind:              EntryKind(data[1]),
		Subject:           Hash(data[2:]),
		RequestedAtMillis: int64(binary.BigEndian.Uint64(data[34:])),
		RemovalEpoch:      binary.BigEndian.Uint64(data[42:]),
		Existed:           data[50] == 1,
	}
	var buffer [EntryBytes]byte
	if entry.Kind < KindRequest || entry.Kind > KindMembership || !bytes.Equal(entry.AppendTo(buffer[:0]), data) {
		return Entry{}, fmt.Errorf("%w: log entry has version %d, kind %d and existed flag %d",
			ErrMalformed, data[0], data[1], data[50])
	}
	return entry, nil
}

// LeafHash returns the entry's RFC 6962 leaf hash.
func (e Entry) LeafHash() Hash {
	var buffer [1 + EntryBytes]byte
	return sha256.Sum256(e.AppendTo(buffer[:1]))
}
