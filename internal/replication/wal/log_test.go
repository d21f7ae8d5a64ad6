package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const (
	testDirectory    = "/data/log"
	testSegmentBytes = 8 * blockBytes
)

type storedRecord struct {
	address Address
	content string
}

func openTestLog(filesystem vfs.FS, directory string) (log *Log, replayed []storedRecord, err error) {
	log, err = Open(Config{
		FS: filesystem, Directory: directory, SegmentBytes: testSegmentBytes,
		Replay: func(address Address, record []byte) error {
			replayed = append(replayed, storedRecord{address, string(record)})
			return nil
		},
		ObserveSync:    func(int, time.Duration) {},
		ObserveFailure: func(error) {},
	})
	return log, replayed, err
}

// appendTestRecord appends up to three blocks that are unique to number.
func appendTestRecord(log *Log, number int) storedRecord {
	content := strings.Repeat(fmt.Sprintf("record%04d", number), 1+number*377%1000)
	address, _ := log.Append([]byte(content), nil)
	return storedRecord{address, content}
}

// workload appends, retires, recycles and reopens, and records what the log has
// promised so far.
type workload struct {
	mutex         sync.Mutex
	records       []storedRecord
	syncedCount   int
	retiredBefore SegmentID
}

func (w *workload) update(modify func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	modify()
}

func (w *workload) run(filesystem vfs.FS) error {
	for range 2 {
		log, _, err := openTestLog(filesystem, testDirectory)
		if err != nil {
			return err
		}
		for step := 0; step < 10 && err == nil; step++ {
			err = w.runStep(log)
		}
		if err := errors.Join(err, log.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (w *workload) runStep(log *Log) error {
	for range 2 {
		w.update(func() { w.records = append(w.records, appendTestRecord(log, len(w.records))) })
	}
	if err := log.Sync(); err != nil {
		return err
	}
	_, active := log.GetReplayRange()
	w.update(func() { w.syncedCount, w.retiredBefore = len(w.records), active-1 })
	err := log.RetireBefore(active - 1)
	for _, segment := range log.ListSegments() {
		if segment.IsRetired {
			err = errors.Join(err, log.Free(segment.ID))
		}
	}
	return err
}

// checkRecovery asserts that disk replays consecutive records that include all
// promised ones, and that it accepts and keeps another.
func (w *workload) checkRecovery(disk vfs.FS) error {
	log, replayed, err := openTestLog(disk, testDirectory)
	if err != nil {
		return err
	}
	added := appendTestRecord(log, 9999)
	if err := errors.Join(log.Sync(), log.Close()); err != nil {
		return err
	}
	for _, record := range w.records[:w.syncedCount] {
		if record.address.Segment >= w.retiredBefore && !slices.Contains(replayed, record) {
			return fmt.Errorf("the synced record at %+v is lost", record.address)
		}
	}
	if len(replayed) > 0 {
		if start := slices.Index(w.records, replayed[0]); start < 0 || !slices.Equal(replayed, w.records[start:][:len(replayed)]) {
			return errors.New("the replayed records are not consecutive")
		}
	}
	log, again, err := openTestLog(disk, testDirectory)
	if err != nil {
		return err
	}
	if !slices.Equal(again, append(replayed, added)) {
		err = errors.New("the second replay differs from the first")
	}
	return errors.Join(err, log.Close())
}

func TestCrashAtEveryOperation(t *testing.T) {
	disk, state, random := vfs.NewCrashableMem(), &workload{}, rand.New(rand.NewPCG(1, 1))
	testutil.RequireNoError(t, state.run(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		state.update(func() {
			for _, percent := range []int{0, 30, 50, 70, 100} {
				crashedDisk := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
				if err := state.checkRecovery(crashedDisk); err != nil {
					t.Errorf("crash before %+v that keeps %d%% of unsynced data: %v", operation, percent, err)
				}
			}
		})
		return nil
	}))))
}

func TestErrorAtEveryOperation(t *testing.T) {
	for failingIndex := int64(1); ; failingIndex++ {
		disk, state := vfs.NewCrashableMem(), &workload{}
		var operationCount atomic.Int64
		err := state.run(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount.Add(1) == failingIndex {
				return errorfs.ErrInjected
			}
			return nil
		})))
		if err != nil && !errors.Is(err, errorfs.ErrInjected) {
			t.Fatalf("failingIndex %d: %v", failingIndex, err)
		}
		if err := state.checkRecovery(disk.CrashClone(vfs.CrashCloneCfg{})); err != nil {
			t.Fatalf("failingIndex %d: %v", failingIndex, err)
		}
		if operationCount.Load() < failingIndex {
			return
		}
	}
}

// createTestLog returns a closed log of several segments.
func createTestLog(t testing.TB) (disk *vfs.MemFS, records []storedRecord) {
	disk = vfs.NewCrashableMem()
	log, _, err := openTestLog(disk, testDirectory)
	testutil.RequireNoError(t, err)
	for number := range 12 {
		records = append(records, appendTestRecord(log, number))
		testutil.RequireNoError(t, log.Sync())
	}
	// Close writes the confirmation of this record.
	records = append(records, appendTestRecord(log, len(records)))
	testutil.RequireNoError(t, log.Close())
	return disk, records
}

func getSegmentPath(disk vfs.FS, id SegmentID) string {
	return (&segmentSet{fs: disk, directory: testDirectory}).getPath(id, segmentSuffix)
}

func TestDamageToSyncedRecordsIsCorruption(t *testing.T) {
	original, records := createTestLog(t)
	checkDamage := func(description, path string, damage func(data []byte) []byte) {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		data, err := readFile(disk, path, nil)
		testutil.RequireNoError(t, errors.Join(err, disk.Remove(path)))
		if data = damage(data); data != nil {
			testutil.RequireNoError(t, durable.ReplaceFile(disk, path, data))
		}
		if _, _, err := openTestLog(disk, testDirectory); !errors.Is(err, wire.ErrCorrupt) {
			t.Errorf("%s of %s: error = %v, expected ErrCorrupt", description, path, err)
		}
	}
	checkOffset := func(path string, offset int) {
		checkDamage("removal", path, func([]byte) []byte { return nil })
		checkDamage(fmt.Sprint("bit flip at offset ", offset), path, func(data []byte) []byte {
			data[offset] ^= 1
			return data
		})
	}
	checkOffset(original.PathJoin(testDirectory, manifestFileName), 3)
	for _, record := range records {
		path, offset := getSegmentPath(original, record.address.Segment), int(record.address.Offset)
		for _, distance := range []int{-recordHeaderBytes - batchHeaderBytes, -20, -1, 0, len(record.content) - 1} {
			checkOffset(path, offset+distance)
		}
		if record.address.Segment < records[len(records)-1].address.Segment {
			checkDamage(fmt.Sprint("truncation at offset ", offset), path, func(data []byte) []byte { return data[:offset] })
		}
	}
}

// The operating system's filesystem adds direct I/O and the page cache.
func TestReadsRaceWithRecycling(t *testing.T) {
	log, _, err := openTestLog(vfs.Default, t.TempDir())
	testutil.RequireNoError(t, err)
	defer log.Close()
	var readers sync.WaitGroup
	defer readers.Wait()
	state := &workload{}
	for range 30 {
		testutil.RequireNoError(t, state.runStep(log))
		records := state.records
		newest := records[len(records)-1]
		testutil.RequireNoError(t, log.ReadAt(newest.address.Segment, int64(newest.address.Offset), make([]byte, 1)))
		readers.Go(func() {
			for _, record := range slices.Backward(records) {
				if _, err := log.Read(NewLocation(record.address, 0, []byte(record.content))); err != nil && !errors.Is(err, ErrSegmentFreed) {
					t.Error(err)
				}
			}
		})
	}
	if err := log.ReadAt(1, 0, make([]byte, 1)); !errors.Is(err, ErrSegmentFreed) {
		t.Errorf("read error = %v, expected ErrSegmentFreed", err)
	}
	if first, _ := log.GetReplayRange(); log.Free(first) == nil {
		t.Errorf("unretired segment %d was freed", first)
	}
}

func TestPositionRevealsOlderCopy(t *testing.T) {
	disk, _ := createTestLog(t)
	olderCopy := disk.CrashClone(vfs.CrashCloneCfg{})
	log, _, err := openTestLog(disk, testDirectory)
	testutil.RequireNoError(t, err)
	copyFromSameBoot := disk.CrashClone(vfs.CrashCloneCfg{})
	testutil.RequireNoError(t, log.Sync())
	watermark := log.GetPosition()
	testutil.RequireNoError(t, log.Close())
	for candidate, expected := range map[*vfs.MemFS]bool{olderCopy: true, copyFromSameBoot: true, vfs.NewMem(): true, disk: false} {
		log, _, err := openTestLog(candidate, testDirectory)
		testutil.RequireNoError(t, err)
		if position := log.GetPositionAtOpen(); position.IsBehind(watermark) != expected {
			t.Errorf("%+v.IsBehind(%+v) = %t", position, watermark, !expected)
		}
		testutil.RequireNoError(t, log.Close())
	}
}

// FuzzReplaySegment overwrites part of a segment. A replay may fail or end
// early, but it never returns anything except a prefix of the records.
func FuzzReplaySegment(f *testing.F) {
	queue := batchQueue{alignmentBytes: blockBytes, segmentBytes: testSegmentBytes, segment: 1}
	records := [][]byte{[]byte("first"), bytes.Repeat([]byte("second"), 1000), []byte("third")}
	var original []byte
	for _, record := range records {
		queue.reserve(len(record)).appendRecord(record)
		original = append(original, queue.pop().encode(7)...)
	}
	f.Add(uint16(0), []byte{})
	f.Add(uint16(blockBytes+batchHeaderBytes), []byte{0xff})
	f.Fuzz(func(t *testing.T, offset uint16, replacement []byte) {
		data := slices.Clone(original)
		copy(data[int(offset)%len(data):], replacement)
		count := 0
		replayer := segmentReplayer{logID: 7, nextSequence: 1, replay: func(_ Address, record []byte) error {
			if count++; count > len(records) || !bytes.Equal(record, records[count-1]) {
				t.Fatalf("record %d differs from what was written", count)
			}
			return nil
		}}
		err := replayer.replaySegment(1, data)
		if salvagedCount := len(SalvageRecords(data)); salvagedCount < count || bytes.Equal(data, original) && count != len(records) {
			t.Fatalf("replayed %d and salvaged %d records with error %v", count, salvagedCount, err)
		}
	})
}

func TestRecycleLimitBoundsTheFreedFiles(t *testing.T) {
	const raisedLimit = 2 * minRecycleLimit
	directory := t.TempDir()
	log, _, err := openTestLog(vfs.Default, directory)
	testutil.RequireNoError(t, err)
	defer log.Close()
	expectFreedFiles := func(expected int) {
		t.Helper()
		if paths, err := filepath.Glob(filepath.Join(directory, "*"+recycledSuffix)); len(paths) != expected {
			t.Fatalf("%d freed files, error = %v, expected %d", len(paths), err, expected)
		}
	}
	for range raisedLimit + 2 {
		log.Append(make([]byte, testSegmentBytes-blockBytes), nil)
	}
	first, active := log.GetReplayRange()
	testutil.RequireNoError(t, errors.Join(log.RetireBefore(active), log.SetRecycleLimit(raisedLimit*testSegmentBytes)))
	for id := first; id < active; id++ {
		testutil.RequireNoError(t, log.Free(id))
	}
	expectFreedFiles(raisedLimit)
	testutil.RequireNoError(t, log.SetRecycleLimit(0))
	expectFreedFiles(minRecycleLimit)
}
