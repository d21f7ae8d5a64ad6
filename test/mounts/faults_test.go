package mounts

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
	"github.com/harbornote/shredstore/test/harness"
)

// mount is a kind of directory that an operator mounts.
type mount struct {
	name string
	// roles are those of the nodes that use the directory.
	roles wire.Role
	// isShared means that all those nodes use one directory.
	isShared     bool
	getDirectory func(*fixture, *harness.Node) string
}

func getDataDirectory(_ *fixture, node *harness.Node) string { return node.DataDirectory }

var (
	keyData     = &mount{name: "key-data", roles: wire.RoleKey, getDirectory: getDataDirectory}
	storageData = &mount{name: "storage-data", roles: wire.RoleStorage, getDirectory: getDataDirectory}
	sealStore   = &mount{name: "seal", roles: wire.RoleKey,
		getDirectory: func(_ *fixture, node *harness.Node) string { return node.SealDirectory }}
	blobDisk = &mount{name: "blobs", roles: wire.RoleStorage,
		getDirectory: func(_ *fixture, node *harness.Node) string { return node.BlobDirectories[0] }}
	backupRepository = &mount{name: "repository", roles: wire.RoleKey | wire.RoleStorage, isShared: true,
		getDirectory: func(f *fixture, _ *harness.Node) string { return f.BackupRepository }}
	keyArchive = &mount{name: "archive", roles: wire.RoleKey, isShared: true,
		getDirectory: func(f *fixture, _ *harness.Node) string { return f.archiveDirectory }}

	allMounts = []*mount{keyData, sealStore, storageData, blobDisk, backupRepository, keyArchive}
)

// listDirectories returns the directory of each node in order, or the shared one.
func (m *mount) listDirectories(f *fixture) (directories []string) {
	for _, node := range f.ListNodes(m.roles) {
		if directories = append(directories, m.getDirectory(f, node)); m.isShared {
			break
		}
	}
	return directories
}

// copyDirectories copies the mount's directories below destination, while its nodes are frozen.
func (m *mount) copyDirectories(f *fixture, destination string) {
	harness.ApplyToNodes(f.ListNodes(m.roles), (*harness.Node).Freeze)
	defer harness.ApplyToNodes(f.ListNodes(m.roles), (*harness.Node).Resume)
	for index, directory := range m.listDirectories(f) {
		harness.CopyDirectory(f.t, directory, m.getCopyPath(destination, index))
	}
}

func (m *mount) getCopyPath(directory string, index int) string {
	return filepath.Join(directory, fmt.Sprint(m.name, "-", index))
}

// fault is what a directory shows in place of its content.
type fault string

const (
	missing      fault = "missing"
	empty        fault = "empty"
	otherNode    fault = "other-node"
	otherRole    fault = "other-role"
	otherCluster fault = "other-cluster"
	readOnly     fault = "read-only"
	rolledBack   fault = "rolled-back"
)

var allFaults = []fault{missing, empty, otherNode, otherRole, otherCluster, readOnly, rolledBack}

// injectFault applies the fault to the first s.faultCount directories, and returns its inverse.
func (s scenario) injectFault(f *fixture) (repair func()) {
	m, kind, directories := s.mount, s.fault, s.mount.listDirectories(f)
	count := min(s.faultCount, len(directories))
	var sources []string
	var repairs []func()
	for index := range count {
		source := f.t.TempDir()
		switch kind {
		case otherNode: // The alias keeps the original visible while its own path is covered.
			repairs = append(repairs, harness.BindDirectory(f.t, directories[(index+1)%len(directories)], source))
		case otherRole, otherCluster:
			donor := m
			if kind == otherRole {
				donor = map[*mount]*mount{keyData: storageData, storageData: keyData}[m]
			}
			harness.CopyDirectory(f.t, donor.getCopyPath(f.foreignDirectory, index), source)
			// A running storage node takes a missing default blob directory for a new disk.
			repairs = append(repairs, requireUnchangedLater(f.t, source, kind == otherRole && m == storageData && !s.isAtStart))
		case readOnly:
			source = directories[index]
		case rolledBack:
			source = m.getCopyPath(f.snapshotDirectory, index)
		case missing, empty:
		}
		sources = append(sources, source)
	}
	for index, directory := range directories[:count] {
		if kind == missing {
			repairs = append(repairs, moveAway(f.t, directory))
			continue
		}
		repairs = append(repairs, harness.BindDirectory(f.t, sources[index], directory))
		if kind == readOnly {
			harness.RequireNoError(f.t, unix.MountSetattr(unix.AT_FDCWD, directory, 0, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}))
		}
	}
	return func() {
		for _, repair := range repairs {
			repair()
		}
	}
}

func moveAway(t *testing.T, directory string) (moveBack func()) {
	moved := filepath.Join(t.TempDir(), "unmounted")
	harness.RequireNoError(t, os.Rename(directory, moved))
	return func() {
		harness.RequireNoError(t, os.RemoveAll(directory))
		harness.RequireNoError(t, os.Rename(moved, directory))
	}
}

// requireUnchangedLater returns a check that no file in directory was changed or deleted,
// or added unless mayGrow. The probe file holds no data.
func requireUnchangedLater(t *testing.T, directory string, mayGrow bool) (check func()) {
	before := hashFiles(t, directory)
	return func() {
		after, names := hashFiles(t, directory), maps.Clone(before)
		if !mayGrow {
			maps.Copy(names, after)
		}
		maps.DeleteFunc(names, func(name string, _ [sha256.Size]byte) bool {
			return before[name] == after[name] || name == diskprobe.FileName
		})
		if len(names) > 0 {
			t.Errorf("files of another cluster were created, changed or deleted: %v", slices.Sorted(maps.Keys(names)))
		}
	}
}

func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	digests, files := map[string][sha256.Size]byte{}, os.DirFS(directory)
	harness.RequireNoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(files, name)
		digests[name] = sha256.Sum256(content)
		return err
	}))
	return digests
}
