package repository

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// temporaryPrefix marks files that Put has not renamed yet. List skips them.
	temporaryPrefix = ".tmp-"
	// abandonedFileAge is the age at which a temporary file is presumed to be
	// left over from a crash.
	abandonedFileAge = time.Hour
	// writeStepBytes bounds the repository data in the disk's queue, behind which
	// the syncs of a log on the same disk wait.
	writeStepBytes = 1 << 20
	// If the group may write the root, it may also write new files and directories,
	// whatever the umask, so that hosts with different user IDs can share a repository.
	sharedModeBit = 0o020
	groupModeBits = 0o070 | fs.ModeSetgid
)

type directory struct {
	root string
	// One of markers must exist under root, unless there are none.
	markers    []string
	unreadable unreadableDetector
	synced     syncedDirectories
	// writeMutex is held during each write of writeStepBytes.
	writeMutex sync.Mutex
}

func newDirectory(root string) *directory { return &directory{root: filepath.Clean(root)} }

// openRoot returns the handle through which one call performs all of its I/O, so
// that a mount that changes after the check of the marker cannot redirect it.
func (d *directory) openRoot(markers []string) (*os.Root, error) {
	root, err := os.OpenRoot(d.root)
	if err == nil && len(markers) > 0 {
		for _, marker := range markers {
			if _, err = root.Stat(marker); err == nil {
				return root, nil
			}
		}
		root.Close()
	}
	if errors.Is(err, fs.ErrNotExist) && len(markers) > 0 {
		return nil, fmt.Errorf("directory %s lacks the file %s: %w", d.root, markers[0], ErrNotMounted)
	}
	return root, err
}

// accessFile calls access with the root, once name and the marker are checked.
func (d *directory) accessFile(ctx context.Context, name string, access func(*os.Root) error) error {
	if err := errors.Join(ctx.Err(), validateName(name)); err != nil {
		return err
	}
	root, err := d.openRoot(d.markers)
	if err == nil {
		defer root.Close()
		err = access(root)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return newMissingFileError(name)
	}
	return err
}

func (d *directory) Put(ctx context.Context, name string, content []byte) error {
	return d.putFile(ctx, name, content, func() error { return nil })
}

// putFile discards the written content if checkWritten fails.
func (d *directory) putFile(ctx context.Context, name string, content []byte, checkWritten func() error) error {
	if err := errors.Join(ctx.Err(), validateName(name)); err != nil {
		return err
	}
	markers := d.markers
	if len(markers) == 0 || name == markers[0] {
		markers = nil
		if err := d.createRoot(); err != nil {
			return fmt.Errorf("create repository directory for file %s: %w", name, err)
		}
	}
	root, err := d.openRoot(markers)
	if err == nil {
		defer root.Close()
		err = d.writeAtomically(root, name, content, checkWritten)
	}
	if err == nil {
		err = d.synced.syncAncestors(root, name)
	}
	if err != nil {
		return fmt.Errorf("write repository file %s: %w", name, err)
	}
	return nil
}

func (d *directory) createRoot() error {
	if err := os.MkdirAll(d.root, 0o750); err != nil {
		return err
	}
	return syncDirectory(os.Open(d.root + "/..")) // The root may be a symbolic link.
}

// syncDirectory takes the results of an Open. It skips a directory that it may not read.
func syncDirectory(handle *os.File, err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// createDirectories is MkdirAll with a mode that the umask does not reduce.
func createDirectories(root *os.Root, name string, mode fs.FileMode) error {
	if _, err := root.Stat(name); !errors.Is(err, fs.ErrNotExist) || name == "." {
		return err
	}
	err := createDirectories(root, path.Dir(name), mode)
	if err == nil {
		err = root.Mkdir(name, mode.Perm())
	}
	if err == nil && mode&sharedModeBit != 0 {
		err = root.Chmod(name, mode)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func (d *directory) writeAtomically(root *os.Root, name string, content []byte, checkWritten func() error) error {
	info, err := root.Stat(".")
	if err != nil {
		return err
	}
	directoryMode := 0o700 | info.Mode()&groupModeBits
	if err := createDirectories(root, path.Dir(name), directoryMode); err != nil {
		return err
	}
	temporaryName := path.Join(path.Dir(name), temporaryPrefix+rand.Text())
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if directoryMode&sharedModeBit != 0 {
		err = file.Chmod(0o660)
	}
	if err = errors.Join(err, d.writeInSteps(file, content), file.Sync(), file.Close(), checkWritten()); err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err != nil {
		return errors.Join(err, root.Remove(temporaryName))
	}
	return nil
}

func (d *directory) writeInSteps(file *os.File, content []byte) (err error) {
	for ; len(content) > writeStepBytes && err == nil; content = content[writeStepBytes:] {
		if _, err = file.Write(content[:writeStepBytes]); err == nil {
			d.writeMutex.Lock()
			err = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
			d.writeMutex.Unlock()
		}
	}
	if err == nil {
		_, err = file.Write(content)
	}
	return err
}

// readFile is accessFile that repeats a read for as long as it may turn out to be damage.
func (d *directory) readFile(ctx context.Context, name string, read func(*os.Root) error) error {
	for attemptIndex, unreadable := 0, d.unreadable; ; attemptIndex++ {
		err := d.accessFile(ctx, name, read)
		if err == nil || ctx.Err() != nil || findCause(err) != causeFault {
			return err
		}
		err = unreadable.checkFailure(err, func(probeName string) bool {
			_, err := os.ReadFile(filepath.Join(d.root, probeName))
			return err == nil
		})
		if ClassifyError(err) == ClassDamaged || !unreadable.isSuspecting() || retryBackoff.Sleep(ctx, attemptIndex) != nil {
			return err
		}
	}
}

func (d *directory) Get(ctx context.Context, name string) (content []byte, err error) {
	err = d.readFile(ctx, name, func(root *os.Root) error {
		content, err = root.ReadFile(name)
		return err
	})
	return content, err
}

func (d *directory) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	content := make([]byte, length)
	err := d.readFile(ctx, name, func(root *os.Root) error {
		file, err := root.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		if _, err = file.ReadAt(content, offset); errors.Is(err, io.EOF) {
			return newTruncatedFileError(name, offset, length)
		}
		return err
	})
	return content, err
}

func (d *directory) Delete(ctx context.Context, name string) error {
	err := d.accessFile(ctx, name, func(root *os.Root) error {
		if err := root.Remove(name); err != nil {
			return err
		}
		// Callers order their deletions, such as a manifest before its data.
		err := syncDirectory(root.Open(path.Dir(name)))
		if err == nil && strings.Contains(name, "/") {
			removeIfUnused(root, path.Dir(name))
		}
		return err
	})
	if errors.Is(err, wire.ErrNotFound) {
		return nil
	}
	return err
}

// removeIfUnused removes a directory that holds at most one abandoned temporary
// file. A failure only leaves the directory in place.
func removeIfUnused(root *os.Root, name string) {
	handle, err := root.Open(name)
	if err != nil {
		return
	}
	defer handle.Close()
	entries, _ := handle.Readdir(2)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), temporaryPrefix) || time.Since(entry.ModTime()) < abandonedFileAge {
			return
		}
		_ = root.Remove(path.Join(name, entry.Name()))
	}
	_ = root.Remove(name)
}
