package multiraft

import (
	"fmt"
	"os"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// entryID identifies an entry.
type entryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// isBehind is Raft's order of how up to date two logs are.
func (p entryID) isBehind(other entryID) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// groupState is what a replica stores besides its hard state and entries.
type groupState struct {
	replica wire.ReplicaID
	// base is the entry that precedes the first one in the log.
	base           entryID
	baseMembership Membership
	// voteFloor is the last entry that the replica had when it was removed. If
	// it joins again, it must not vote as though it never had that entry.
	voteFloor entryID
	// isRestoring means that the state machine is invalid until a snapshot has
	// been installed.
	isRestoring bool
	isRemoved   bool
}

// recordKind selects the layout of a record. A new layout takes a new number.
type recordKind uint8

const (
	// recordEntries replaces the entries from the index of its first one onward.
	recordEntries recordKind = iota + 1
	// recordState replaces the groupState and keeps the entries after its base.
	recordState
	// recordReset replaces the groupState and discards all entries.
	recordReset
)

// tailStatus takes the place of the first index in a record of no entries, where
// releases before 0.5.0 ignore it. It stores groupLog.mayLackEntries and groupLog.isClosed.
type tailStatus uint64

const (
	tailUnchanged tailStatus = iota
	tailComplete
	tailDamaged
	tailClosed
	// These flags mark the two consecutive records that hold an element of groupLog.truncatedTermStarts.
	tailStartTerm  tailStatus = 1 << 63
	tailStartIndex tailStatus = 1 << 62
)

// record is one change to one group's log.
type record struct {
	kind      recordKind
	group     wire.GroupID
	hardState raftpb.HardState
	entries   []raftpb.Entry
	tail      tailStatus
	state     groupState
}

func appendRecord(buffer []byte, r *record) []byte {
	buffer = append(buffer, byte(r.kind))
	for _, field := range [...]uint64{uint64(r.group), r.hardState.Term, r.hardState.Vote, r.hardState.Commit} {
		buffer = wire.AppendUvarint(buffer, field)
	}
	if r.kind == recordEntries {
		firstIndex := uint64(r.tail)
		if len(r.entries) > 0 {
			firstIndex = r.entries[0].Index
		}
		return appendEntries(wire.AppendUvarint(buffer, firstIndex), r.entries)
	}
	state := &r.state
	for _, field := range [...]uint64{uint64(state.replica), state.base.Term, state.base.Index, state.voteFloor.Term, state.voteFloor.Index} {
		buffer = wire.AppendUvarint(buffer, field)
	}
	buffer = appendMembership(buffer, state.baseMembership)
	return wire.AppendBool(wire.AppendBool(buffer, state.isRestoring), state.isRemoved)
}

// decodeRecord returns a record whose entries alias data. On failure it still
// returns what it could decode.
func decodeRecord(data []byte) (r record, err error) {
	decoder := wire.NewDecoder(data)
	r.kind, r.group = recordKind(decoder.Byte()), wire.GroupID(decoder.Uvarint())
	r.hardState = raftpb.HardState{Term: decoder.Uvarint(), Vote: decoder.Uvarint(), Commit: decoder.Uvarint()}
	switch r.kind {
	case recordEntries:
		firstIndex := decoder.Uvarint()
		if r.entries, err = decodeEntries(decoder, firstIndex); err != nil {
			return r, err
		}
		if len(r.entries) == 0 {
			r.tail = tailStatus(firstIndex)
		}
	case recordState, recordReset:
		r.state = groupState{
			replica:        wire.ReplicaID(decoder.Uvarint()),
			base:           entryID{Term: decoder.Uvarint(), Index: decoder.Uvarint()},
			voteFloor:      entryID{Term: decoder.Uvarint(), Index: decoder.Uvarint()},
			baseMembership: decodeMembership(decoder),
			isRestoring:    decoder.Bool(),
			isRemoved:      decoder.Bool(),
		}
	default:
		return r, fmt.Errorf("record kind %d is unknown: %w", r.kind, wire.ErrInvalid)
	}
	return r, decoder.Finish()
}

// LoggedEntry is an entry found by ReadEntries.
type LoggedEntry struct {
	Group wire.GroupID
	Index uint64
	Term  uint64
	Data  []byte
}

// ReadEntries passes visit every command that can still be found in one log
// file (wal.IsSegmentFile), read-only: also uncommitted, overwritten and
// truncated ones and remnants in a recycled file. A command from a torn write
// may be damaged. visit may retain Data.
func ReadEntries(path string, visit func(LoggedEntry) error) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for _, encoded := range wal.SalvageRecords(data) {
		salvaged, _ := decodeRecord(encoded) // The intact prefix is still of interest.
		for _, entry := range salvaged.entries {
			if entry.Type != raftpb.EntryNormal || len(entry.Data) == 0 {
				continue
			}
			if err := visit(LoggedEntry{Group: salvaged.group, Index: entry.Index, Term: entry.Term, Data: entry.Data}); err != nil {
				return err
			}
		}
	}
	return nil
}
