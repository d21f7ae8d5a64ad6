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
	"github.com/harbornote/shredstore/internal/replication/wal"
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
			for index, payload := range testutil.RequireValue(f.engine.loadPayloads(t.Context(), iosched.Backup, page)) {
				expected := newPayload(testutil.RequireValue(strconv.Atoi(string(page[index].Key[4:]))))
				if payload.offset != end || !bytes.Equal(slices.Concat(records[index].Meta, records[index].Value), expected) {
					t.Fatalf("record %q is wrong or at offset %d, expected %d", page[index].Key, payload.offset, end)
				}
				end += int64(payload.length)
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
				transaction.Put(crashUser, newKey(number), &Entry{Revision: revision, Pointer: NewPointer(log.appendPayload(payload), payload[:8], payload[8:])})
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

// The model runs the real policy on the files of a node whose records are overwritten uniformly, which
// is the worst case. A pass may take as long as the log needs for a fifth of the growth that starts it.
func TestModelledDiskUseOfALargeNode(t *testing.T) {
	const recordCount, payloadBytes, logBytesPerWrite, indexBytesPerRecord = 190_000_000, 1800, 1880, 160 + 2*referenceBytes
	const liveBytes, payloadsPerFile = recordCount * payloadBytes, maxPackBytes / logBytesPerWrite
	var files []*candidate
	var lastSegment wal.SegmentID
	addFiles := func(payloadCount, bytesPerPayload int64, filePack *pack) {
		for ; payloadCount > 0; payloadCount -= payloadsPerFile {
			lastSegment++
			count := min(payloadCount, payloadsPerFile)
			files = append(files, &candidate{
				fileID: fileID{pack: filePack}, segments: []wal.SegmentID{lastSegment}, sizeBytes: count * bytesPerPayload, liveBytes: count * payloadBytes, payloadCount: count,
			})
		}
	}
	sorted := &pack{packSummary: packSummary{isSorted: true}}
	addFiles(recordCount, payloadBytes+packRowBytes, sorted)
	policy := compactionPolicy{
		freeDiskBytes: liveBytes, growthBytesPerSecond: 15 << 20, maxCopiedPayloads: recordCount / copiedPayloadsDivisor, maxUnsortedBytes: maxPrefetchedBytes,
	}
	growthBytes := getUrgentGrowthBytes(liveBytes, policy.freeDiskBytes)
	var peakBytes, copiedCount int64
	for range 100 {
		var overwrittenCount int64
		for _, file := range files {
			count := file.payloadCount * (growthBytes / logBytesPerWrite) / recordCount
			file.payloadCount, file.liveBytes, overwrittenCount = file.payloadCount-count, file.liveBytes-count*payloadBytes, overwrittenCount+count
		}
		addFiles(overwrittenCount, logBytesPerWrite, nil)
		peakBytes = max(peakBytes, sumFileBytes(files)+growthBytes/5+recordCount*indexBytesPerRecord)
		copiedCount = 0
		for passCount, hasBacklog := 0, true; hasBacklog; passCount++ {
			if passCount == 2 {
				t.Fatal("two passes do not suffice for the growth that starts one")
			}
			var victims []*candidate
			var payloadCount int64
			victims, hasBacklog = policy.selectVictims(slices.Clone(files))
			for _, victim := range victims {
				payloadCount, victim.sizeBytes = payloadCount+victim.payloadCount, 0
			}
			files = slices.DeleteFunc(files, func(file *candidate) bool { return file.sizeBytes == 0 })
			addFiles(payloadCount, payloadBytes+packRowBytes, sorted)
			copiedCount += payloadCount
		}
	}
	ratio := float64(peakBytes) / liveBytes
	t.Logf("%.3f disk bytes per live byte at the peak; %.2f bytes copied per byte written", ratio, float64(copiedCount*payloadBytes)/float64(growthBytes))
	if ratio > 1.6 {
		t.Errorf("the node holds %.3f bytes per live byte, expected at most 1.6", ratio)
	}
}
