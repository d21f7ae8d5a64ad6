package engine

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// memoryLog is a log whose segments are retired on request.
type memoryLog struct {
	mutex    sync.Mutex
	segments map[wal.SegmentID][]byte
	activeID wal.SegmentID
}

func (l *memoryLog) appendPayload(payload []byte) values.Address {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offset := len(l.segments[l.activeID])
	l.segments[l.activeID] = append(l.segments[l.activeID], payload...)
	return values.NewAddress(l.activeID, uint32(offset))
}

func (l *memoryLog) retireSegment() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activeID++
}

func (l *memoryLog) clone() *memoryLog {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &memoryLog{segments: maps.Clone(l.segments), activeID: l.activeID + 1}
}

func (l *memoryLog) ReadAt(id wal.SegmentID, offset int64, buffer []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.segments[id] == nil {
		return wal.ErrSegmentFreed
	}
	return fileio.ReadFullAt(bytes.NewReader(l.segments[id]), offset, buffer)
}

func (*memoryLog) StartRead(wal.SegmentID, int64, int) {}

func (l *memoryLog) OpenSegment(id wal.SegmentID) (vfs.File, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return vfs.NewMemFile(l.segments[id]), nil
}

func (l *memoryLog) ListSegments() (segments []wal.Segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(l.segments)) {
		segments = append(segments, wal.Segment{ID: id, Bytes: int64(len(l.segments[id])), IsRetired: id < l.activeID})
	}
	return segments
}

func (l *memoryLog) Free(id wal.SegmentID) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.segments, id)
	return nil
}

func (*memoryLog) WaitForSync() error { return nil }

func (l *memoryLog) SetRecycleLimit(int64) error { return nil }

// fixture is an engine with one partition.
type fixture struct {
	t         testing.TB
	fs        vfs.FS
	log       *memoryLog
	engine    *Engine
	partition *Partition
	// initialPartitionCount of zero gives the partition every user.
	initialPartitionCount int
}

func newFixture(t testing.TB) *fixture { return openFixture(t, vfs.NewMem(), newMemoryLog()) }

func newMemoryLog() *memoryLog {
	return &memoryLog{segments: make(map[wal.SegmentID][]byte), activeID: 1}
}

func openFixture(t testing.TB, fs vfs.FS, log *memoryLog) *fixture {
	f := &fixture{t: t, fs: fs, log: log}
	f.openEngine()
	t.Cleanup(func() { testutil.RequireNoError(t, f.engine.Close()) })
	return f
}

func (f *fixture) openEngine() {
	var err error
	f.engine, err = Open(Config{
		Directory: "/", FS: f.fs, Log: f.log, Logger: slog.New(slog.DiscardHandler),
		InitialPartitionCount: f.initialPartitionCount, OnFailure: func(err error) { f.t.Errorf("engine failed: %v", err) },
	})
	testutil.RequireNoError(f.t, err)
	f.partition = f.engine.OpenPartition(7)
	testutil.RequireNoError(f.t, f.partition.Bootstrap(placement.Descriptor{}))
}

func (f *fixture) reopenEngine() {
	testutil.RequireNoError(f.t, f.engine.Close())
	f.openEngine()
}

// update applies one entry.
func (f *fixture) update(apply func(transaction Transaction, revision uint64)) {
	index := f.partition.GetAppliedIndex() + 1
	testutil.RequireNoError(f.t, f.partition.Update(index, func(transaction Transaction) error {
		apply(transaction, storageapi.NewRevision(index, 0))
		return nil
	}))
}

// put writes a record whose meta is the first byte of payload. An empty payload
// deletes the record.
func (f *fixture) put(user wire.StorageID, key, payload []byte) {
	f.update(func(transaction Transaction, revision uint64) {
		entry := Entry{Revision: revision, Deleted: len(payload) == 0}
		if !entry.Deleted {
			entry.Pointer = values.NewPointer(f.log.appendPayload(payload), payload[:1], payload[1:])
			entry.Meta = payload[:1]
		}
		transaction.Put(user, key, &entry)
	})
}

func (f *fixture) readPayload(item *Item) []byte {
	f.t.Helper()
	record, err := f.engine.ReadRecord(item, true, new([]byte))
	testutil.RequireNoError(f.t, err)
	return slices.Concat(record.Meta, record.Value)
}

func (f *fixture) expectPayload(user wire.StorageID, key, expected []byte) {
	f.t.Helper()
	entry, _, err := f.partition.Get(user, key)
	testutil.RequireNoError(f.t, err)
	if actual := f.readPayload(&Item{Entry: entry}); !bytes.Equal(actual, expected) {
		f.t.Fatalf("record %s = %.20q, expected %.20q", key, actual, expected)
	}
}

func (f *fixture) reclaim() ReclaimReport {
	f.t.Helper()
	f.log.retireSegment()
	report, err := f.engine.Reclaim(f.t.Context(), time.Now(), math.MaxInt64)
	testutil.RequireNoError(f.t, err)
	return report
}

func newKey(number int) []byte { return fmt.Appendf(nil, "%016d", number) }

func newPayload(version int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%08d", version), 500) }

func expectErrorClass(t testing.TB, err, class error) {
	t.Helper()
	if !errors.Is(err, class) {
		t.Errorf("error = %v, expected class %v", err, class)
	}
}
