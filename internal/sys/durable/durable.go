// Package durable changes files and directories so that the change survives a
// power loss.
package durable

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadErrorTimeout is how long a sector must stay unreadable before its content counts as
// lost. A device also returns EIO while its link or controller is reset.
const ReadErrorTimeout = time.Hour

// CreateDirectory creates directory and its missing ancestors, which only the
// owner can enter.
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
	return SyncDirectory(filesystem, parent)
}

// SyncDirectory persists the creations, renames and removals in directory.
func SyncDirectory(filesystem vfs.FS, directory string) error {
	file, err := filesystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReplaceFile atomically sets the content of path.
func ReplaceFile(filesystem vfs.FS, path string, content []byte) error {
	temporaryPath := path + ".tmp"
	file, err := filesystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := filesystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(filesystem, filesystem.PathDir(path))
}
