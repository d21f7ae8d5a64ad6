package raftlog

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func FuzzReplayRecords(f *testing.F) {
	state := appendRecord(nil, &Record{Kind: RecordReset, state: State{Replica: 1, Base: BootstrapPosition}})
	membership := AppendMembership(nil, NewMembership([]wire.ReplicaID{1, 2}, []wire.ReplicaID{7}))
	change, err := (&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode, NodeID: 7, Context: membership}).Marshal()
	testutil.RequireNoError(f, err)
	sampleEntries := []raftpb.Entry{{Index: 2, Term: 3, Data: []byte("command")}, {Index: 3, Term: 3, Type: raftpb.EntryConfChange, Data: change}}
	entries := appendRecord(nil, &Record{Kind: RecordEntries, hardState: raftpb.HardState{Term: 3, Commit: 2}, Entries: sampleEntries})
	truncation := appendRecord(nil, &Record{Kind: RecordState, state: State{Replica: 1, Base: EntryID{Term: 3, Index: 2}}})
	f.Add(state, entries, truncation)
	f.Add(entries, entries, state)
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		logs := Set{}
		records := [][]byte{first, second, third}
		for index, data := range records {
			if logs.ReplayRecord(wal.Address{Segment: wal.SegmentID(index + 1)}, data) != nil {
				return
			}
		}
		if logs.FinishReplay(nil) != nil {
			return
		}
		for _, log := range logs {
			for _, slot := range log.Slots {
				location := slot.Location
				if err := location.Verify(records[location.Segment-1][location.Offset:][:location.Length]); err != nil {
					t.Fatal(err)
				}
			}
		}
	})
}
