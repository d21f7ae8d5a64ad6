package testutil

import (
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FullManifestFS is a disk on which Pebble's manifest can grow only into preallocated space once IsFull is set.
type FullManifestFS struct {
	vfs.FS
	IsFull atomic.Bool
}

type fullManifestFile struct {
	vfs.File
	fs                           *FullManifestFS
	writtenBytes, allocatedBytes int64
}

type unallocatableFile struct{ vfs.File }

func (unallocatableFile) Preallocate(_, _ int64) error { return syscall.ENOSPC }

// Create implements vfs.FS.
func (f *FullManifestFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if strings.Contains(path, "MANIFEST") {
		file = &fullManifestFile{File: file, fs: f}
	} else if err == nil && f.IsFull.Load() {
		file = unallocatableFile{file}
	}
	return file, err
}

func (f *fullManifestFile) Preallocate(offset, length int64) error {
	if f.fs.IsFull.Load() {
		return syscall.ENOSPC
	}
	f.allocatedBytes = offset + length
	return nil
}

func (f *fullManifestFile) Write(data []byte) (int, error) {
	if f.writtenBytes += int64(len(data)); f.fs.IsFull.Load() && f.writtenBytes > f.allocatedBytes {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}
