package engine

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestCallersThatWaitForAFlushShareTheNextOne(t *testing.T) {
	f := newFixture(t)
	f.put(crashUser, newKey(0), newPayload(0))
	awaitedIndex, flushCount := f.partition.GetAppliedIndex(), f.engine.startedFlushCount.Load()
	for number := range 2 {
		f.engine.ingestMutex.Lock()
		testutil.RequireNoError(t, f.engine.flushUnlessStartedAfter(flushCount, nil))
		f.engine.ingestMutex.Unlock()
		if durableIndex := f.partition.GetDurableIndex(); durableIndex != awaitedIndex {
			t.Errorf("durable index = %d after caller %d, expected %d", durableIndex, number, awaitedIndex)
		}
		f.put(crashUser, newKey(0), newPayload(number))
	}
	testutil.RequireNoError(t, f.engine.Flush())
	if durableIndex, appliedIndex := f.partition.GetDurableIndex(), f.partition.GetAppliedIndex(); durableIndex != appliedIndex {
		t.Errorf("durable index = %d after a later caller, expected %d", durableIndex, appliedIndex)
	}
}

func TestFullSnapshotNeedsNoFlush(t *testing.T) {
	f := newFixture(t)
	f.fillBothHalves()
	child := f.split()
	f.put(crashUser, newKey(0), newPayload(0))
	testutil.RequireNoError(t, child.Update(child.GetAppliedIndex()+1, func(transaction Transaction) error {
		transaction.Fence(upperUser, 1)
		return nil
	}))
	testutil.RequireNoError(t, child.Restore(t.Context(), newEmptySnapshot(t, childPartition, upperRange, 0)))
	if durableIndex := f.partition.GetDurableIndex(); durableIndex == f.partition.GetAppliedIndex() {
		t.Errorf("the snapshot of another partition caused a flush up to index %d", durableIndex)
	}
	f.reopenEngine()
	f.expectRecords(f.partition, crashUser, 0)
	if entry, _, err := f.engine.OpenPartition(childPartition).Get(upperUser, newKey(0)); entry.Revision != 0 || err != nil {
		t.Errorf("the child kept a change from before its snapshot: revision = %d, error = %v", entry.Revision, err)
	}
}

func TestWaitingCallerEndsThePausesOfAFlush(t *testing.T) {
	f := newFixture(t)
	f.engine.ingestMutex.lockInBackground()
	if urgency := f.engine.getFlushUrgency(); urgency >= 1 {
		t.Errorf("urgency = %g without a waiting caller, expected less than 1", urgency)
	}
	result := make(chan error)
	go func() { result <- f.engine.Flush() }()
	testutil.WaitUntil(t, time.Minute, "the flush is urgent", func() bool { return f.engine.getFlushUrgency() >= 1 })
	f.engine.ingestMutex.Unlock()
	testutil.RequireNoError(t, <-result)
}
