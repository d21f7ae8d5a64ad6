package multiraft

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

func newSampleEntries(t testing.TB) []raftpb.Entry {
	change := membershipChange{raftpb.ConfChangeAddLearnerNode, 7}.toConfChange(Membership{Voters: []wire.ReplicaID{1, 2}})
	data, err := change.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return []raftpb.Entry{{Index: 2, Term: 3, Data: []byte("command")}, {Index: 3, Term: 3, Type: raftpb.EntryConfChange, Data: data}}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(appendMessage(nil, &message{group: testGroup, Message: raftpb.Message{Type: raftpb.MsgApp, Term: 3, Index: 1, Entries: newSampleEntries(f)}}))
	f.Add(appendMessage(nil, &message{retainIndex: 9, Message: raftpb.Message{Type: raftpb.MsgHeartbeat, Term: 3, Context: []byte{1}}}))
	f.Add(appendMessage(nil, &message{kind: kindProbe, flags: flagCanLead, commitTerm: 2}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, _, _ = decodeChunk(payload)
		decoded, err := decodeMessage(payload, 1, 2)
		if err != nil {
			return
		}
		encoded := appendMessage(nil, &decoded)
		again, err := decodeMessage(encoded, 1, 2)
		if err != nil || again.getSender().Node() != 1 || !bytes.Equal(appendMessage(nil, &again), encoded) {
			t.Fatalf("%+v became %+v with error %v", decoded, again, err)
		}
	})
}

func FuzzReplayRecords(f *testing.F) {
	state := appendRecord(nil, &record{kind: recordReset, state: groupState{replica: 1, base: bootstrapPosition}})
	entries := appendRecord(nil, &record{kind: recordEntries, hardState: raftpb.HardState{Term: 3, Commit: 2}, entries: newSampleEntries(f)})
	truncation := appendRecord(nil, &record{kind: recordState, state: groupState{replica: 1, base: entryID{Term: 3, Index: 2}}})
	f.Add(state, entries, truncation)
	f.Add(entries, entries, state)
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		logs := groupLogSet{}
		records := [][]byte{first, second, third}
		for index, data := range records {
			if logs.replayRecord(wal.Address{Segment: wal.SegmentID(index + 1)}, data) != nil {
				return
			}
		}
		if logs.finishReplay(nil) != nil {
			return
		}
		for _, log := range logs {
			for _, slot := range log.slots {
				location := slot.location
				if err := location.Verify(records[location.Segment-1][location.Offset:][:location.Length]); err != nil {
					t.Fatal(err)
				}
			}
		}
	})
}
