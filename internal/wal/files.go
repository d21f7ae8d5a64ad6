package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/wire"
)

// CreateDirectory durably creates directory and its missing ancestors.
func CreateDirectory(filesystem vfs.FS, directory string) error {
	if _, err := filesystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filesystem.PathDir(directory)
	if parent != directory {
		if err := CreateDirectory(filesystem, parent); err != nil {
			return err
		}
	}
	if err := filesystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return syncDirectory(filesystem, parent)
}

func syncDirectory(filesystem vfs.FS, directory string) error {
	file, err := filesystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func syncFile(filesystem vfs.FS, path string) error {
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), file.Close())
}

// readFile returns the content of path, reusing buffer.
func readFile(filesystem vfs.FS, path string, buffer []byte) (data []byte, err error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data = slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(file, data)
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

// replaceFile atomically and durably sets the content of path.
func replaceFile(filesystem vfs.FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := filesystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := filesystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return syncDirectory(filesystem, filesystem.PathDir(path))
}
