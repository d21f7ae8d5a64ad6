package engine

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// compactionCategory is Pebble's name for the output of a compaction.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// compactionReadBytes is the size of a compaction's reads from the disk.
	compactionReadBytes = 512 << 10
	tableExtension      = ".sst"
)

// schedulingFS passes the I/O of Pebble's compactions through the device's scheduler.
type schedulingFS struct {
	vfs.FS
	scheduler *iosched.Scheduler
	// getUrgency is the argument of Scheduler.NewDeferringPacer.
	getUrgency func() float64
}

func (f schedulingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return fileio.ScheduleWrites(file, f.scheduler, fileio.FixClass(iosched.IndexCompaction), f.scheduler.NewDeferringPacer(f.getUrgency, maxDeferredCompactionUrgency)), nil
}

// Remove frees the blocks of a table gradually. Pebble removes one only when it has no reader.
func (f schedulingFS) Remove(path string) error {
	if filepath.Ext(path) != tableExtension {
		return f.FS.Remove(path)
	}
	return durable.RemoveGradually(f.FS, path)
}

// Open recognizes the input of a compaction by its request for the kernel's readahead, and replaces
// that. The kernel may read megabytes at once, which a log sync would wait for.
func (f schedulingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !slices.Contains(options, vfs.SequentialReadsOption) {
		return f.FS.Open(path, options...)
	}
	file, err := f.FS.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	return &compactionInput{File: file, scheduler: f.scheduler}, nil
}

// compactionInput is a table that one goroutine reads at ascending offsets.
type compactionInput struct {
	vfs.File
	scheduler *iosched.Scheduler
	// loadedEnd is the offset up to which the file has been requested from the disk.
	loadedEnd int64
}

func (f *compactionInput) ReadAt(buffer []byte, offset int64) (readBytes int, err error) {
	if offset+int64(len(buffer)) <= f.loadedEnd {
		return f.File.ReadAt(buffer, offset)
	}
	f.loadedEnd = offset + compactionReadBytes
	err = f.scheduler.Run(context.Background(), iosched.IndexCompaction, compactionReadBytes, func() (err error) {
		_ = f.Prefetch(offset, compactionReadBytes) // The read reports any error.
		readBytes, err = f.File.ReadAt(buffer, offset)
		return err
	})
	return readBytes, err
}
