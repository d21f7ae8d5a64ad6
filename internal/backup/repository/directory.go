package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/sys/durable"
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
)

type directory struct {
	root string
	// writeMutex is held during each write of writeStepBytes.
	writeMutex sync.Mutex
}

func newDirectory(root string) *directory { return &directory{root: filepath.Clean(root)} }

func (d *directory) resolvePath(ctx context.Context, name string) (string, error) {
	return filepath.Join(d.root, filepath.FromSlash(name)), errors.Join(ctx.Err(), validateName(name))
}

func (d *directory) Put(ctx context.Context, name string, content []byte) error {
	filePath, err := d.resolvePath(ctx, name)
	if err != nil {
		return err
	}
	if err := d.writeAtomically(filePath, content); err != nil {
		return fmt.Errorf("write repository file %s: %w", name, err)
	}
	// Another process may have created an ancestor without syncing it yet, so
	// all of them are synced, up to the parent of the root.
	parent := filePath
	for range strings.Count(name, "/") + 2 {
		parent = filepath.Dir(parent)
		if err := durable.SyncDirectory(vfs.Default, parent); err != nil && !errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("sync directory of repository file %s: %w", name, err)
		}
	}
	return nil
}

func (d *directory) writeAtomically(filePath string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(filePath), 0o750); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(filePath), temporaryPrefix)
	if err != nil {
		return err
	}
	err = d.writeInSteps(file, content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), filePath)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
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

func (d *directory) Get(ctx context.Context, name string) ([]byte, error) {
	filePath, err := d.resolvePath(ctx, name)
	if err != nil {
		return nil, err
	}
	content, err := os.ReadFile(filePath)
	return content, classifyReadError(name, err)
}

func (d *directory) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	filePath, err := d.resolvePath(ctx, name)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(filePath)
	if err != nil {
		return nil, classifyReadError(name, err)
	}
	defer file.Close()
	content := make([]byte, length)
	if _, err = file.ReadAt(content, offset); errors.Is(err, io.EOF) {
		return nil, newTruncatedFileError(name, offset, length)
	}
	return content, classifyReadError(name, err)
}

func classifyReadError(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return newMissingFileError(name)
	}
	return err
}

func (d *directory) List(ctx context.Context, prefix string) ([]File, error) {
	var files []File
	visitEntry := func(name string, entry fs.DirEntry) error {
		if entry.IsDir() {
			if name != "." && !strings.HasPrefix(name, prefix) && !strings.HasPrefix(prefix, name+"/") {
				return fs.SkipDir
			}
			return ctx.Err()
		}
		if !strings.HasPrefix(name, prefix) || strings.HasPrefix(entry.Name(), temporaryPrefix) {
			return nil
		}
		info, err := entry.Info()
		if err == nil {
			files = append(files, File{Name: name, SizeBytes: info.Size()})
		}
		return err
	}
	err := fs.WalkDir(os.DirFS(d.root), path.Dir(prefix), func(name string, entry fs.DirEntry, err error) error {
		if err == nil {
			err = visitEntry(name, entry)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list %q in repository %s: %w", prefix, d.root, err)
	}
	slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.Name, b.Name) })
	return files, nil
}

func (d *directory) Delete(ctx context.Context, name string) error {
	filePath, err := d.resolvePath(ctx, name)
	if err != nil {
		return err
	}
	if err := os.Remove(filePath); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// Callers order their deletions, such as a manifest before its data.
	if err := durable.SyncDirectory(vfs.Default, filepath.Dir(filePath)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if strings.Contains(name, "/") {
		removeIfUnused(filepath.Dir(filePath))
	}
	return nil
}

// removeIfUnused removes a directory that holds at most one abandoned temporary
// file. A failure only leaves the directory in place.
func removeIfUnused(directoryPath string) {
	handle, err := os.Open(directoryPath)
	if err != nil {
		return
	}
	defer handle.Close()
	entries, _ := handle.Readdir(2)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), temporaryPrefix) || time.Since(entry.ModTime()) < abandonedFileAge {
			return
		}
		_ = os.Remove(filepath.Join(directoryPath, entry.Name()))
	}
	_ = os.Remove(directoryPath)
}
