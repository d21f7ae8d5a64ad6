package blob

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const testChunkCount = 6

// testDisk is a disk in memory with one replica, on which reads from chosen offsets fail.
type testDisk struct {
	*history
	*replica
	memory *vfs.MemFS
	// isFailing decides whether a read returns EIO.
	isFailing atomic.Pointer[func(path string, offset int64) bool]
}

func newTestDisk(t *testing.T) *testDisk {
	d := &testDisk{
		history: newHistory(t, transporttest.NewNetwork(t).AddEndpoint("node", wire.RoleStorage)), memory: newMemoryDisk(vfs.NewCrashableMem()),
	}
	testutil.RequireNoError(t, d.restart())
	t.Cleanup(func() { d.disk.close() })
	for number := range testChunkCount {
		testutil.RequireNoError(t, d.writeChunk(number))
	}
	return d
}

func (d *testDisk) writeChunk(number int) error {
	header, data := getTestChunk(number)
	return d.storeChunk(header, data, iosched.Foreground)
}

func (d *testDisk) restart() error {
	if d.replica != nil {
		d.disk.close()
	}
	opened, err := d.open(errorfs.Wrap(d.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing := d.isFailing.Load(); isFailing != nil && operation.Kind == errorfs.OpFileReadAt && (*isFailing)(operation.Path, operation.Offset) {
			return syscall.EIO
		}
		return nil
	})))
	d.replica = nil
	if err == nil {
		d.replica = opened.replicas[keptVolume]
	}
	return err
}

// failSector fails the reads of the sector at offset, and those of the whole file.
func (d *testDisk) failSector(suffix string, sectorOffset int64) {
	var wholeReadCount atomic.Int64
	d.isFailing.Store(new(func(path string, offset int64) bool {
		return strings.HasSuffix(path, suffix) && (offset == sectorOffset || (offset == 0 && wholeReadCount.Add(1) == 1))
	}))
}

func (d *testDisk) readTestChunk(number int) error {
	header, expected := getTestChunk(number)
	result, err := d.readChunk(blobapi.ReadRequest{Chunk: header.ChunkID, Length: blobapi.MaxChunkBytes})
	if err == nil && !bytes.Equal(result.data, expected) {
		return fmt.Errorf("chunk %d has other bytes than were written", number)
	}
	return err
}

func TestReadErrorDuringLoadLosesNoChunk(t *testing.T) {
	sizeBytes := testutil.RequireValue(newTestDisk(t).getChunksFileSize())
	for offset := int64(0); offset < sizeBytes; offset += 4096 {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("offset=%d,restart=%t", offset, isRestarted), func(t *testing.T) {
				d := newTestDisk(t)
				d.failSector(chunksSuffix, offset)
				testutil.RequireNoError(t, d.restart())
				testutil.RequireNoError(t, d.maintain(true, true))
				d.isFailing.Store(nil)
				if isRestarted {
					testutil.RequireNoError(t, d.restart())
				}
				testutil.RequireNoError(t, d.disk.pauseScrub(0))
				if report := d.getReport(0); report.ChunkCount != testChunkCount || report.DamagedCount != 0 {
					t.Errorf("report = %+v, expected %d intact chunks", report, testChunkCount)
				}
				for number := range testChunkCount {
					testutil.RequireNoError(t, d.readTestChunk(number))
				}
			})
		}
	}
}

func TestChunkBehindAnUnreadableHeaderIsNotCalledAbsent(t *testing.T) {
	d := newTestDisk(t)
	d.failSector(chunksSuffix, 0)
	testutil.RequireNoError(t, d.restart())
	testutil.RequireNoError(t, d.disk.pauseScrub(0))
	testutil.RequireError(t, d.readTestChunk(0), wire.ErrUnavailable)
	testutil.RequireNoError(t, d.readTestChunk(1))
	if report := d.getReport(0); report.DamagedCount != 1 {
		t.Errorf("report = %+v, expected one damaged chunk", report)
	}
	testutil.RequireNoError(t, d.rereadFailedSectors(time.Now().Add(durable.ReadErrorTimeout)))
	testutil.RequireError(t, d.readTestChunk(0), wire.ErrNotFound)
}

func TestReadErrorDuringLoadLosesNoDeletion(t *testing.T) {
	d := newTestDisk(t)
	testutil.RequireNoError(t, d.storeDecisions(blobapi.NewDeletions(blobapi.UploadID{1})))
	d.failSector(deletionsSuffix, 0)
	testutil.RequireError(t, d.restart(), syscall.EIO)
	d.isFailing.Store(nil)
	testutil.RequireNoError(t, d.restart())
	testutil.RequireError(t, d.readTestChunk(2), wire.ErrConflict)
}

func TestRemovedReplicaIsNotTakenForDamaged(t *testing.T) {
	d := newTestDisk(t)
	testutil.RequireNoError(t, d.removeFiles())
	// The scrub and the read found the replica before its removal finished.
	testutil.RequireNoError(t, d.disk.scrubFrom(scrubCursor{volume: 1}))
	testutil.RequireError(t, d.readTestChunk(0), wire.ErrUnavailable)
	if report := d.state.GetReport(); report.DamagedCount != 0 {
		t.Errorf("report = %+v, expected no damage", report)
	}
}

func TestReplacedDiskTakesNoChunkOfTheOldOne(t *testing.T) {
	d := newTestDisk(t)
	testutil.RequireNoError(t, d.memory.Rename(testDirectory, "/detached"))
	testutil.RequireNoError(t, d.memory.MkdirAll(testDirectory, 0o700))
	testutil.RequireError(t, d.writeChunk(testChunkCount), wire.ErrUnavailable)
	if names := testutil.RequireValue(d.memory.List(testDirectory)); len(names) > 0 {
		t.Errorf("the empty mount point holds %v", names)
	}
}

// The whole range of a torn record is freed, so the next record must start after it, and not where the file ends.
func TestChunkAppendedAfterATornRecordSurvivesReclamation(t *testing.T) {
	d := newTestDisk(t)
	endOffset, _ := d.state.GetProgress()
	data := make([]byte, 40_000)
	record := make([]byte, d.disk.getRecordSize(data))
	encodeRecord(record, d.volume, endOffset, blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: blobapi.UploadID{99}}}, data)
	file := testutil.RequireValue(d.memory.OpenReadWrite(d.getPath(chunksSuffix), vfs.WriteCategoryUnspecified))
	testutil.RequireNoError(t, writeAndSync(file, record[:4096], endOffset))
	testutil.RequireNoError(t, file.Close())
	testutil.RequireNoError(t, d.restart())
	testutil.RequireNoError(t, d.writeChunk(testChunkCount))
	testutil.RequireNoError(t, d.reclaimGarbage())
	testutil.RequireNoError(t, d.readTestChunk(testChunkCount))
}
