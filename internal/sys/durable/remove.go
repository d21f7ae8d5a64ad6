package durable

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	removalStepBytes = 2 << 20
	removalStepDelay = 3 * time.Millisecond
)

// RemoveGradually removes a file that nothing has open, and frees its blocks in steps.
// A filesystem that discards freed blocks would otherwise occupy the disk for tens of
// milliseconds, during which no sync finishes.
func RemoveGradually(filesystem vfs.FS, path string) error {
	if info, err := filesystem.Stat(path); err != nil || info.Size() <= removalStepBytes {
		return filesystem.Remove(path)
	}
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// The removal is synced first, so that a crash cannot bring back a truncated file.
	if err = filesystem.Remove(path); err == nil {
		err = SyncDirectory(filesystem, filesystem.PathDir(path))
	}
	if err == nil && file.Fd() != vfs.InvalidFd {
		truncateInSteps(int(file.Fd()))
	}
	return errors.Join(err, file.Close())
}

// truncateInSteps skips a file with another hard link. It stops at an error, because
// closing the file frees the rest.
func truncateInSteps(descriptor int) {
	var status unix.Stat_t
	if unix.Fstat(descriptor, &status) != nil || status.Nlink > 0 {
		return
	}
	for size := status.Size - removalStepBytes; size > 0 && unix.Ftruncate(descriptor, size) == nil; size -= removalStepBytes {
		time.Sleep(removalStepDelay)
	}
}
