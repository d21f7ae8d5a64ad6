package database

import (
	"bufio"
	"errors"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A paced table is written at up to 64 MiB/s. Unpaced, it takes several hundred,
	// and the syncs of every log on the disk wait behind it.
	pacingStepBytes    = 256 << 10
	pacingStepInterval = 4 * time.Millisecond
	// maxPacedSublevelCount is the depth of level 0 beyond which compactions are behind.
	maxPacedSublevelCount = 30
)

// isPacingAllowed reports whether nothing waits for an import, or for flushes or compactions to catch up.
func (d *Database) isPacingAllowed() bool {
	return d.ctx.Err() == nil && !d.isImporting.Load() && d.sublevelCount.Load() <= maxPacedSublevelCount &&
		sumBufferBytes(d.listFrozenBuffers()) < maxBufferBytes
}

// pacedFS spreads the writes of each table over time while isAllowed returns true.
type pacedFS struct {
	vfs.FS
	isAllowed func() bool
}

func (f *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || (filepath.Ext(name) != TableExtension && filepath.Ext(name) != pendingExtension) {
		return file, err
	}
	paced := &pacedFile{File: file, isAllowed: f.isAllowed}
	return &bufferedFile{File: paced, buffer: bufio.NewWriterSize(paced, pacingStepBytes)}, nil
}

// bufferedFile combines sequential writes. Pebble makes one system call for each 4 KiB.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f *bufferedFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }

type pacedFile struct {
	vfs.File
	isAllowed     func() bool
	stepBytes     int
	stepStartedAt time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if f.stepBytes += len(data); f.stepBytes >= pacingStepBytes {
		if f.isAllowed() {
			time.Sleep(pacingStepInterval - time.Since(f.stepStartedAt))
		}
		f.stepBytes, f.stepStartedAt = 0, time.Now()
	}
	return f.File.Write(data)
}
