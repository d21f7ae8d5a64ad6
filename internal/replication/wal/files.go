package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/harbornote/shredstore/internal/sys/durable"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func syncFile(filesystem vfs.FS, path string) error {
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), file.Close())
}

// readFile returns the content of path on the device, reusing buffer.
func readFile(filesystem vfs.FS, path string, buffer []byte) (data []byte, err error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err := errors.Join(err, durable.DropCachedPages(file)); err != nil {
		return nil, err
	}
	data = slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	length, err := io.ReadFull(file, data)
	// After a failed append, ext4 answers reads of its range with EIO until the filesystem is mounted again.
	if errors.Is(err, syscall.EIO) && durable.IsUnallocatedFrom(file, int64(length)) {
		return data[:length], nil
	}
	return data, classifyReadError(err)
}

// classifyReadError marks as wire.ErrCorrupt the errors that a retry cannot fix.
func classifyReadError(err error) error {
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("the file is truncated or missing: %w", wire.ErrCorrupt)
	case errors.Is(err, syscall.EIO):
		return fmt.Errorf("%w: %w", err, wire.ErrCorrupt)
	}
	return err
}
