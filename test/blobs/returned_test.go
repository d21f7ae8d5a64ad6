package blobs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/blobtest"
	"github.com/harbornote/shredstore/test/harness"
)

func TestFilesThatVanishFromRunningNodesTakeNoChunksAndReturn(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(20, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	putBack := hideVolumeFiles(t, f.Directories())
	f.waitUntil("the volumes count as lost", func() bool { return f.Assess().Counts.Lost > 0 })
	f.WaitUntilRepaired()
	chunks = append(chunks, f.writeChunks(20, testChunkBytes)...)
	putBack()
	f.waitUntilReadable(chunks)
	f.waitUntil("no damage is left", func() bool {
		counts := f.Assess().Counts
		return counts.Lost == 0 && counts.DamagedChunks == 0
	})
}

func TestMovedDefaultDirectoryIsNoLongerUsed(t *testing.T) {
	t.Parallel()
	a := startAlbum(t, harness.Options{}, func(*harness.Cluster) {})
	a.storePhotos(2)
	node := a.GetNode("storage-1")
	node.Stop()
	destination := filepath.Join(t.TempDir(), "blobs")
	harness.CopyDirectory(t, a.listDirectories(node)[0], destination)
	node.BlobDirectories, node.Command = []string{destination}, append(node.Command, "--blob-dir", destination)
	a.StartNodes(node)
	waitForStatus(t, a.Cluster, "only the new directory is in use", func(status client.ClusterStatus) bool {
		disks := findNode(status, node.Name).BlobDisks
		return len(disks) == 1 && disks[0].Directory == destination && disks[0].Problem == ""
	})
}

func TestPossiblyIncompleteVolumesEndWithTheirObjects(t *testing.T) {
	t.Parallel()
	const photoCount = 3
	a := startAlbum(t, harness.Options{}, func(*harness.Cluster) {})
	a.storePhotos(photoCount)
	nodes := a.ListNodes(wire.RoleStorage)[:2]
	harness.KillNodes(nodes)
	for _, directory := range a.listDirectories(nodes...) {
		harness.RequireNoError(t, os.RemoveAll(directory))
	}
	a.StartNodes(nodes...)
	waitForStatus(t, a.Cluster, "volumes are possibly incomplete", func(status client.ClusterStatus) bool { return status.Volumes.Incomplete > 0 })
	a.deleteOldestPhotos(photoCount)
	waitForStatus(t, a.Cluster, "no volume is possibly incomplete", func(status client.ClusterStatus) bool {
		return status.Volumes.Incomplete == 0 && status.Volumes.UnderReplicated == 0
	})
}

func TestReadOfAChunkThatIsDamagedEverywhereGets503(t *testing.T) {
	t.Parallel()
	a := startAlbum(t, harness.Options{}, func(*harness.Cluster) {})
	a.storePhotos(1)
	directories := a.listDirectories(a.ListNodes(wire.RoleStorage)...)
	a.waitForThreeCopies(directories)
	for _, path := range listFiles(directories, "*.chunks") {
		harness.RequireNoError(t, os.Truncate(path, 4096))
	}
	gateway := a.GetNode("gateway-1")
	gateway.Kill() // It may have cached the chunk.
	a.StartNodes(gateway)
	if _, err := a.NewS3Client(0).Get(t.Context(), testUser, "1"); err == nil || !strings.Contains(err.Error(), "StatusCode: 503") {
		t.Errorf("error = %v, expected status 503", err)
	}
}
