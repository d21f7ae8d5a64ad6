package engine

import (
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

var benchmarkUserCount = flag.Int("users", 8000, "users of BenchmarkLargeIndex, each with 125 records")

// BenchmarkLargeIndex builds an index without payloads in random order. It counts every read of an
// index file, as if the page cache held none of them.
func BenchmarkLargeIndex(b *testing.B) {
	const objectCount, listingCount, batchSize, metaBytes = 125, 5000, 1000, 85
	var readCount atomic.Int64
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
	e := testutil.RequireValue(Open(Config{
		Directory: b.TempDir(), FS: disk, Log: newMemoryLog(), Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { b.Error(err) },
	}))
	defer e.Close()
	partition, recordCount := e.OpenPartition(0), *benchmarkUserCount*objectCount
	testutil.RequireNoError(b, partition.Bootstrap(placement.Descriptor{}))
	entry := Entry{Meta: make([]byte, metaBytes), Pointer: values.Pointer{Address: values.NewAddress(1000, 1<<25), MetaLength: metaBytes, ValueLength: 1700}}
	for index := 1; index <= recordCount/batchSize; index++ {
		entry.Revision = storageapi.NewRevision(uint64(index), 0)
		testutil.RequireNoError(b, partition.Update(uint64(index), func(transaction Transaction) error {
			for range batchSize {
				key := newUser(rand.Int())
				copy(key[8:], key[:8])
				transaction.Put(newUser(rand.N(*benchmarkUserCount)), key[:], &entry)
			}
			return nil
		}))
	}
	testutil.RequireNoError(b, e.Flush())
	for idleCount := 0; idleCount < 10; idleCount++ {
		time.Sleep(100 * time.Millisecond)
		if e.database.Metrics().Compact.NumInProgress > 0 {
			idleCount = 0
		}
	}
	total := e.database.Metrics().Total()
	b.ReportMetric(float64(total.TablesSize)/float64(recordCount), "stored-B/record")
	b.ReportMetric(float64(total.TableBytesIngested+total.TableBytesCompacted)/float64(recordCount), "written-B/record")

	readCount.Store(0)
	for range listingCount {
		testutil.RequireValue(partition.Scan(&storageapi.Scan{User: newUser(rand.N(*benchmarkUserCount)), Limit: storageapi.MaxScanRecords}, math.MaxInt))
	}
	b.ReportMetric(float64(readCount.Load())/listingCount, "reads/listing")
	before := testutil.GetProcessorTime(b)
	testutil.RequireValue(e.Reclaim(b.Context(), time.Now(), math.MaxInt64))
	b.ReportMetric(float64(testutil.GetProcessorTime(b)-before)/float64(recordCount), "first-pass-ns/record")

	testutil.RequireNoError(b, partition.Update(partition.GetAppliedIndex()+1, func(transaction Transaction) error {
		for number := range batchSize {
			transaction.Put(newUser(number), newKey(0), &entry)
		}
		return nil
	}))
	started := time.Now()
	testutil.RequireValue(e.Reclaim(b.Context(), started, math.MaxInt64))
	b.ReportMetric(float64(time.Since(started).Milliseconds()), "ms/pass-for-1000-users")
}
