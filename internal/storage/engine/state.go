package engine

import (
	"bytes"
	"fmt"
	"math"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// indexFormatVersion covers the values of a partition's index. A state that
	// needs nothing of it is encoded as initialFormatVersion, so that releases up to
	// 0.2.0 can restore its snapshots.
	indexFormatVersion   = 2
	initialFormatVersion = 1
	// incarnationFormatVersion adds Incarnation and Fill, unless the former is zero.
	incarnationFormatVersion = 3
	// MaxSessions bounds the client sessions that a partition remembers.
	MaxSessions = 2048
)

// BatchOutcome is the outcome of the latest batch of a client session.
type BatchOutcome struct {
	Sequence   uint64
	EntryIndex uint64
	// Statuses omits trailing successes.
	Statuses []byte
	// TimeMillis is the time in the reply to the batch, or zero if its header had no time.
	TimeMillis int64
}

// State is the part of a replica that is neither a user nor a record. Except for
// TombstoneHorizon and Origin it is the same on every replica at AppliedIndex.
type State struct {
	placement.Descriptor
	// Incarnation is the placement.GetIncarnationOrder of the replica's group.
	Incarnation uint64
	Fill        storageapi.RecoveryState
	// Splits lists the entries that split this partition, oldest first.
	Splits []EntryID
	// Ancestry lists the splits that created this partition. Copies of a State share the slice, so it is never modified.
	Ancestry storageapi.Ancestry
	// Origin is nil unless the replica was derived from another one on this node,
	// and has applied no entry since.
	Origin       *Origin
	AppliedIndex uint64
	// TombstoneHorizon is the index up to which tombstones may have been purged.
	TombstoneHorizon uint64
	// RecordsDeletions is set by storageapi.CommandRecordDeletions.
	RecordsDeletions bool
	// TimeMillis is the time of the last dated batch, in Unix milliseconds. See AdvanceTime.
	TimeMillis  int64
	futureDates futureDates
	// skippedDates is a range in which no batch was dated, as after a forward step of the clocks.
	skippedDates storageapi.DateRange
	// DefaultsGeneration is the highest argument of storageapi.CommandSetDefaultsGeneration.
	DefaultsGeneration int64
	Stamps             StampHistory
	feedMarks          feedMarks
	// EvictionIndex is the highest EntryIndex of a forgotten session.
	EvictionIndex  uint64
	Sessions       map[uint64]BatchOutcome
	Pins           map[uint64]Pin
	ChunkFilePhase ChunkFilePhase
	// Uploads maps the handle of each open upload to chunk files to its user.
	Uploads map[uint64]wire.StorageID
}

func newState(descriptor placement.Descriptor) State {
	return State{Descriptor: descriptor, Sessions: make(map[uint64]BatchOutcome), Pins: make(map[uint64]Pin), Uploads: make(map[uint64]wire.StorageID)}
}

// RecordSession stores a session, evicting the least recently used one if there
// are too many.
func (s *State) RecordSession(id uint64, session BatchOutcome) {
	s.Sessions[id] = session
	if len(s.Sessions) <= MaxSessions {
		return
	}
	var oldestID uint64
	s.EvictionIndex = math.MaxUint64
	for id, session := range s.Sessions {
		if session.EntryIndex < s.EvictionIndex {
			oldestID, s.EvictionIndex = id, session.EntryIndex
		}
	}
	delete(s.Sessions, oldestID)
}

func (s *State) encode(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, storageapi.NewRevision(s.AppliedIndex, 0))
	switch {
	case s.Incarnation != 0:
		buffer = s.encodeBlobState(s.encodeHistory(append(buffer, incarnationFormatVersion)))
		buffer = s.Fill.Append(wire.AppendUvarint(buffer, s.Incarnation))
	case s.Generation == 0 && s.Origin == nil && s.ChunkFilePhase == ChunkFilesOpen && len(s.Pins) == 0:
		buffer = append(buffer, initialFormatVersion)
	default:
		buffer = s.encodeBlobState(s.encodeHistory(append(buffer, indexFormatVersion)))
	}
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, s.TombstoneHorizon), s.EvictionIndex)
	buffer = wire.AppendUvarint(buffer, uint64(len(s.Sessions)))
	for id, session := range s.Sessions {
		buffer = wire.AppendUvarint(wire.AppendUint64(buffer, id), session.Sequence)
		buffer = wire.AppendBytes(wire.AppendUvarint(buffer, session.EntryIndex), session.Statuses)
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(s.Uploads)))
	for handle, user := range s.Uploads {
		buffer = append(wire.AppendUvarint(buffer, handle), user[:]...)
	}
	return s.encodeExtensions(buffer)
}

// decodeState returns the empty state for an empty value. A state without a
// descriptor gets initial.
func decodeState(value []byte, initial placement.Descriptor) (State, error) {
	state := newState(initial)
	if len(value) == 0 {
		return state, nil
	}
	decoder := wire.NewDecoder(value)
	state.AppliedIndex = storageapi.GetEntryIndex(decoder.Uvarint())
	if version := decoder.Byte(); version == indexFormatVersion || version == incarnationFormatVersion {
		state.decodeHistory(decoder)
		state.decodeBlobState(decoder)
		if version == incarnationFormatVersion {
			state.Incarnation, state.Fill = decoder.Uvarint(), storageapi.DecodeRecoveryState(decoder)
		}
	} else if version != initialFormatVersion {
		return State{}, fmt.Errorf("index format version is %d, expected at most %d: %w", version, incarnationFormatVersion, errUnsupportedVersion)
	}
	state.TombstoneHorizon, state.EvictionIndex = decoder.Uvarint(), decoder.Uvarint()
	for range decoder.Count(1) {
		id := decoder.Uint64()
		state.Sessions[id] = BatchOutcome{Sequence: decoder.Uvarint(), EntryIndex: decoder.Uvarint(), Statuses: bytes.Clone(decoder.Bytes())}
	}
	for range decoder.Count(1) {
		var user wire.StorageID
		handle := decoder.Uvarint()
		decoder.Fill(user[:])
		state.Uploads[handle] = user
	}
	if err := state.decodeExtensions(decoder); err != nil {
		return State{}, err
	}
	return state, finishDecoding(decoder, "replica state")
}

func (s *State) encodeBlobState(buffer []byte) []byte {
	buffer = wire.AppendUvarint(append(buffer, byte(s.ChunkFilePhase)), uint64(len(s.Pins)))
	for id, pin := range s.Pins {
		buffer = wire.AppendUvarint(wire.AppendUvarint(wire.AppendUint64(buffer, id), pin.Revision), pin.RenewalRevision)
	}
	return buffer
}

func (s *State) decodeBlobState(decoder *wire.Decoder) {
	s.ChunkFilePhase = ChunkFilePhase(decoder.Byte())
	for range decoder.Count(1) {
		id := decoder.Uint64()
		s.Pins[id] = Pin{Revision: decoder.Uvarint(), RenewalRevision: decoder.Uvarint()}
	}
}
