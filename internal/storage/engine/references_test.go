package engine

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestFreeingASegmentReadsOnlyTheChangedUsers(t *testing.T) {
	const userCount, notesPerUser = 1000, 20
	f := newFixture(t)
	for number := range userCount * notesPerUser {
		f.put(newUser(number%userCount), newKey(number), bytes.Repeat([]byte("old"), 100))
	}
	f.log.retireSegment()
	for number := range notesPerUser {
		f.put(newUser(7), newKey(-number), newPayload(number))
	}
	f.reclaim()
	for number := 1; number < notesPerUser; number++ {
		f.put(newUser(7), newKey(-number), nil)
	}
	report := f.reclaim()
	if report.ScannedEntryCount != 2*notesPerUser || report.FreedBytes == 0 || report.RecordCount != userCount*notesPerUser+1 {
		t.Errorf("report = %+v, expected a freed segment for the %d entries of one user", report, 2*notesPerUser)
	}
	f.expectPayload(newUser(7), newKey(0), newPayload(0))
	if report := f.reclaim(); report.ScannedEntryCount != 0 {
		t.Errorf("a pass without changes read %d entries", report.ScannedEntryCount)
	}
}

// expectExactPass runs a pass, and compares its results with a scan that reads every payload.
func (f *fixture) expectExactPass() {
	f.t.Helper()
	report, expectedBytes := f.reclaim(), make(map[values.FileID]int64)
	for _, partition := range f.engine.ListPartitions() {
		view := testutil.RequireValue(partition.OpenView())
		expected := PartitionSize{Generation: view.state.Generation}
		testutil.RequireNoError(f.t, view.VisitRecords(func(item *Item) error {
			expectedBytes[f.engine.values.FindFile(item.Pointer.Address)] += int64(len(f.readPayload(item)))
			expected.RecordCount, expected.SizeBytes = expected.RecordCount+1, expected.SizeBytes+item.GetStoredBytes()
			return nil
		}))
		view.Close()
		if report.Partitions[partition.id] != expected {
			f.t.Fatalf("partition %d has size %+v, expected %+v", partition.id, report.Partitions[partition.id], expected)
		}
	}
	if actualBytes := f.engine.reclaimer.live.references.GetLiveBytes(); !maps.Equal(actualBytes, expectedBytes) {
		f.t.Fatalf("live bytes by file = %v, expected %v", actualBytes, expectedBytes)
	}
}

func (f *fixture) expectReadableView(view *View) {
	testutil.RequireNoError(f.t, view.VisitRecords(func(item *Item) error {
		f.readPayload(item)
		return nil
	}))
}

// changeRandomly applies one change to a record of user, whom the fixture's partition holds.
func (f *fixture) changeRandomly(random *rand.Rand, user wire.StorageID, step int) {
	key := newKey(random.IntN(4))
	entry, _, err := f.partition.Get(user, key)
	switch choice := random.IntN(200); {
	case err != nil:
		expectErrorClass(f.t, err, wire.ErrErased)
	case choice < 150 || entry.Pointer.ValueLength == 0:
		f.put(user, key, newPayload(step))
	case choice < 185:
		f.put(user, key, nil)
	case choice < 195:
		f.update(func(transaction Transaction, _ uint64) {
			transaction.PutEntry(KindRetained, user, key, &entry)
			entry.Pointer.ValueLength = 0
			transaction.Put(user, key, &entry)
		})
	case choice < 199:
		record := testutil.RequireValue(f.engine.ReadRecord(&Item{Key: key, Entry: entry}, true, new([]byte)))
		testutil.RequireNoError(f.t, f.partition.Repair([]Replacement{{User: user, Record: record}}))
	default:
		f.update(func(transaction Transaction, revision uint64) { transaction.Fence(user, revision) })
	}
}

func TestIncrementalPassesMatchAFullScan(t *testing.T) {
	const stepCount = 3000
	for seed := range uint64(6) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			f.engine.config.MemoryBytes = 1 << (14 + 4*seed)
			parent, splitKey := f.partition, wire.StorageID{0: 20, 15: 1}
			view := testutil.RequireValue(parent.OpenView())
			defer func() { view.Close() }()
			for step := range stepCount {
				user, index := wire.StorageID{0: byte(random.IntN(40)), 15: byte(random.IntN(2))}, parent.GetAppliedIndex()
				f.partition = parent
				if step > stepCount/2 && user.Compare(splitKey) >= 0 {
					f.partition = f.engine.OpenPartition(childPartition)
				}
				switch choice := random.IntN(400); {
				case step == stepCount/2:
					testutil.RequireNoError(t, parent.Split(Split{Entry: EntryID{Index: index + 1}, Key: splitKey, Child: childPartition}))
				case choice < 2 && step < stepCount/2:
					testutil.RequireNoError(t, parent.Restore(t.Context(), newSnapshot(t, parent.id, index*uint64(choice), index+1, newPayload(step))))
				case choice < 8:
					view.Close()
					view = testutil.RequireValue(f.partition.OpenCurrentView())
				case choice < 20:
					f.expectExactPass()
					f.expectReadableView(view)
				default:
					f.changeRandomly(random, user, step)
				}
			}
			testutil.RequireNoError(t, f.engine.RemovePartition(view.partition.id))
			f.expectExactPass()
			f.expectReadableView(view)
		})
	}
}

func TestInterruptedPassDeletesNothingAndTheNextIsExact(t *testing.T) {
	f := newFixture(t)
	f.reclaim()
	for number := range 3 * cancellationCheckInterval {
		f.put(newUser(number%(2*cancellationCheckInterval)), newKey(0), newPayload(number)[:100])
	}
	f.log.retireSegment()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	report, err := f.engine.Reclaim(ctx, time.Now(), math.MaxInt64)
	expectErrorClass(t, err, context.Canceled)
	if report.FreedBytes > 0 {
		t.Errorf("the interrupted pass freed %d bytes", report.FreedBytes)
	}
	f.expectExactPass()
}

func TestDamagedReferencesDeleteNothing(t *testing.T) {
	f, _ := newPackedFixture(t)
	f.reopenEngine()
	f.engine.config.MemoryBytes = 1
	f.reclaim()
	for _, name := range testutil.RequireValue(f.fs.List(f.engine.getPath(temporaryDirectory))) {
		file := testutil.RequireValue(f.fs.OpenReadWrite(f.engine.temporary.GetPath(name), vfs.WriteCategoryUnspecified))
		testutil.RequireValue(file.WriteAt([]byte{0xff}, 7))
		testutil.RequireNoError(t, file.Close())
	}
	for number := 1; number < packedKeyCount; number++ {
		f.put(crashUser, newKey(number), nil)
	}
	report, err := f.engine.Reclaim(t.Context(), time.Now(), math.MaxInt64)
	expectErrorClass(t, err, values.ErrInvalidReferences)
	if report.FreedBytes > 0 || f.reclaim().FreedBytes == 0 {
		t.Errorf("report = %+v, expected that only the next pass frees the pack", report)
	}
	f.expectPayload(crashUser, newKey(0), newPayload(0))
}

func TestReferencesStayInMemoryOnAFullDisk(t *testing.T) {
	var writeCount atomic.Int64
	f := openFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, fileio.TemporarySuffix) && writeCount.Add(1) > 3 {
			return syscall.ENOSPC
		}
		return nil
	})), newMemoryLog())
	f.engine.config.MemoryBytes = 1
	for round := range 3 {
		for number := range packedKeyCount >> round {
			f.put(crashUser, newKey(number), newPayload(round))
		}
		f.expectExactPass()
	}
	if writeCount.Load() <= 3 || len(f.log.segments) > 0 {
		t.Errorf("%d segments remain after %d writes of references, expected none after a failed write", len(f.log.segments), writeCount.Load())
	}
}

// unreliableLog fails to free a segment whenever injectError returns an error.
type unreliableLog struct {
	values.Log
	injectError func() error
}

func (l unreliableLog) Free(id wal.SegmentID) error {
	if err := l.injectError(); err != nil {
		return err
	}
	return l.Log.Free(id)
}

// A failed pass can leave a pack that is not installed, or a replaced file beside its successor.
func TestFailedPassesAndRestartsLoseNoPayload(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			var operationsUntilFailure atomic.Int64
			injectError := func() error {
				if operationsUntilFailure.Add(-1) == 0 {
					return errorfs.ErrInjected
				}
				return nil
			}
			f := openFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if strings.Contains(operation.Path, packDirectory) {
					return injectError()
				}
				return nil
			})), newMemoryLog())
			random, failureCount := rand.New(rand.NewPCG(seed, 1)), 0
			for step := range 2000 {
				switch choice, index := random.IntN(400), f.partition.GetAppliedIndex(); {
				case choice < 1:
					testutil.RequireNoError(t, f.engine.RemovePartition(f.partition.id))
					f.partition = f.engine.OpenPartition(f.partition.id)
					testutil.RequireNoError(t, f.partition.Restore(t.Context(), newSnapshot(t, f.partition.id, 0, index+1, newPayload(step))))
				case choice < 5:
					testutil.RequireNoError(t, f.engine.Flush())
					f.reopenEngine()
				case choice < 12:
					f.expectExactPass()
				case choice < 35:
					f.log.retireSegment()
					f.engine.config.Log, f.engine.config.MemoryBytes = unreliableLog{f.log, injectError}, 1<<(14+2*seed)
					operationsUntilFailure.Store(1 + random.Int64N(20))
					if _, err := f.engine.Reclaim(t.Context(), time.Now(), math.MaxInt64); err != nil {
						failureCount++
					}
					operationsUntilFailure.Store(0)
				default:
					f.changeRandomly(random, wire.StorageID{byte(random.IntN(20))}, step)
				}
			}
			f.expectExactPass()
			if failureCount == 0 {
				t.Error("no pass failed")
			}
		})
	}
}
