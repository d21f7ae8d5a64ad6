package repository

import (
	"os"
	"path"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A directory whose change time is minSettledAge old cannot change again without a new change time.
	minSettledAge = 2 * time.Second
	// maxSyncedDirectoryCount bounds a syncedDirectories.
	maxSyncedDirectoryCount = 64
)

// directoryVersion differs after any entry of a directory has been added, removed or renamed.
type directoryVersion struct {
	device, inode uint64
	changedAt     unix.Timespec
}

// syncedDirectories remembers the versions of directories that this process has synced. A
// sync of an unchanged directory would still flush the disk's cache. The zero value is empty.
type syncedDirectories struct {
	mutex    sync.Mutex
	versions map[directoryVersion]bool
}

// syncAncestors makes the entry of the file called name, and those of all its ancestors, durable.
// Another process may have created an ancestor without syncing it yet.
func (s *syncedDirectories) syncAncestors(root *os.Root, name string) error {
	parent := path.Dir(name)
	err := syncDirectory(root.Open(parent))
	for err == nil && parent != "." {
		parent = path.Dir(parent)
		err = s.syncIfChanged(root.Open(parent))
	}
	return err
}

// syncIfChanged is syncDirectory, unless it has synced the same version before.
func (s *syncedDirectories) syncIfChanged(handle *os.File, err error) error {
	var status unix.Stat_t
	if err != nil || unix.Fstat(int(handle.Fd()), &status) != nil {
		return syncDirectory(handle, err)
	}
	version := directoryVersion{device: status.Dev, inode: status.Ino, changedAt: status.Ctim}
	if s.contains(version) {
		return handle.Close()
	}
	isSettled := time.Since(time.Unix(status.Ctim.Unix())) > minSettledAge
	if err = syncDirectory(handle, nil); err == nil && isSettled {
		s.addVersion(version)
	}
	return err
}

func (s *syncedDirectories) contains(version directoryVersion) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.versions[version]
}

func (s *syncedDirectories) addVersion(version directoryVersion) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.versions == nil || len(s.versions) == maxSyncedDirectoryCount {
		s.versions = map[directoryVersion]bool{}
	}
	s.versions[version] = true
}
