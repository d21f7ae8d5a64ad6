package core

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

func newSampleEntries(t testing.TB) []raftpb.Entry {
	change := membershipChange{raftpb.ConfChangeAddLearnerNode, 7}.toConfChange(raftlog.Membership{Voters: []wire.ReplicaID{1, 2}})
	data, err := change.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return []raftpb.Entry{{Index: 2, Term: 3, Data: []byte("command")}, {Index: 3, Term: 3, Type: raftpb.EntryConfChange, Data: data}}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(AppendMessage(nil, &Message{Group: wire.PartitionID(0).Group(), Message: raftpb.Message{Type: raftpb.MsgApp, Term: 3, Index: 1, Entries: newSampleEntries(f)}}))
	f.Add(AppendMessage(nil, &Message{retainIndex: 9, Message: raftpb.Message{Type: raftpb.MsgHeartbeat, Term: 3, Context: []byte{1}}}))
	f.Add(AppendMessage(nil, &Message{Kind: KindProbe, flags: flagCanLead, commitTerm: 2}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := DecodeMessage(payload, 1, 2)
		if err != nil {
			return
		}
		encoded := AppendMessage(nil, &decoded)
		again, err := DecodeMessage(encoded, 1, 2)
		if err != nil || again.getSender().Node() != 1 || !bytes.Equal(AppendMessage(nil, &again), encoded) {
			t.Fatalf("%+v became %+v with error %v", decoded, again, err)
		}
	})
}
