package blobs

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/blob"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/blobtest"
	"github.com/harbornote/shredstore/test/harness"
)

func (a *album) waitForDiskProblem(node *harness.Node, expectedText string) {
	a.t.Helper()
	waitForStatus(a.t, a.Cluster, "the disk's problem contains "+expectedText, func(status client.ClusterStatus) bool {
		disks := findNode(status, node.Name).BlobDisks
		return len(disks) > 0 && strings.Contains(disks[0].Problem, expectedText)
	})
}

func TestEmptyMountPointOnAnotherFilesystemIsNotFilled(t *testing.T) {
	t.Parallel()
	var node *harness.Node
	var disk *harness.LoopDisk
	mountPoint := filepath.Join(t.TempDir(), "parent", "disk 1")
	a := startAlbum(t, harness.Options{}, func(cluster *harness.Cluster) {
		node = cluster.GetNode("storage-1")
		node.BlobDirectories = []string{filepath.Join(mountPoint, "blobs")}
		node.Command = append(node.Command, "--blob-dir", node.BlobDirectories[0])
		node.MountLoopDiskAt(filepath.Dir(mountPoint), 4096, 1<<30)
		disk = node.MountLoopDiskAt(mountPoint, 4096, 1<<30)
	})
	a.storePhotos(5)
	disk.Unmount()
	a.waitForDiskProblem(node, "is not mounted")
	node.Stop()
	a.StartNodes(node)
	a.waitForDiskProblem(node, "is not mounted")
	if files := listFiles([]string{mountPoint}, "*"); len(files) > 0 {
		t.Errorf("the empty mount point holds %v", files)
	}
	node.MountLoopDiskAt(mountPoint, 4096, 1<<30)
	a.waitForThreeCopies(a.listDirectories(a.ListNodes(wire.RoleStorage)...))
}

func TestHungDiskIsReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	var disk *harness.LoopDisk
	a := startAlbum(t, harness.Options{}, func(cluster *harness.Cluster) { disk = mountBlobDisk(t, cluster.GetNode("storage-1"), 4096, 1<<30) })
	node, directories := a.GetNode("storage-1"), a.listDirectories(a.ListNodes(wire.RoleStorage)...)
	a.storePhotos(5)
	thaw := disk.Freeze()
	a.storePhotos(5)
	a.waitForDiskProblem(node, "has not finished")
	disk.Unmount()
	node.MountLoopDiskAt(node.BlobDirectories[0], 4096, 1<<30)
	a.waitForThreeCopies(directories)
	harness.WaitUntil(t, "the cluster is repaired", a.CheckRepaired)
	// The operations that hung now resume, and must leave the new disk alone.
	thaw()
	a.storePhotos(5)
	a.waitForThreeCopies(directories)
	a.requireReadable()
}

func TestDeletionFreesSpaceOnBtrfs(t *testing.T) {
	t.Parallel()
	const writerCount, chunksPerWriter, chunkBytes = 32, 8, 250_000
	directory := filepath.Join(t.TempDir(), "disk")
	harness.MountLoopFilesystem(t, directory, harness.LoopOptions{SectorBytes: 4096, ImageBytes: 1 << 30, FormatCommand: []string{"mkfs.btrfs", "-q"}})
	f := newFixture(t, blobtest.Options{NodeCount: 1, Configure: func(_ *blobtest.Node, config *blob.Config) { config.Directories = []string{directory} }})
	// Concurrent uploads share their batches.
	written := make([][]chunk, writerCount)
	var writers sync.WaitGroup
	for index := range written {
		writers.Go(func() { written[index] = f.writeChunks(chunksPerWriter, chunkBytes) })
	}
	writers.Wait()
	kept := slices.Concat(written[:writerCount/4]...)
	f.deleteChunks(slices.Concat(written[writerCount/4:]...))
	var usedBytes uint64
	defer func() { t.Logf("%d live bytes take %d bytes", len(kept)*chunkBytes, usedBytes) }()
	f.waitUntil("the filesystem holds little more than the live chunks", func() bool {
		testutil.RequireNoError(t, exec.Command("sync", "--file-system", directory).Run())
		usedBytes = testutil.RequireValue(vfs.Default.GetDiskUsage(directory)).UsedBytes
		const metadataBytes = 8 << 20
		return usedBytes < uint64(len(kept)*chunkBytes+metadataBytes)
	})
	f.requireReadable(kept)
}

func TestDiskOfARemovedNodeRestoresItsLostVolumes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(10, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	oldDirectories := f.Directories()
	for _, node := range f.Nodes[:3] {
		node.Remove()
		f.AddNode()
	}
	f.waitUntil("the volumes are lost", func() bool { return f.Assess().Counts.Lost > 0 })
	// One node receives two members of each volume.
	receiver := f.Nodes[3]
	receiver.Stop()
	receiver.Directories = append(receiver.Directories, oldDirectories[:2]...)
	receiver.Start()
	f.waitUntil("the other nodes have every chunk", func() bool {
		return !slices.ContainsFunc(f.Nodes[4:], func(node *blobtest.Node) bool { return len(blobtest.CountCopies(t, node.Directories)) < len(chunks) })
	})
	f.WaitUntilRepaired()
	f.client = f.NewClient(f.network.AddEndpoint("later-client", wire.RoleGateway))
	f.requireReadable(chunks)
	f.waitUntil("no volume is lost or incomplete", func() bool { return f.Assess().Counts.Lost+f.Assess().Counts.Incomplete == 0 })
}
