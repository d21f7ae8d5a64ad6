package simdisk

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// file implements durable.File.
type file struct {
	process    *Process
	handle     *os.File
	inode      uint64
	accessFlag int
	// exposed is the result of Fd, or -1. It has its own flags, so O_DIRECT does not affect handle.
	exposed int
	// position is that of Read and Write.
	position int64
}

func (f *file) Name() string { return f.handle.Name() }

func (f *file) Fd() uintptr {
	var descriptor int
	if err := f.process.runLocked(func() (err error) {
		if f.exposed < 0 {
			f.exposed, err = unix.Open(formatDescriptorPath(f.handle), f.accessFlag|unix.O_CLOEXEC, 0)
		}
		descriptor = f.exposed
		return err
	}); err != nil {
		return vfs.InvalidFd
	}
	return uintptr(descriptor)
}

func (f *file) Close() error {
	return f.process.runLocked(func() (err error) {
		delete(f.process.files, f)
		if f.exposed >= 0 {
			f.exposed, err = -1, unix.Close(f.exposed)
		}
		return errors.Join(err, f.handle.Close())
	})
}

func (f *file) Stat() (fs.FileInfo, error) {
	defer f.process.blockIfKilled()
	return f.handle.Stat()
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.process.blockIfKilled()
	return f.handle.ReadAt(buffer, offset)
}

func (f *file) Read(buffer []byte) (int, error) {
	length, err := f.ReadAt(buffer, f.position)
	if f.position += int64(length); length > 0 {
		return length, nil
	}
	return 0, err
}

func (f *file) WriteAt(data []byte, offset int64) (length int, err error) {
	time.Sleep(time.Until(f.process.disk.getCondition().WritesResumeAt))
	err = f.process.runLocked(func() error {
		if err := f.process.disk.condition.WriteError; err != nil {
			return &fs.PathError{Op: "write", Path: f.Name(), Err: err}
		}
		f.process.disk.consumeBandwidthLocked(len(data))
		tracked, err := f.process.disk.trackFileLocked(f)
		if err == nil {
			err = tracked.recordWrite(offset, int64(len(data)))
		}
		if err == nil {
			length, err = f.handle.WriteAt(data, offset)
		}
		return err
	})
	return length, err
}

func (f *file) Write(data []byte) (int, error) {
	length, err := f.WriteAt(data, f.position)
	f.position += int64(length)
	return length, err
}

// Sync covers the writes that precede the call.
func (f *file) Sync() error {
	disk, startedAt := f.process.disk, time.Now()
	var records []*undoRecord
	var children []*unsyncedFile
	var busyUntil time.Time
	_ = f.process.runLocked(func() error {
		records, children = disk.listUnsyncedLocked(f.inode)
		busyUntil = disk.busyUntil
		return nil
	})
	time.Sleep(time.Until(busyUntil))
	time.Sleep(time.Until(disk.getCondition().SyncsResumeAt))
	time.Sleep(minSyncDuration + rand.N(minSyncDuration))
	for !f.process.isKilled.Load() && time.Since(startedAt) < disk.getCondition().SyncDelay {
		time.Sleep(min(conditionPollInterval, disk.getCondition().SyncDelay-time.Since(startedAt)))
	}
	f.reportSync()
	defer f.reportSync()
	return f.process.runLocked(func() error {
		if err := disk.condition.WriteError; err != nil {
			return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
		disk.markSyncedLocked(f.inode, records, children)
		return nil
	})
}

func (f *file) reportSync() {
	f.process.blockIfKilled()
	if observe := f.process.disk.getCondition().ObserveSync; observe != nil {
		observe(f.Name())
	}
	f.process.blockIfKilled()
}

func (f *file) SyncData() error { return f.Sync() }

// vfsFile implements vfs.File.
type vfsFile struct{ *file }

func (vfsFile) Preallocate(_, _ int64) error          { return nil }
func (vfsFile) Prefetch(_, _ int64) error             { return nil }
func (vfsFile) SyncTo(int64) (isFull bool, err error) { return false, nil }

func (f vfsFile) Stat() (vfs.FileInfo, error) {
	info, err := f.file.Stat()
	if err != nil {
		return nil, err
	}
	return fileInfo{info}, nil
}

type fileInfo struct{ fs.FileInfo }

func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
