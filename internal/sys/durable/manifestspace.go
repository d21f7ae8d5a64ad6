package durable

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifestReserveBytes holds the edits of every compaction and ingestion that can
// still finish between the report of a full disk and the closing of the database.
const manifestReserveBytes = 1 << 20

const manifestPrefix = "MANIFEST-"

// NewReservingFS returns filesystem with the disk space of Pebble's manifest allocated ahead of its writes.
// Pebble survives a full disk everywhere else, but must end the process if it cannot
// append to the manifest. onFull must close the database, because the reserve is running out.
func NewReservingFS(filesystem vfs.FS, onFull func(error)) vfs.FS {
	return &reservingFS{FS: filesystem, onFull: onFull}
}

type reservingFS struct {
	vfs.FS
	onFull func(error)
}

func (f *reservingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(f.PathBase(path), manifestPrefix) {
		return file, err
	}
	reserving := &reservingFile{File: file, onFull: f.onFull}
	if err := reserving.reserve(0); err != nil {
		f.onFull(err) // Pebble also ends the process if it cannot create a manifest.
	}
	return reserving, nil
}

// CheckManifestSpace fails with syscall.ENOSPC unless the manifest that Pebble writes when it opens
// the database in directory fits on the disk, together with its reserve. It creates and removes temporaryPath.
func CheckManifestSpace(filesystem vfs.FS, directory, temporaryPath string) error {
	names, err := filesystem.List(directory)
	if err != nil {
		return err
	}
	sizeBytes := 0
	for _, name := range names {
		if !strings.HasPrefix(name, manifestPrefix) {
			continue
		}
		info, err := filesystem.Stat(filesystem.PathJoin(directory, name))
		if err != nil {
			return err
		}
		sizeBytes = max(sizeBytes, int(info.Size()))
	}
	file, err := filesystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join((&reservingFile{File: file}).reserve(sizeBytes), file.Close(), filesystem.Remove(temporaryPath))
}

type reservingFile struct {
	vfs.File
	onFull                      func(error)
	writtenBytes, reservedBytes int64
}

// reserve makes room for sizeBytes and the reserve. It ignores a filesystem that cannot preallocate.
func (f *reservingFile) reserve(sizeBytes int) error {
	if f.writtenBytes += int64(sizeBytes); f.writtenBytes+manifestReserveBytes/2 <= f.reservedBytes {
		return nil
	}
	if err := f.Preallocate(0, f.writtenBytes+manifestReserveBytes); errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("reserve space for the database's manifest: %w", err)
	}
	f.reservedBytes = f.writtenBytes + manifestReserveBytes
	return nil
}

func (f *reservingFile) Write(data []byte) (int, error) {
	if err := f.reserve(len(data)); err != nil {
		f.onFull(err)
	}
	return f.File.Write(data)
}
