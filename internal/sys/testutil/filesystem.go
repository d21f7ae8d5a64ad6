package testutil

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CrashableFS is a crashable vfs.MemFS that may be cloned while it is in use. Link, ReuseForWrite
// and Lock of vfs.MemFS take its read lock twice, and so deadlock with a concurrent CrashClone.
type CrashableFS struct {
	*vfs.MemFS
	mutex sync.Mutex
}

// NewCrashableFS returns an empty filesystem.
func NewCrashableFS() *CrashableFS { return &CrashableFS{MemFS: vfs.NewCrashableMem()} }

// CrashClone returns what a power loss would leave.
func (f *CrashableFS) CrashClone(config vfs.CrashCloneCfg) *CrashableFS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return &CrashableFS{MemFS: f.MemFS.CrashClone(config)}
}

// Link implements vfs.FS.
func (f *CrashableFS) Link(oldPath, newPath string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.MemFS.Link(oldPath, newPath)
}

// ReuseForWrite implements vfs.FS.
func (f *CrashableFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.MemFS.ReuseForWrite(oldPath, newPath, category)
}

// Lock implements vfs.FS.
func (f *CrashableFS) Lock(path string) (io.Closer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.MemFS.Lock(path)
}
