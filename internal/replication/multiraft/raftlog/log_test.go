package raftlog

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog/raftlogtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestStateRewritePreservesTailStatus(t *testing.T) {
	for _, test := range []struct {
		tail                      TailStatus
		isDamaged, expectedClosed bool
	}{{TailClosed, false, true}, {TailClosed, true, false}, {TailUnchanged, false, false}} {
		store := &raftlogtest.Store{FirstSegment: 1, RequestSync: func() {}}
		log := &Log{Group: 1, Store: store}
		log.WriteState(RecordReset, State{Replica: 1})
		log.WriteTailStatus(test.tail)
		log.MayLackEntries = test.isDamaged
		log.WriteState(RecordState, log.State)

		for _, actual := range []*Log{log, replayLog(t, store, 0)} {
			if actual.IsClosed != test.expectedClosed || actual.MayLackEntries != test.isDamaged {
				t.Errorf("isClosed = %t and mayLackEntries = %t for %+v", actual.IsClosed, actual.MayLackEntries, test)
			}
		}
	}
}

// replayLog returns the log of group 1 from the records at FirstIndex and after.
func replayLog(t *testing.T, store *raftlogtest.Store, firstIndex int) *Log {
	logs := Set{}
	for offset, record := range store.Records[firstIndex:] {
		testutil.RequireNoError(t, logs.ReplayRecord(raftlogtest.GetAddress(firstIndex+offset), record))
	}
	return logs[1]
}

func TestTermStartsOutliveTheirSegmentsButNotTheirReplica(t *testing.T) {
	store := &raftlogtest.Store{FirstSegment: 1, RequestSync: func() {}}
	log := &Log{Group: 1, Store: store}
	log.WriteState(RecordReset, State{Replica: 1, Base: BootstrapPosition})
	log.WriteEntries([]raftpb.Entry{{Term: 2, Index: 2}, {Term: 5, Index: 3}, {Term: 5, Index: 4}, {Term: 7, Index: 5}})
	retiredCount := len(store.Records)
	log.WriteState(RecordState, State{Replica: 1, Base: EntryID{Term: 7, Index: 5}})
	for position, expected := range map[EntryID]bool{{2, 2}: false, {2, 3}: true, {4, 4}: true, {5, 3}: false, {5, 4}: false} {
		if isExcluded := replayLog(t, store, retiredCount).Excludes(position); isExcluded != expected {
			t.Errorf("excludes(%+v) = %t, expected %t", position, isExcluded, expected)
		}
	}

	// A restored partition starts with a low term at a high index.
	log.Remove()
	log.WriteState(RecordReset, State{Replica: 2, Base: EntryID{Term: 2, Index: 1000}})
	if position := (EntryID{Term: 2, Index: 900}); replayLog(t, store, 0).Excludes(position) {
		t.Errorf("the terms of a removed replica exclude position %+v of its successor", position)
	}
}
