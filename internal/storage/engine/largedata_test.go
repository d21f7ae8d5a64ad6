package engine

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// The payloads stay in the order of their writes until they exceed an eighth of the memory.
func TestRecordsLargerThanMemoryLieInKeyOrder(t *testing.T) {
	const recordCount = 3000
	// Like object IDs, these keys differ in their first bytes.
	newObjectKey := func(number int) []byte { return append(wire.AppendUint32(nil, uint32(number)<<16), newKey(number)...) }
	f := newFixture(t)
	for position, number := range rand.New(rand.NewPCG(1, 0)).Perm(recordCount) {
		f.put(newUser(number%30), newObjectKey(number), newPayload(number))
		if position%500 == 0 {
			f.log.retireSegment()
		}
	}
	if report := f.reclaim(); report.CopiedBytes > 0 {
		t.Fatalf("%d bytes were copied although they fit in memory", report.CopiedBytes)
	}
	expectKeyOrder := func() {
		t.Helper()
		var end int64
		testutil.RequireValue(f.engine.VisitRecordPages(wire.StorageID{}, func(_ *Partition, page []Item) error {
			records := testutil.RequireValue(f.engine.ReadRecords(t.Context(), iosched.Backup, page))
			for index, payload := range testutil.RequireValue(f.engine.values.LoadPayloads(t.Context(), iosched.Backup, listPointers(page), false)) {
				expected := newPayload(testutil.RequireValue(strconv.Atoi(string(page[index].Key[4:]))))
				if payload.Offset != end || !bytes.Equal(slices.Concat(records[index].Meta, records[index].Value), expected) {
					t.Fatalf("record %q is wrong or at offset %d, expected %d", page[index].Key, payload.Offset, end)
				}
				end += int64(payload.Length)
			}
			return nil
		}))
	}
	f.engine.config.MemoryBytes = 1
	f.reclaim()
	expectKeyOrder()
	for number := range recordCount / 2 {
		f.put(newUser(number%30), newObjectKey(number), nil)
	}
	f.reopenEngine()
	f.reclaim()
	expectKeyOrder()
	f.engine.config.MemoryBytes = 1
	if report := f.reclaim(); report.CopiedBytes > 0 {
		t.Fatalf("%d bytes of a sorted pack were sorted again", report.CopiedBytes)
	}
}

func TestDroppedValueStaysForItsRetainedRecord(t *testing.T) {
	f := newFixture(t)
	f.put(crashUser, newKey(1), newPayload(1))
	var retained Item
	f.update(func(transaction Transaction, _ uint64) {
		retained.Entry = testutil.RequireValue(transaction.Get(crashUser, newKey(1)))
		transaction.PutEntry(KindRetained, crashUser, newKey(1), &retained.Entry)
		marker := retained.Entry
		marker.Pointer.ValueLength = 0
		transaction.Put(crashUser, newKey(1), &marker)
	})
	f.engine.config.MemoryBytes = 1
	if f.reclaim().CopiedBytes == 0 || !bytes.Equal(f.readPayload(&retained), newPayload(1)) {
		t.Fatal("the retained payload was not copied whole")
	}
}

func TestMigrationOfMetasSurvivesACrashAtEveryOperation(t *testing.T) {
	disk, log := testutil.NewCrashableFS(), newMemoryLog()
	t.Run("setup", func(t *testing.T) {
		f := openFixture(t, disk, log)
		f.update(func(transaction Transaction, revision uint64) {
			for number := range crashKeyCount {
				payload := newPayload(number)
				transaction.Put(crashUser, newKey(number), &Entry{Revision: revision, Pointer: values.NewPointer(log.appendPayload(payload), payload[:8], payload[8:])})
			}
		})
		testutil.RequireNoError(t, f.engine.ingestTable(func(table *tableWriter) error { return table.Delete(appendStateKey(nil, formatPartition)) }))
	})
	migrate := func(f *fixture) {
		testutil.RequireNoError(f.t, f.engine.MigrateMetas(t.Context(), func() bool { return true }))
	}
	for imageIndex, image := range append(recordCrashImages(t, disk, log, migrate), crashImage{disk: disk, log: log}) {
		t.Run(strconv.Itoa(imageIndex), func(t *testing.T) {
			f := openFixture(t, image.disk, image.log)
			migrate(f)
			f.expectPayload(crashUser, newKey(3), newPayload(3))
			clear(image.log.segments) // A listing must need no payload.
			page := testutil.RequireValue(f.partition.Scan(&storageapi.Scan{User: crashUser, Limit: crashKeyCount}, math.MaxInt))
			for number := range crashKeyCount {
				if record, err := f.engine.ReadRecord(&page.Items[number], false, new([]byte)); err != nil || !bytes.Equal(record.Meta, newPayload(number)[:8]) {
					t.Fatalf("record %d: meta = %q, error = %v", number, record.Meta, err)
				}
			}
		})
	}
}
