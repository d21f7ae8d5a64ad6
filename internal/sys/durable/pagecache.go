package durable

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropCachedPages makes the next reads of file come from its device, except where
// it has unsynced writes. The page cache may hold what the device has lost, or what
// a failed sync never stored.
func DropCachedPages(file interface{ Fd() uintptr }) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
