package database

import (
	"encoding/binary"
	"flag"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

var (
	benchmarkDepth        = flag.Int("depth", 8, "levels of the tree of BenchmarkPurgeCompaction, with fan-out 4")
	benchmarkUsersPerLeaf = flag.Int("users-per-leaf", 24, "users of each leaf")
	benchmarkRate         = flag.Int("rate", 7000, "removals per second")
	benchmarkInMemory     = flag.Bool("in-memory", false, "keep the tables in memory")
)

// treeRecords generates the records of a full tree, without cryptography.
type treeRecords struct {
	depth, usersPerLeaf int
	writes              []keytree.Write
}

var pageValue, userValue = make([]byte, 4*(1+keymem.WrappedKeySize)), make([]byte, keymem.WrappedKeySize)

func countNodesAbove(level int) uint32 { return (1<<(2*level) - 1) / 3 }

func (r *treeRecords) addPage(nodeIndex uint32) {
	r.writes = append(r.writes, keytree.Write{Key: binary.BigEndian.AppendUint32([]byte{keytree.PageRecordPrefix}, nodeIndex), Value: pageValue})
}

func (r *treeRecords) addSubject(prefix byte, high, low uint32) {
	key := binary.BigEndian.AppendUint32(append(make([]byte, 0, 33), prefix), high)
	r.writes = append(r.writes, keytree.Write{Key: binary.BigEndian.AppendUint32(key, low)[:33], Value: userValue})
}

func (r *treeRecords) addUsers(leaf uint32) {
	for index := range uint32(r.usersPerLeaf) {
		r.addSubject(keytree.UserRecordPrefix, leaf<<(32-2*r.depth), index<<24)
	}
}

func (r *treeRecords) addRemoval() {
	const tombstonePrefix, sharedLevelCount = 16, 4
	leaf := rand.Uint32N(1 << (2 * r.depth))
	for level := sharedLevelCount; level < r.depth; level++ {
		r.addPage(countNodesAbove(level) + leaf>>(2*(r.depth-level)))
	}
	r.addUsers(leaf)
	r.addSubject(tombstonePrefix, rand.Uint32(), rand.Uint32())
}

func (r *treeRecords) writeTo(b *testing.B, d *Database, minWriteCount int) {
	if len(r.writes) >= minWriteCount {
		testutil.RequireNoError(b, d.Write(r.writes))
		r.writes = r.writes[:0]
	}
}

func readProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPurgeCompaction writes the records of b.N removals at a fixed rate to a full database,
// and reports what flushes and compactions write.
func BenchmarkPurgeCompaction(b *testing.B) {
	if b.N == 1 {
		return // The testing package's first call would only repeat the import.
	}
	config := Config{ParentDirectory: b.TempDir(), CachedUserCount: 1, Logger: slog.Default()}
	if *benchmarkInMemory {
		config.FS = vfs.NewMem()
	}
	d := testutil.RequireValue(Open(config))
	defer d.Close()
	const batchWriteCount, batchRemovalCount = 4096, 100
	records := treeRecords{depth: *benchmarkDepth, usersPerLeaf: *benchmarkUsersPerLeaf}
	for nodeIndex := range countNodesAbove(records.depth) {
		records.addPage(nodeIndex)
		records.writeTo(b, d, batchWriteCount)
	}
	for leaf := range uint32(1) << (2 * records.depth) {
		records.addUsers(leaf)
		records.writeTo(b, d, batchWriteCount)
	}
	testutil.RequireNoError(b, d.Flush(b.Context()))
	before, startedAt, startTime := d.pebble.Metrics(), time.Now(), readProcessTime(b)
	var maxSublevelCount int32
	var maxDiskBytes uint64
	for count := 1; count <= b.N; count++ {
		if records.addRemoval(); count%batchRemovalCount == 0 {
			records.writeTo(b, d, 0)
			time.Sleep(time.Until(startedAt.Add(time.Duration(count) * time.Second / time.Duration(*benchmarkRate))))
		}
		if count%*benchmarkRate == 0 {
			maxSublevelCount, maxDiskBytes = max(maxSublevelCount, d.sublevelCount.Load()), max(maxDiskBytes, d.pebble.Metrics().DiskSpaceUsage())
		}
	}
	after, count := d.pebble.Metrics(), float64(b.N)
	b.ReportMetric(count/time.Since(startedAt).Seconds(), "removals/s")
	b.ReportMetric(float64(after.Total().TableBytesIngested-before.Total().TableBytesIngested)/count, "flushed-B/op")
	b.ReportMetric(float64(after.Total().TableBytesCompacted-before.Total().TableBytesCompacted)/count, "compacted-B/op")
	b.ReportMetric(float64((readProcessTime(b)-startTime).Microseconds())/count, "cpu-µs/op")
	b.ReportMetric(float64(maxSublevelCount), "max-sublevels")
	b.ReportMetric(float64(before.DiskSpaceUsage())/1e6, "initial-MB")
	b.ReportMetric(float64(maxDiskBytes)/1e6, "max-MB")
}

// BenchmarkRewriteCachedLeaf rewrites the 24 users of a leaf in a bucket of 48, as among 400 million users.
func BenchmarkRewriteCachedLeaf(b *testing.B) {
	const leafBits, usersPerLeaf, leafCount = 24, 24, 1 << 18
	table := testutil.RequireValue(newUserTable(leafCount * usersPerLeaf))
	defer func() { testutil.RequireNoError(b, table.releaseMemory()) }()
	setUser := func(leaf, index int) {
		var subject wire.Subject
		binary.BigEndian.PutUint32(subject[:], uint32(leaf<<(32-leafBits)+index))
		table.setUser(&subject, userValue)
	}
	for _, position := range rand.Perm(leafCount * usersPerLeaf) {
		setUser(position/usersPerLeaf, position%usersPerLeaf)
	}
	for b.Loop() {
		leaf := rand.N(leafCount)
		for index := range usersPerLeaf {
			setUser(leaf, index)
		}
	}
}
