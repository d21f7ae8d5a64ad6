package blob

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

var reopenBackoff = wait.Backoff{MinDelay: 100 * time.Millisecond, MaxDelay: 5 * time.Second}

// directoryState is a configured directory, whose disk may come and go.
type directoryState struct {
	// name is the form of path that is reported to the controller.
	path, name string
	// disk is nil unless the directory is open. failure then says why.
	disk    atomic.Pointer[disk]
	failure atomic.Pointer[error]
	// lastLocation is nil until a disk has been opened.
	lastLocation atomic.Pointer[openedLocation]
}

// detachableFS is the filesystem of one disk in a directory, from before it is opened until it has been closed.
// Files are named by path, so an operation that hung on a detached disk must not continue on its replacement.
type detachableFS struct {
	vfs.FS
	// location is updated once the directory's symbolic links are resolved, which hangs with the disk.
	location   atomic.Pointer[mountedPath]
	isDetached atomic.Bool
}

// mountedPath is a path and the mount that held it.
type mountedPath struct {
	path  string
	mount mount
}

// openedLocation is where a disk was opened.
type openedLocation struct {
	mountedPath
	filesystem filesystemID
}

// isRemounted reports whether another filesystem has been mounted at the same mount point.
// The mount's ID does not suffice, because the kernel reuses it once the disk is closed.
func (l *openedLocation) isRemounted() bool {
	current := findMount(l.path)
	return current.point == l.mount.point && (current != l.mount || readFilesystemID(current.point) != l.filesystem)
}

func (f *detachableFS) setLocation(path string) {
	f.location.Store(&mountedPath{path, findMount(path)})
}

func (f *detachableFS) hasMountChanged() bool {
	location := f.location.Load()
	current := findMount(location.path)
	return current != location.mount && current != mount{}
}

// Open implements vfs.FS.
func (f *detachableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if f.isDetached.Load() {
		return nil, errDiskReplaced
	}
	return f.FS.Open(name, options...)
}

// OpenReadWrite implements vfs.FS.
func (f *detachableFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if f.isDetached.Load() {
		return nil, errDiskReplaced
	}
	return f.FS.OpenReadWrite(name, category, options...)
}

// Create implements vfs.FS.
func (f *detachableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.isDetached.Load() {
		return nil, errDiskReplaced
	}
	return f.FS.Create(name, category)
}

// Rename implements vfs.FS.
func (f *detachableFS) Rename(oldName, newName string) error {
	if f.isDetached.Load() {
		return errDiskReplaced
	}
	return f.FS.Rename(oldName, newName)
}

// Remove implements vfs.FS.
func (f *detachableFS) Remove(name string) error {
	if f.isDetached.Load() {
		return errDiskReplaced
	}
	return f.FS.Remove(name)
}

// serveDirectory serves one disk after another until ctx ends.
func (s *Store) serveDirectory(ctx context.Context, directory *directoryState) {
	for attemptIndex := 0; ctx.Err() == nil; attemptIndex++ {
		startedAt := time.Now()
		if err := s.serveUntilDetached(ctx, directory); errors.Is(err, errDiskReplaced) || time.Since(startedAt) > reopenBackoff.MaxDelay {
			attemptIndex = 0
		}
		_ = reopenBackoff.Sleep(ctx, attemptIndex)
	}
}

// serveUntilDetached returns once the disk is closed. If the disk is unmounted while it hangs, it
// returns without that: the disk keeps its lock until its I/O ends, so it cannot be opened twice.
func (s *Store) serveUntilDetached(ctx context.Context, directory *directoryState) error {
	diskContext, cancel := context.WithCancelCause(ctx)
	defer cancel(errDiskReplaced)
	filesystem, result := &detachableFS{FS: s.config.Filesystem}, make(chan error, 1)
	filesystem.setLocation(directory.path)
	go func() { result <- s.serveDisk(diskContext, directory, filesystem) }()
	for ticks := time.Tick(probeInterval); ; {
		select {
		case err := <-result:
			return err
		case <-ticks:
		}
		if report, _ := directory.describe(); report.Problem != "" && filesystem.hasMountChanged() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			filesystem.isDetached.Store(true)
			s.withdrawDisk(ctx, directory, errDiskReplaced)
			return errDiskReplaced
		}
	}
}

// serveDisk returns why the disk could not be opened, or was closed.
func (s *Store) serveDisk(ctx context.Context, directory *directoryState, filesystem *detachableFS) (err error) {
	// A parent that has vanished, such as the data directory, must be able to come back. A new filesystem never had it.
	if last := directory.lastLocation.Load(); last != nil && !last.isRemounted() {
		_, err = filesystem.Stat(filesystem.PathDir(directory.path))
	}
	var d *disk
	if err == nil {
		d, err = s.openDisk(ctx, filesystem, directory.path)
	}
	if err == nil {
		defer d.close()
		location := filesystem.location.Load()
		directory.lastLocation.Store(&openedLocation{*location, readFilesystemID(location.mount.point)})
		if err = s.publishDisk(directory, d); err == nil {
			err = d.serve()
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !filesystem.isDetached.Load() {
		s.withdrawDisk(ctx, directory, err)
	}
	return err
}

func (s *Store) publishDisk(directory *directoryState, opened *disk) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if opened.filesystem.isDetached.Load() {
		return errDiskReplaced
	}
	for _, other := range s.listDisks() {
		if other.identity.Load().id == opened.identity.Load().id {
			return fmt.Errorf("the directory is the same as %s, or a copy of it: %w", other.directory, wire.ErrConflict)
		}
	}
	directory.disk.Store(opened)
	return nil
}

// withdrawDisk runs under the store's mutex.
func (s *Store) withdrawDisk(ctx context.Context, directory *directoryState, cause error) {
	previous := directory.failure.Swap(&cause)
	directory.disk.Store(nil)
	if ctx.Err() == nil && (previous == nil || (*previous).Error() != cause.Error()) {
		s.config.Logger.Error("a blob directory is out of service", "directory", directory.path, "error", cause)
	}
}
