package multiraft

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestStateRewritePreservesTailStatus(t *testing.T) {
	for _, test := range []struct {
		tail                      tailStatus
		isDamaged, expectedClosed bool
	}{{tailClosed, false, true}, {tailClosed, true, false}, {tailUnchanged, false, false}} {
		store := &simulatedStore{firstSegment: 1, requestSync: func() {}}
		log := &groupLog{group: 1, store: store}
		log.writeState(recordReset, groupState{replica: 1})
		log.writeTailStatus(test.tail)
		log.mayLackEntries = test.isDamaged
		log.writeState(recordState, log.groupState)

		for _, actual := range []*groupLog{log, replayLog(t, store, 0)} {
			if actual.isClosed != test.expectedClosed || actual.mayLackEntries != test.isDamaged {
				t.Errorf("isClosed = %t and mayLackEntries = %t for %+v", actual.isClosed, actual.mayLackEntries, test)
			}
		}
	}
}

// replayLog returns the log of group 1 from the records at firstIndex and after.
func replayLog(t *testing.T, store *simulatedStore, firstIndex int) *groupLog {
	logs := groupLogSet{}
	for offset, record := range store.records[firstIndex:] {
		testutil.RequireNoError(t, logs.replayRecord(getSimulatedAddress(firstIndex+offset), record))
	}
	return logs[1]
}

func TestTermStartsOutliveTheirSegmentsButNotTheirReplica(t *testing.T) {
	store := &simulatedStore{firstSegment: 1, requestSync: func() {}}
	log := &groupLog{group: 1, store: store}
	log.writeState(recordReset, groupState{replica: 1, base: bootstrapPosition})
	log.writeEntries([]raftpb.Entry{{Term: 2, Index: 2}, {Term: 5, Index: 3}, {Term: 5, Index: 4}, {Term: 7, Index: 5}})
	retiredCount := len(store.records)
	log.writeState(recordState, groupState{replica: 1, base: entryID{Term: 7, Index: 5}})
	for position, expected := range map[entryID]bool{{2, 2}: false, {2, 3}: true, {4, 4}: true, {5, 3}: false, {5, 4}: false} {
		if isExcluded := replayLog(t, store, retiredCount).excludes(position); isExcluded != expected {
			t.Errorf("excludes(%+v) = %t, expected %t", position, isExcluded, expected)
		}
	}

	// A restored partition starts with a low term at a high index.
	log.remove()
	log.writeState(recordReset, groupState{replica: 2, base: entryID{Term: 2, Index: 1000}})
	if position := (entryID{Term: 2, Index: 900}); replayLog(t, store, 0).excludes(position) {
		t.Errorf("the terms of a removed replica exclude position %+v of its successor", position)
	}
}
