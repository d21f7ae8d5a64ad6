package engine

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func (f *fixture) countEntries() (entryCount int) {
	testutil.RequireNoError(f.t, f.engine.Flush())
	view, err := f.partition.OpenView()
	testutil.RequireNoError(f.t, err)
	defer view.Close()
	testutil.RequireNoError(f.t, view.visitEntries(KindRecord, wire.StorageID{}, 0, func(*Item, bool) error {
		entryCount++
		return nil
	}))
	return entryCount
}

func TestFencedUsersLeaveTheIndex(t *testing.T) {
	f := newFixture(t)
	for number := range 9 {
		user := wire.StorageID{byte(number)}
		f.put(user, newKey(1), newPayload(number))
		f.update(func(transaction Transaction, revision uint64) {
			transaction.SetConfig(user, revision, []byte("config"))
			if number%3 == 0 {
				transaction.Fence(user, revision)
			}
		})
	}
	if report := f.reclaim(); report.RecordCount != 6 || f.countEntries() != 6 {
		t.Fatalf("%d records and %d entries remain, expected 6", report.RecordCount, f.countEntries())
	}
	f.reopenEngine()
	_, _, err := f.partition.Get(wire.StorageID{3}, newKey(1))
	expectErrorClass(t, err, wire.ErrErased)
}

func TestPurgedTombstonesInvalidateOlderPositions(t *testing.T) {
	f, user := newFixture(t), wire.StorageID{1}
	for number := range minRetainedTombstones + 2 {
		f.put(user, newKey(number), nil)
	}
	f.reclaim()
	f.reopenEngine()
	if entryCount := f.countEntries(); entryCount != minRetainedTombstones/2+1 {
		t.Errorf("%d tombstones remain, expected the newer half", entryCount)
	}
	scan := storageapi.Scan{User: user, Limit: 10, Since: storageapi.PartitionPosition{Index: 10}}
	_, err := f.partition.Scan(&scan, math.MaxInt)
	expectErrorClass(t, err, wire.ErrStale)
	scan.Since.Index = minRetainedTombstones
	if page, err := f.partition.Scan(&scan, math.MaxInt); err != nil || len(page.Items) != 2 {
		t.Errorf("scan returned %d deletions and error %v, expected 2", len(page.Items), err)
	}
}

func TestTombstonesAreKeptWhileReplicasAreMissing(t *testing.T) {
	f, user := newFixture(t), wire.StorageID{1}
	testutil.RequireNoError(t, f.partition.modify(func(transaction Transaction) error {
		transaction.GetState().Incarnation = 2
		return nil
	}))
	for number := range minRetainedTombstones + 2 {
		f.put(user, newKey(number), nil)
	}
	f.reclaim()
	if state := testutil.RequireValue(f.partition.ReadObjectState(user, newKey(0))); !state.KnowsChangesAfter(0) || len(state.Records) != 1 {
		t.Errorf("state of the first deleted object = %+v, expected its tombstone", state)
	}
}

func TestReadsOfLiveValuesSucceedDuringCompaction(t *testing.T) {
	f, user := newFixture(t), wire.StorageID{1}
	f.put(user, newKey(-1), newPayload(-1))
	entry, _, err := f.partition.Get(user, newKey(-1))
	testutil.RequireNoError(t, err)
	var isStopped atomic.Bool
	var readers sync.WaitGroup
	readers.Go(func() {
		for !isStopped.Load() {
			_, err := f.engine.ReadRecord(&Item{Entry: entry}, true, new([]byte))
			expectErrorClass(t, err, nil)
		}
	})
	for round := range 40 {
		for number := range 100 {
			f.put(user, newKey(number%10), newPayload(round))
		}
		if f.reclaim().CopiedBytes == 0 {
			t.Errorf("round %d compacted nothing", round)
		}
	}
	isStopped.Store(true)
	readers.Wait()
}

func TestIdleEngineNeedsNoReclamation(t *testing.T) {
	f, later := newFixture(t), time.Now().Add(24*time.Hour)
	f.put(wire.StorageID{1}, newKey(1), newPayload(1))
	if !f.engine.IsReclaimDue(later, time.Second, math.MaxInt64) {
		t.Error("no pass is due after a write")
	}
	f.reclaim()
	if f.engine.IsReclaimDue(later, time.Second, math.MaxInt64) {
		t.Error("a pass is due although nothing has changed")
	}
}

func TestChunkIsGarbageOnlyWhenTheLogSaysSo(t *testing.T) {
	f, user := newFixture(t), wire.StorageID{1}
	// The chunk arrives before this replica has applied the start of its upload.
	id := storageapi.ChunkID{User: user, Blob: storageapi.BlobRef{Handle: storageapi.NewRevision(1, 0), ChunkCount: 1}}
	testutil.RequireNoError(t, f.partition.Chunks.Put(id, []byte("chunk")))
	expectChunk := func(reason string, delay time.Duration, expected bool) {
		t.Helper()
		f.reclaim()
		if _, err := f.engine.DeleteGarbageChunks(time.Now().Add(delay)); err != nil || f.partition.Chunks.Has(id) != expected {
			t.Fatalf("%s: chunk exists = %v, error = %v", reason, !expected, err)
		}
	}
	expectChunk("upload not yet applied", time.Hour, true)
	f.update(func(transaction Transaction, revision uint64) { transaction.GetState().Uploads[revision] = user })
	expectChunk("open upload", time.Hour, true)
	f.update(func(transaction Transaction, revision uint64) {
		clear(transaction.GetState().Uploads)
		transaction.Put(user, newKey(1), &Entry{Revision: revision, Blobs: []storageapi.BlobRef{id.Blob}})
	})
	expectChunk("referenced by a record", time.Hour, true)
	view, err := f.partition.OpenCurrentView()
	testutil.RequireNoError(t, err)
	f.put(user, newKey(1), nil)
	expectChunk("referenced by a view", time.Hour, true)
	view.Close()
	previousPart := storageapi.ChunkID{Blob: storageapi.BlobRef{Handle: 1, ChunkCount: 1}}
	f.partition.Chunks.RetainTogether(time.Now(), []storageapi.BlobRef{previousPart.Blob, id.Blob})
	f.partition.Chunks.RetainAfterRead(time.Now().Add(2*time.Hour), previousPart)
	expectChunk("retained by a reader", time.Hour, true)
	expectChunk("garbage", 3*time.Hour, false)
}

// Raft gives up a replica's log without a flush when it accepts a snapshot, and an
// incremental snapshot then builds on the buffered changes.
func TestRetiredSegmentSurvivesWhileOnlyTheBufferPointsIntoIt(t *testing.T) {
	f, user := newFixture(t), wire.StorageID{1}
	f.engine.config.FlushInterval = time.Hour
	f.put(user, newKey(1), newPayload(1))
	f.reclaim()
	f.put(user, newKey(2), newPayload(2))
	f.reclaim()
	f.expectPayload(user, newKey(2), newPayload(2))
}
