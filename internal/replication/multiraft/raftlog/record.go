package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// EntryID identifies an entry.
type EntryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// IsBehind is Raft's order of how up to date two logs are.
func (p EntryID) IsBehind(other EntryID) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// State is what a replica stores besides its hard state and entries.
type State struct {
	Replica wire.ReplicaID
	// Base is the entry that precedes the first one in the log.
	Base           EntryID
	BaseMembership Membership
	// VoteFloor is the last entry that the replica had when it was removed. If
	// it joins again, it must not vote as though it never had that entry.
	VoteFloor EntryID
	// IsRestoring means that the state machine is invalid until a snapshot has
	// been installed.
	IsRestoring bool
	IsRemoved   bool
}

// RecordKind selects the layout of a record. A new layout takes a new number.
type RecordKind uint8

const (
	// RecordEntries replaces the entries from the index of its first one onward.
	RecordEntries RecordKind = iota + 1
	// RecordState replaces the State and keeps the entries after its base.
	RecordState
	// RecordReset replaces the State and discards all entries.
	RecordReset
	// recordCopies stores a peer's entries in place of unreadable ones. A replay ignores it.
	recordCopies
)

// TailStatus replaces the first index in a record without entries, where releases before 0.5.0 ignore it. It stores
// Log.MayLackEntries and Log.IsClosed.
type TailStatus uint64

// These are the values of TailStatus.
const (
	TailUnchanged TailStatus = iota
	TailComplete
	TailDamaged
	TailClosed
	// tailGap stores Log.HasGapAtEnd. TailDamaged follows it, for releases before 0.7.0.
	tailGap
	// These flags mark the two consecutive records that hold an element of Log.TruncatedTermStarts.
	// The first also occurs alone; see writePreviousTerm.
	tailStartTerm  TailStatus = 1 << 63
	tailStartIndex TailStatus = 1 << 62
)

// Record is one change to one group's log.
type Record struct {
	Kind      RecordKind
	group     wire.GroupID
	hardState raftpb.HardState
	Entries   []raftpb.Entry
	tail      TailStatus
	state     State
}

func appendRecord(buffer []byte, r *Record) []byte {
	buffer = append(buffer, byte(r.Kind))
	for _, field := range [...]uint64{uint64(r.group), r.hardState.Term, r.hardState.Vote, r.hardState.Commit} {
		buffer = wire.AppendUvarint(buffer, field)
	}
	if r.Kind == RecordEntries || r.Kind == recordCopies {
		firstIndex := uint64(r.tail)
		if len(r.Entries) > 0 {
			firstIndex = r.Entries[0].Index
		}
		return AppendEntries(wire.AppendUvarint(buffer, firstIndex), r.Entries)
	}
	state := &r.state
	for _, field := range [...]uint64{uint64(state.Replica), state.Base.Term, state.Base.Index, state.VoteFloor.Term, state.VoteFloor.Index} {
		buffer = wire.AppendUvarint(buffer, field)
	}
	buffer = AppendMembership(buffer, state.BaseMembership)
	return wire.AppendBool(wire.AppendBool(buffer, state.IsRestoring), state.IsRemoved)
}

// decodeRecord returns a record whose entries alias data. On failure it still
// returns what it could decode.
func decodeRecord(data []byte) (r Record, err error) {
	decoder := wire.NewDecoder(data)
	r.Kind, r.group = RecordKind(decoder.Byte()), wire.GroupID(decoder.Uvarint())
	r.hardState = raftpb.HardState{Term: decoder.Uvarint(), Vote: decoder.Uvarint(), Commit: decoder.Uvarint()}
	switch r.Kind {
	case RecordEntries, recordCopies:
		firstIndex := decoder.Uvarint()
		if r.Entries, err = DecodeEntries(decoder, firstIndex); err != nil {
			return r, err
		}
		if len(r.Entries) == 0 {
			r.tail = TailStatus(firstIndex)
		}
	case RecordState, RecordReset:
		r.state = State{
			Replica:        wire.ReplicaID(decoder.Uvarint()),
			Base:           EntryID{Term: decoder.Uvarint(), Index: decoder.Uvarint()},
			VoteFloor:      EntryID{Term: decoder.Uvarint(), Index: decoder.Uvarint()},
			BaseMembership: decodeMembership(decoder),
			IsRestoring:    decoder.Bool(),
			IsRemoved:      decoder.Bool(),
		}
	default:
		return r, fmt.Errorf("record kind %d is unknown: %w", r.Kind, wire.ErrInvalid)
	}
	return r, decoder.Finish()
}
