package repository

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// A directory's reserve is 1/reserveDivisor of its filesystem, up to maxReserveBytes.
const (
	reserveDivisor  = 8
	maxReserveBytes = 1 << 30
)

// ErrFull means that the repository has no space for a file.
var ErrFull = fmt.Errorf("the repository is full: %w", wire.ErrQuota)

// CheckReserve fails with ErrFull if writing sizeBytes to files would use the space
// that data backups leave to the key archive, on which receipts depend. A bucket
// does not report its free space, so it always passes.
func CheckReserve(files Repository, sizeBytes int) error {
	local, isDirectory := files.(*directory)
	var usage unix.Statfs_t
	if !isDirectory || unix.Statfs(local.root, &usage) != nil || usage.Blocks == 0 {
		return nil // The write itself reports a directory that is missing.
	}
	freeBytes := int64(usage.Bavail) * usage.Bsize
	if reserveBytes := min(int64(usage.Blocks)*usage.Bsize/reserveDivisor, maxReserveBytes); freeBytes-int64(sizeBytes) < reserveBytes {
		return fmt.Errorf("%s has %d bytes free, of which %d are reserved for the key archive: %w", local.root, freeBytes, reserveBytes, ErrFull)
	}
	return nil
}

// IsFull reports whether err means that the repository is out of space or quota.
func IsFull(err error) bool {
	return errors.Is(err, wire.ErrQuota) || errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT)
}

// CheckEmptyDirectory fails unless directoryPath is absolute, and is an empty directory
// or mount point, or does not exist.
func CheckEmptyDirectory(directoryPath string) error {
	if !filepath.IsAbs(directoryPath) {
		return fmt.Errorf("directory %q is not an absolute path: %w", directoryPath, wire.ErrInvalid)
	}
	entries, err := os.ReadDir(directoryPath)
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return fmt.Errorf("directory %s holds %q, expected it to be empty or a copy of this cluster's repository: %w", directoryPath, entry.Name(), wire.ErrInvalid)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
