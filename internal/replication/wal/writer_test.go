package wal

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// shortWriteFS stores only the first block of a longer write, and then returns ENOSPC.
type shortWriteFS struct{ vfs.FS }

type shortWriteFile struct{ vfs.File }

func (f shortWriteFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return shortWriteFile{file}, err
}

func (f shortWriteFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return shortWriteFile{file}, err
}

func (f shortWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	length, err := f.File.WriteAt(data[:min(len(data), blockBytes)], offset)
	if err == nil && length < len(data) {
		err = syscall.ENOSPC
	}
	return length, err
}

func TestFailedWriteIsNotReportedAsDamage(t *testing.T) {
	log, _, err := openTestLog(shortWriteFS{vfs.NewMem()}, testDirectory)
	testutil.RequireNoError(t, err)
	log.Append([]byte("acknowledged"), nil)
	testutil.RequireNoError(t, log.Sync())
	log.Append(bytes.Repeat([]byte{1}, 2*blockBytes), nil)
	if err := log.Sync(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Sync returned %v, expected ENOSPC", err)
	}
	testutil.RequireNoError(t, log.Close())

	var records []string
	config := log.config
	config.Replay = func(_ Address, record []byte) error {
		records = append(records, string(record))
		return nil
	}
	config.ObserveDamagedBatch = func() { t.Error("the replay reported the failed write as a damaged batch") }
	log, err = Open(config)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Close())
	if expected := []string{"acknowledged"}; !slices.Equal(records, expected) {
		t.Errorf("records = %q, expected %q", records, expected)
	}
}

// scheduledFS gives a log a scheduler that the test controls.
type scheduledFS struct {
	vfs.FS
	scheduler *iosched.Scheduler
}

func (f scheduledFS) GetScheduler() *iosched.Scheduler { return f.scheduler }

func TestBusyLogReplaysPreloadedSegments(t *testing.T) {
	directory := t.TempDir()
	var expected []storedRecord
	for bootCount := range 4 {
		// In virtual time the log stays busy however slow the disk is.
		virtualtime.RunInProcess(t, func(t *testing.T) {
			filesystem := scheduledFS{FS: vfs.Default, scheduler: new(iosched.Scheduler)}
			for range 3 {
				time.Sleep(100 * time.Millisecond)
				filesystem.scheduler.RecordLogWrite(1 << 30)
			}
			log, replayed, err := openTestLog(filesystem, directory)
			testutil.RequireNoError(t, err)
			if !slices.Equal(replayed, expected) {
				t.Errorf("boot %d replayed %d records, expected the %d appended ones", bootCount, len(replayed), len(expected))
			}
			// More than half of a segment starts the preparation of the next, which every other boot also writes to.
			for number := range 1 + bootCount%2 {
				content := bytes.Repeat([]byte{byte(1 + number)}, testSegmentBytes*5/8)
				address, _ := log.Append(content, nil)
				expected = append(expected, storedRecord{address, string(content)})
				testutil.RequireNoError(t, log.Sync())
			}
			testutil.RequireNoError(t, log.Close())
			segments := log.ListSegments()
			if prepared := segments[len(segments)-1]; prepared.Bytes != testSegmentBytes {
				t.Errorf("prepared segment %d has %d bytes, expected %d", prepared.ID, prepared.Bytes, testSegmentBytes)
			}
		})
	}
	testutil.RequireNoError(t, VerifyDirectory(directory))
}
