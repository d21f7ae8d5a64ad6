package multiraft

import (
	"testing"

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

		logs := groupLogSet{}
		for index, record := range store.records {
			testutil.RequireNoError(t, logs.replayRecord(getSimulatedAddress(index), record))
		}
		for _, actual := range []*groupLog{log, logs[log.group]} {
			if actual.isClosed != test.expectedClosed || actual.mayLackEntries != test.isDamaged {
				t.Errorf("isClosed = %t and mayLackEntries = %t for %+v", actual.isClosed, actual.mayLackEntries, test)
			}
		}
	}
}
