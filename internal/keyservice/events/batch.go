// Package events defines the stored form of the event log. It is deterministic and
// performs no I/O; package state stores one Batch for each command that has events.
// An event names a user only by subject.
package events

import (
	"fmt"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Reference is a caller's text about one user.
type Reference struct {
	// Hash is keyed and depends on the subject, so it links no two users.
	Hash []byte `json:"hash,omitempty"`
	// Ciphertext opens only with the user's key. It is empty if there was none.
	Ciphertext []byte `json:"ciphertext,omitempty"`
}

// AppendTo appends the encoding of r.
func (r Reference) AppendTo(buffer []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(buffer, r.Hash), r.Ciphertext)
}

// DecodeReference reads the output of Reference.AppendTo, which it aliases.
func DecodeReference(decoder *wire.Decoder) Reference {
	return Reference{Hash: decoder.Bytes(), Ciphertext: decoder.Bytes()}
}

// Entry is the part of a Batch that concerns one user.
type Entry struct {
	Subject wire.Subject
	// DueAtMillis is set for an erasure that did not start with its request.
	DueAtMillis int64
	Reference   Reference
}

// Batch is the events of one command. It is one event if it names no user.
type Batch struct {
	Type     string
	AtMillis int64
	Actor    keyapi.Actor
	Details  map[string]string
	Entries  []Entry
	// The removals in the receipt log from LogStart up to LogEnd stand for Entries.
	LogStart, LogEnd uint64
}

// CountOffsets returns the Cursor.Offset that follows the batch.
func (b *Batch) CountOffsets() uint64 { return max(uint64(len(b.Entries)), b.LogEnd-b.LogStart, 1) }

// AppendTo appends the stored form of b.
func (b *Batch) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendString(buffer, b.Type), uint64(b.AtMillis))
	buffer = wire.AppendString(wire.AppendString(buffer, b.Actor.AccessKeyID), b.Actor.Source)
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, b.LogStart), b.LogEnd)
	buffer = wire.AppendUvarint(buffer, uint64(len(b.Details)))
	for _, name := range slices.Sorted(maps.Keys(b.Details)) {
		buffer = wire.AppendString(wire.AppendString(buffer, name), b.Details[name])
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(b.Entries)))
	for index := range b.Entries {
		entry := &b.Entries[index]
		buffer = entry.Reference.AppendTo(wire.AppendUvarint(append(buffer, entry.Subject[:]...), uint64(entry.DueAtMillis)))
	}
	return buffer
}

// DecodeBatch reads the output of Batch.AppendTo, which it aliases.
func DecodeBatch(encoded []byte) (*Batch, error) {
	decoder := wire.NewDecoder(encoded)
	batch := &Batch{
		Type: decoder.Text(), AtMillis: int64(decoder.Uvarint()), Actor: keyapi.Actor{AccessKeyID: decoder.Text(), Source: decoder.Text()},
		LogStart: decoder.Uvarint(), LogEnd: decoder.Uvarint(), Details: map[string]string{},
	}
	for range decoder.Count(2) {
		name := decoder.Text()
		batch.Details[name] = decoder.Text()
	}
	batch.Entries = make([]Entry, decoder.Count(len(wire.Subject{})))
	for index := range batch.Entries {
		entry := &batch.Entries[index]
		decoder.Fill(entry.Subject[:])
		entry.DueAtMillis, entry.Reference = int64(decoder.Uvarint()), DecodeReference(decoder)
	}
	if decoder.Finish() != nil {
		return nil, fmt.Errorf("event record of %d bytes is malformed: %w", len(encoded), wire.ErrCorrupt)
	}
	return batch, nil
}
