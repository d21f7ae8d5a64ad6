package repository

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// A directory's reserve is 1/reserveDivisor of its filesystem, up to these limits.
const (
	reserveDivisor       = 8
	maxReserveBytes      = 1 << 30
	maxReserveInodeCount = 100_000
)

// ErrFull means that the repository has no space for a file.
var ErrFull = fmt.Errorf("the repository is full: %w", wire.ErrQuota)

// PutOutsideReserve is files.Put, but fails with ErrFull if the file would use the space or
// the inodes that data backups leave to the key archive, on which receipts depend. A bucket
// does not report its free space, so it has no reserve.
func PutOutsideReserve(ctx context.Context, files Repository, name string, content []byte, options WriteOptions) error {
	if b, isBucket := files.(*bucket); isBucket {
		return b.writeFile(ctx, name, content, options)
	}
	local, isDirectory := files.(*directory)
	if !isDirectory {
		return files.Put(ctx, name, content)
	}
	if err := local.checkReserve(len(content)); err != nil {
		return err
	}
	// Concurrent writers may all have passed the first check.
	return local.putFile(ctx, name, content, func() error { return local.checkReserve(0) })
}

func (d *directory) checkReserve(addedBytes int) error {
	var usage unix.Statfs_t
	if unix.Statfs(d.root, &usage) != nil || usage.Blocks == 0 {
		return nil // The write itself reports a directory that is missing.
	}
	freeBytes := int64(usage.Bavail) * usage.Bsize
	if reserveBytes := min(int64(usage.Blocks)*usage.Bsize/reserveDivisor, maxReserveBytes); freeBytes-int64(addedBytes) < reserveBytes {
		return fmt.Errorf("%s has %d bytes free, and %d are reserved for the key archive: %w", d.root, freeBytes, reserveBytes, ErrFull)
	}
	if reserveCount := min(usage.Files/reserveDivisor, maxReserveInodeCount); usage.Ffree < reserveCount {
		return fmt.Errorf("%s has %d inodes free, and %d are reserved for the key archive: %w", d.root, usage.Ffree, reserveCount, ErrFull)
	}
	return nil
}

// CheckSpace writes and deletes a file of sizeBytes, as PutOutsideReserve does.
func CheckSpace(ctx context.Context, files Repository, sizeBytes int) error {
	name, content := generateProbeName(), make([]byte, sizeBytes)
	_, _ = rand.Read(content) // The repository may compress files.
	err := PutOutsideReserve(ctx, files, name, content, WriteOptions{})
	if err == nil {
		_ = DeleteAllVersions(ctx, files, name) // A probe that remains is ignored.
	}
	return err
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
