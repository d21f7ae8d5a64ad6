package seal

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

// Locate replaces only a file that has no name left. A file that was moved or whose
// file system was unmounted still exists, so a new one would be its copy.
func (d fileDevice) Locate(mayChangeMedium bool) (Device, error) {
	var opened, named unix.Stat_t
	if err := unix.Fstat(int(d.Fd()), &opened); err != nil {
		return nil, os.NewSyscallError("fstat", err)
	}
	if unix.Stat(d.Name(), &named) == nil && named.Dev == opened.Dev && named.Ino == opened.Ino {
		// A restart fails on a file system that has become read-only, although reads succeed.
		if err := unix.Access(d.Name(), unix.W_OK); err != nil {
			return nil, &fs.PathError{Op: "write", Path: d.Name(), Err: err}
		}
		return nil, errors.Join(preallocateSlots(d.File), durable.DropCachedPages(d.File))
	}
	directory := filepath.Dir(d.Name())
	current, err := describeFileSystem(directory)
	switch {
	case err != nil:
		return nil, err
	case !mayChangeMedium && (opened.Nlink > 0 || current.device != d.fileSystem.device):
		return nil, fmt.Errorf("%w: %s was moved, unmounted or covered by another mount", ErrDetached, d.Name())
	case current.isVolatile && !d.fileSystem.isVolatile:
		return nil, fmt.Errorf("%w: %s is now on a file system in memory", ErrDetached, directory)
	}
	replacement, err := openFileDevice(d.opener, directory)
	if err != nil {
		return nil, err
	}
	return replacement, nil
}

type fileSystem struct {
	device     uint64
	isVolatile bool
}

// describeFileSystem describes the file system on which path is or would be created.
func describeFileSystem(path string) (fileSystem, error) {
	var status unix.Stat_t
	var usage unix.Statfs_t
	err := errors.Join(unix.Stat(path, &status), unix.Statfs(path, &usage))
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return describeFileSystem(parent)
	}
	if err != nil {
		return fileSystem{}, fmt.Errorf("find the file system of %s: %w", path, err)
	}
	return fileSystem{device: status.Dev, isVolatile: usage.Type == unix.TMPFS_MAGIC || usage.Type == unix.RAMFS_MAGIC}, nil
}

// IsVolatile reports whether directory is, or would be created, on tmpfs or ramfs,
// which a reboot empties.
func IsVolatile(directory string) (bool, error) {
	resolved, err := resolvePath(directory)
	if err != nil {
		return false, err
	}
	described, err := describeFileSystem(resolved)
	return described.isVolatile, err
}

// CheckDirectory fails with wire.ErrInvalid if directory is, after resolving
// symbolic links, inside any non-empty element of copiedDirectories.
func CheckDirectory(directory string, copiedDirectories ...string) error {
	resolved, err := resolvePath(directory)
	if err != nil {
		return err
	}
	for _, copied := range copiedDirectories {
		ancestor, err := resolveCopiedPath(copied)
		if err != nil {
			return err
		}
		if relative, err := filepath.Rel(ancestor, resolved); copied != "" && err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("seal directory %s is inside %s, a copy of which would undo erasures: %w",
				directory, copied, wire.ErrInvalid)
		}
	}
	return nil
}

// resolveTimeout bounds how long a hung mount delays the start of a key node.
const resolveTimeout = 2 * time.Second

// resolveCopiedPath returns path as written if its file system fails or hangs. Such a one
// does not hold the seal directory, and a key node must start during an outage of the repository.
func resolveCopiedPath(path string) (string, error) {
	results := make(chan string, 1)
	go func() {
		if resolved, err := resolvePath(path); err == nil {
			results <- resolved
		}
		close(results)
	}()
	select {
	case resolved, isResolved := <-results:
		if isResolved {
			return resolved, nil
		}
	case <-time.After(resolveTimeout):
	}
	return filepath.Abs(path)
}

// resolvePath resolves the symbolic links in the existing prefix of path.
func resolvePath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		resolved, err = resolvePath(filepath.Dir(path))
		resolved = filepath.Join(resolved, filepath.Base(path))
	}
	return resolved, err
}
