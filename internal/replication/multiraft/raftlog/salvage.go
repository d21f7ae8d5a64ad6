package raftlog

import (
	"os"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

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
		for _, entry := range salvaged.Entries {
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
