package simdisk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// Process is one process's access to a disk. It implements vfs.FS, durable.FileOpener and iosched.Device.
type Process struct {
	// FS serves the calls that change nothing.
	vfs.FS
	disk      *Disk
	scheduler iosched.Scheduler
	isKilled  atomic.Bool
	// files is guarded by the disk's mutex.
	files map[*file]struct{}
}

// StartProcess returns a filesystem on the disk.
func (d *Disk) StartProcess() *Process {
	return &Process{FS: vfs.Default, disk: d, files: map[*file]struct{}{}}
}

// Kill releases the process's locks, and blocks its later calls forever. Unsynced writes remain.
// Each descriptor that the process knows then leads to /dev/null, so that it can change
// nothing through a system call or a durable.GetPinnedPath.
func (p *Process) Kill() error {
	p.disk.mutex.Lock()
	defer p.disk.mutex.Unlock()
	p.isKilled.Store(true)
	null, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	for open := range p.files {
		err = errors.Join(err, open.handle.Close())
		if open.exposed >= 0 {
			err = errors.Join(err, unix.Dup3(int(null.Fd()), open.exposed, unix.O_CLOEXEC))
		}
	}
	clear(p.files)
	return errors.Join(err, null.Close())
}

func (p *Process) blockIfKilled() {
	if p.isKilled.Load() {
		select {}
	}
}

// runLocked calls operation under the disk's mutex, so that it precedes or never follows a Kill.
func (p *Process) runLocked(operation func() error) error {
	p.disk.mutex.Lock()
	if p.isKilled.Load() {
		p.disk.mutex.Unlock()
		select {}
	}
	defer p.disk.mutex.Unlock()
	return operation()
}

// GetScheduler implements iosched.Device.
func (p *Process) GetScheduler() *iosched.Scheduler { return &p.scheduler }

func getInode(path string) (uint64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Sys().(*syscall.Stat_t).Ino, nil
}

func (p *Process) openFile(path string, flag int, mode fs.FileMode) (*file, error) {
	opened := &file{process: p, accessFlag: flag & unix.O_ACCMODE, exposed: -1}
	return opened, p.runLocked(func() (err error) {
		_, statErr := os.Lstat(path)
		if opened.handle, err = os.OpenFile(path, flag, mode); err != nil {
			return err
		}
		p.files[opened] = struct{}{}
		if opened.inode, err = getInode(formatDescriptorPath(opened.handle)); err != nil || statErr == nil {
			return err
		}
		created, err := p.disk.trackFileLocked(opened)
		if err == nil {
			created.parentInode, err = getInode(filepath.Dir(path))
		}
		return err
	})
}

// OpenFile implements durable.FileOpener.
func (p *Process) OpenFile(path string, flag int, mode fs.FileMode) (durable.File, error) {
	opened, err := p.openFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (p *Process) openVFSFile(path string, flag int) (vfs.File, error) {
	opened, err := p.openFile(path, flag, 0o666)
	if err != nil {
		return nil, err
	}
	return vfsFile{opened}, nil
}

// Create implements vfs.FS.
func (p *Process) Create(path string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := p.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return p.openVFSFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

// Open implements vfs.FS.
func (p *Process) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	return p.openVFSFile(path, os.O_RDONLY)
}

// OpenDir implements vfs.FS.
func (p *Process) OpenDir(path string) (vfs.File, error) { return p.Open(path) }

// OpenReadWrite implements vfs.FS.
func (p *Process) OpenReadWrite(path string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return p.openVFSFile(path, os.O_RDWR|os.O_CREATE)
}

// ReuseForWrite implements vfs.FS.
func (p *Process) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := p.Rename(oldPath, newPath); err != nil {
		return nil, err
	}
	return p.OpenReadWrite(newPath, category)
}

// Rename implements vfs.FS.
func (p *Process) Rename(oldPath, newPath string) error {
	return p.runLocked(func() error {
		inode, _ := getInode(oldPath) // The rename reports the error.
		err := os.Rename(oldPath, newPath)
		if tracked := p.disk.unsynced[inode]; tracked != nil && err == nil {
			tracked.parentInode = 0
		}
		return err
	})
}

// Link implements vfs.FS.
func (p *Process) Link(oldPath, newPath string) error {
	return p.runLocked(func() error { return os.Link(oldPath, newPath) })
}

// Remove implements vfs.FS.
func (p *Process) Remove(path string) error {
	return p.runLocked(func() error { return os.Remove(path) })
}

// RemoveAll implements vfs.FS.
func (p *Process) RemoveAll(path string) error {
	return p.runLocked(func() error { return os.RemoveAll(path) })
}

// MkdirAll implements vfs.FS.
func (p *Process) MkdirAll(path string, mode fs.FileMode) error {
	return p.runLocked(func() error { return os.MkdirAll(path, mode) })
}

// List implements vfs.FS.
func (p *Process) List(path string) ([]string, error) {
	defer p.blockIfKilled()
	return p.FS.List(path)
}

// Stat implements vfs.FS.
func (p *Process) Stat(path string) (vfs.FileInfo, error) {
	defer p.blockIfKilled()
	return p.FS.Stat(path)
}

// GetDiskUsage implements vfs.FS. The result does not depend on the machine that runs the test.
func (p *Process) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes, usedBytes = 1 << 40, 1 << 30
	return vfs.DiskUsage{TotalBytes: totalBytes, UsedBytes: usedBytes, AvailBytes: totalBytes - usedBytes}, nil
}

// Lock implements vfs.FS.
func (p *Process) Lock(path string) (io.Closer, error) {
	locked, err := p.openFile(path, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(locked.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return nil, errors.Join(err, locked.Close())
	}
	return locked, nil
}
