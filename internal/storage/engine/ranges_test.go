package engine

import (
	"bytes"
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const childPartition = 9

var (
	splitKey               = wire.StorageID{0x80}
	upperUser, fencedUser  = wire.StorageID{0x80}, wire.StorageID{0xff}
	lowerRange, upperRange = wire.Range{End: splitKey}, wire.Range{Start: splitKey}
)

func (f *fixture) split() (child *Partition) {
	entry := EntryID{Term: 3, Index: f.partition.GetAppliedIndex() + 1}
	testutil.RequireNoError(f.t, f.partition.Split(Split{Entry: entry, Key: splitKey, Child: childPartition, Replica: 1, Voters: []wire.ReplicaID{1, 2}}))
	return f.engine.OpenPartition(childPartition)
}

// fillBothHalves leaves one half of the changes in the database and one in the buffer.
func (f *fixture) fillBothHalves() {
	for number := range crashKeyCount {
		f.put(crashUser, newKey(number), newPayload(number))
		f.put(upperUser, newKey(number), newPayload(100+number))
		if number == crashKeyCount/2 {
			testutil.RequireNoError(f.t, f.engine.Flush())
		}
	}
	f.update(func(transaction Transaction, revision uint64) {
		transaction.Fence(fencedUser, revision)
		transaction.GetState().RecordSession(4, BatchOutcome{Sequence: 2})
	})
}

func (f *fixture) expectRecords(partition *Partition, user wire.StorageID, firstVersion int) {
	f.t.Helper()
	reader := fixture{t: f.t, engine: f.engine, partition: partition}
	for number := range crashKeyCount {
		reader.expectPayload(user, newKey(number), newPayload(firstVersion+number))
	}
}

func TestSplitIsAtomicAcrossACrashAtEveryOperation(t *testing.T) {
	images := recordCrashImages(t, testutil.NewCrashableFS(), newMemoryLog(), func(f *fixture) {
		f.fillBothHalves()
		f.split()
		f.reclaim()
	})
	splitCount := 0
	for _, image := range images {
		f := openFixture(t, image.disk, image.log)
		f.reclaim()
		child := f.engine.OpenPartition(childPartition)
		parentDescriptor, _ := f.partition.GetDescriptor()
		childDescriptor, hasChild := child.GetDescriptor()
		if !hasChild {
			if parentDescriptor != (placement.Descriptor{}) {
				t.Fatalf("the parent has descriptor %+v without a child", parentDescriptor)
			}
			continue
		}
		splitCount++
		if parentDescriptor != (placement.Descriptor{Range: lowerRange, Generation: 1}) || childDescriptor != (placement.Descriptor{Range: upperRange, Generation: 1}) ||
			child.GetAppliedIndex() != f.partition.GetAppliedIndex() || child.GetOrigin().Term != 3 || child.state.Sessions[4].Sequence != 2 {
			t.Fatalf("parent = %+v, child = %+v", f.partition.state, child.state)
		}
		f.expectRecords(f.partition, crashUser, 0)
		f.expectRecords(child, upperUser, 100)
		_, err := child.GetConfigRevision(fencedUser)
		expectErrorClass(t, err, wire.ErrErased)
		_, _, err = f.partition.Get(upperUser, newKey(0))
		expectErrorClass(t, err, wire.ErrWrongRange)
		_, err = child.Scan(&storageapi.Scan{User: crashUser, Limit: 1}, 1)
		expectErrorClass(t, err, wire.ErrWrongRange)
	}
	if splitCount == 0 || splitCount == len(images) {
		t.Errorf("%d of %d images hold the split", splitCount, len(images))
	}
}

func TestRemovingOneHalfKeepsTheOther(t *testing.T) {
	f := newFixture(t)
	f.fillBothHalves()
	child := f.split()
	testutil.RequireNoError(t, f.engine.RemovePartition(f.partition.id))
	if report := f.reclaim(); report.RecordCount != crashKeyCount {
		t.Errorf("RecordCount = %d, expected %d", report.RecordCount, crashKeyCount)
	}
	f.expectRecords(child, upperUser, 100)
}

func newEmptySnapshot(t *testing.T, partition wire.PartitionID, users wire.Range, sinceIndex uint64) *export.Reader {
	state := State{AppliedIndex: 1000, Descriptor: placement.Descriptor{Range: users, Generation: 1}}
	var stream bytes.Buffer
	writer, err := export.NewWriter(&stream, export.Header{Partition: partition, SinceIndex: sinceIndex, Index: 1000, ReplicaState: state.encode(nil)})
	testutil.RequireNoError(t, errors.Join(err, writer.Close()))
	reader, err := export.NewReader(&stream)
	testutil.RequireNoError(t, err)
	return reader
}

func TestChildSnapshotWaitsUntilTheParentGivesUpTheRange(t *testing.T) {
	f := newFixture(t)
	f.fillBothHalves()
	child := f.engine.OpenPartition(childPartition)
	expectErrorClass(t, child.Restore(t.Context(), newEmptySnapshot(t, childPartition, upperRange, 0)), ErrOverlap)
	expectErrorClass(t, child.Bootstrap(placement.Descriptor{Range: upperRange, Generation: 1}), ErrOverlap)
	testutil.RequireNoError(t, f.engine.RemovePartition(childPartition))
	f.expectRecords(f.partition, upperUser, 100)

	testutil.RequireNoError(t, f.partition.Restore(t.Context(), newEmptySnapshot(t, f.partition.id, lowerRange, f.partition.GetAppliedIndex())))
	testutil.RequireNoError(t, f.engine.OpenPartition(childPartition).Restore(t.Context(), newEmptySnapshot(t, childPartition, upperRange, 0)))
	f.expectRecords(f.partition, crashUser, 0)
	if report := f.reclaim(); report.RecordCount != crashKeyCount {
		t.Errorf("RecordCount = %d, expected only the %d records of the lower half", report.RecordCount, crashKeyCount)
	}
}

func TestRebaseInvalidatesOldPositionsAndSessions(t *testing.T) {
	f := newFixture(t)
	f.fillBothHalves()
	testutil.RequireNoError(t, f.partition.Rebase(placement.Descriptor{Range: lowerRange, Generation: 2}, 0, 0, 5000, Origin{Term: 9}))
	f.reopenEngine()
	f.expectRecords(f.partition, crashUser, 0)
	_, err := f.partition.Scan(&storageapi.Scan{User: crashUser, Limit: 1, Since: storageapi.PartitionPosition{Index: 4999}}, 1)
	expectErrorClass(t, err, wire.ErrStale)
	if state := f.partition.state; len(state.Sessions) > 0 || state.EvictionIndex != 5000 || state.Origin.Term != 9 || state.Range != lowerRange {
		t.Errorf("state = %+v", state)
	}
}
