package testutil

import (
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// maxSyncDuration exceeds a simulated round trip, so that a reply can overtake a sync that it did not wait for.
const maxSyncDuration = time.Millisecond

// CrashableFS is a crashable vfs.MemFS that may be cloned while it is in use. Link, ReuseForWrite
// and Lock of vfs.MemFS take its read lock twice, and so deadlock with a concurrent CrashClone.
type CrashableFS struct {
	vfs.FS
	memory *vfs.MemFS
	mutex  sync.Mutex
}

// NewCrashableFS returns an empty filesystem.
func NewCrashableFS() *CrashableFS { return wrapMemFS(vfs.NewCrashableMem()) }

// wrapMemFS makes syncs take virtual time. That advances only while every goroutine is blocked, so a
// power loss after a sleep would otherwise never fall between a write and its sync.
func wrapMemFS(memory *vfs.MemFS) *CrashableFS {
	if !virtualtime.IsChild() {
		return &CrashableFS{FS: memory, memory: memory}
	}
	delaySync := func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(rand.N(maxSyncDuration))
		}
		return nil
	}
	return &CrashableFS{FS: errorfs.Wrap(memory, errorfs.InjectorFunc(delaySync)), memory: memory}
}

// CrashClone returns what a power loss would leave.
func (f *CrashableFS) CrashClone(config vfs.CrashCloneCfg) *CrashableFS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return wrapMemFS(f.memory.CrashClone(config))
}

// Link implements vfs.FS.
func (f *CrashableFS) Link(oldPath, newPath string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.Link(oldPath, newPath)
}

// ReuseForWrite implements vfs.FS.
func (f *CrashableFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.ReuseForWrite(oldPath, newPath, category)
}

// Lock implements vfs.FS.
func (f *CrashableFS) Lock(path string) (io.Closer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.Lock(path)
}
