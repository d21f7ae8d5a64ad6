package blobs

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestReplacedBlobsOnlyProcessExits(t *testing.T) {
	t.Parallel()
	a := startAlbum(t, harness.Options{}, func(*harness.Cluster) {})
	old, replacement := a.AddNode(wire.RoleStorage), a.AddNode(wire.RoleStorage)
	old.Command, replacement.Command = append(old.Command, "--blobs-only"), append(replacement.Command, "--blobs-only", "--name", old.Name)
	a.StartNodes(old)
	old.Freeze()
	a.StartNodes(replacement)
	old.Resume()
	harness.WaitUntil(t, "the old process exits", func() error {
		if old.IsRunning() {
			return errors.New("it is running")
		}
		return nil
	})
	if !replacement.IsRunning() {
		t.Error("the replacement has exited")
	}
}

func TestNewDiskGetsTheParentsOfItsDirectory(t *testing.T) {
	t.Parallel()
	var node *harness.Node
	var disk *harness.LoopDisk
	mountPoint := t.TempDir()
	a := startAlbum(t, harness.Options{}, func(cluster *harness.Cluster) {
		node = cluster.GetNode("storage-1")
		node.BlobDirectories = []string{filepath.Join(mountPoint, "shredstore", "blobs")}
		node.Command = append(node.Command, "--blob-dir", node.BlobDirectories[0])
		disk = node.MountLoopDiskAt(mountPoint, 4096, 1<<30)
	})
	a.storePhotos(3)
	disk.Unmount()
	// Once the node has closed the old disk, the kernel may give the new one the same mount ID.
	harness.WaitUntil(t, "the node has tried to open the directory again", func() error {
		if !bytes.Contains(node.ReadLogTail(), []byte("no such file or directory")) {
			return errors.New("its log does not name the missing parent")
		}
		return nil
	})
	node.MountLoopDiskAt(mountPoint, 4096, 1<<30)
	a.waitForThreeCopies(a.listDirectories(a.ListNodes(wire.RoleStorage)...))
}
