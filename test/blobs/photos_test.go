package blobs

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/blobtest"
	"github.com/harbornote/shredstore/test/harness"
)

const testUser = "halina"

// album stores photos through S3, without retries, in a cluster of real processes.
type album struct {
	*harness.Cluster
	t  *testing.T
	s3 harness.S3Client
	// photoCount is the number of photos that were started, and storedCount the number that were acknowledged.
	photoCount, storedCount atomic.Int64
	deletedCount            int64
}

func startAlbum(t *testing.T, options harness.Options, prepare func(*harness.Cluster)) *album {
	options.KeyNodeCount, options.GatewayCount = 3, 1
	a := &album{Cluster: harness.New(t, options), t: t}
	prepare(a.Cluster)
	a.StartNodes(a.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, a.WriteClientFiles(t.Context()))
	a.s3 = a.NewS3Client(0, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	a.CreateUsers(testUser)
	return a
}

// getPhoto returns one to three chunks.
func getPhoto(number int64) []byte {
	return chunk{ChunkID: blobapi.ChunkID{Index: uint32(number)}, length: 100_000 + int(number*number*37_001%2_200_000)}.getData()
}

func (a *album) storePhoto() error {
	number := a.photoCount.Add(1)
	err := a.s3.Put(a.t.Context(), testUser, fmt.Sprint(number), getPhoto(number))
	if err == nil {
		a.storedCount.Add(1)
	}
	return err
}

func (a *album) storePhotos(count int) {
	a.t.Helper()
	for range count {
		harness.RequireNoError(a.t, a.storePhoto())
	}
}

// storeDuring uploads up to 60 photos while action runs, and at least 10 after it. Each must succeed.
func (a *album) storeDuring(action func()) {
	var writers sync.WaitGroup
	var isDone atomic.Bool
	for range 2 {
		writers.Go(func() {
			for count := 0; count < 30 && !isDone.Load(); count++ {
				if err := a.storePhoto(); err != nil {
					a.t.Errorf("an upload failed: %v", err)
				}
			}
		})
	}
	defer writers.Wait()
	defer isDone.Store(true)
	action()
	a.storePhotos(10)
}

func (a *album) deleteOldestPhotos(count int) {
	for range count {
		a.deletedCount++
		_, err := a.s3.DeleteObject(a.t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(testUser), Key: aws.String(fmt.Sprint(a.deletedCount))})
		harness.RequireNoError(a.t, err)
	}
}

func (a *album) requireReadable() {
	a.t.Helper()
	for number := a.deletedCount + 1; number <= a.storedCount.Load(); number++ {
		if photo, err := a.s3.Get(a.t.Context(), testUser, fmt.Sprint(number)); err != nil || !bytes.Equal(photo, getPhoto(number)) {
			a.t.Fatalf("photo %d: %d bytes, error %v", number, len(photo), err)
		}
	}
}

// waitForThreeCopies reads directories directly, so it does not rely on the cluster's own account.
func (a *album) waitForThreeCopies(directories []string) {
	a.t.Helper()
	harness.WaitUntil(a.t, "each chunk has three copies", func() error {
		counts := blobtest.CountCopies(a.t, directories)
		for id, count := range counts {
			if count < blobapi.ReplicaCount {
				return fmt.Errorf("chunk %s has %d", id, count)
			}
		}
		if expectedCount := a.storedCount.Load() - a.deletedCount; int64(len(counts)) < expectedCount {
			return fmt.Errorf("%d chunks for %d photos", len(counts), expectedCount)
		}
		return nil
	})
}

func (a *album) listDirectories(nodes ...*harness.Node) (directories []string) {
	for _, node := range nodes {
		directories = append(directories, node.BlobDirectories...)
	}
	return directories
}

func TestPhotosOutliveTheDisksThatFirstHeldThem(t *testing.T) {
	t.Parallel()
	a := startAlbum(t, harness.Options{DiskCount: 2}, func(*harness.Cluster) {})
	nodes := a.ListNodes(wire.RoleStorage)
	a.storePhotos(10)
	for _, node := range nodes {
		a.waitForThreeCopies(a.listDirectories(nodes...))
		a.storeDuring(func() {
			for _, directory := range node.BlobDirectories {
				harness.RequireNoError(t, os.Rename(directory, filepath.Join(t.TempDir(), "lost")))
			}
		})
		a.requireReadable()
		harness.WaitUntil(t, "the cluster is repaired", a.CheckRepaired)
	}
	a.waitForThreeCopies(a.listDirectories(nodes...))
	harness.KillNodes(a.ListNodes(wire.RoleKey | wire.RoleStorage))
	a.StartNodes(a.ListNodes(wire.AllRoles)...)
	harness.WaitUntil(t, "the cluster is repaired", a.CheckRepaired)
	a.requireReadable()
	if counts := waitForStatus(t, a.Cluster, "status answers", func(client.ClusterStatus) bool { return true }).Volumes; counts.Lost+counts.Incomplete > 0 {
		t.Errorf("volumes = %+v, expected no loss", counts)
	}
}

func TestDrainRemoveAndSafeToStopCountVolumes(t *testing.T) {
	t.Parallel()
	a := startAlbum(t, harness.Options{}, func(*harness.Cluster) {})
	a.storePhotos(10)
	// The blobs-only node is in the zone of the node that is drained, so it receives its volumes.
	blobsOnly, added := a.AddNode(wire.RoleStorage), a.AddNode(wire.RoleStorage)
	blobsOnly.Command = append(blobsOnly.Command, "--blobs-only")
	a.StartNodes(blobsOnly, added)
	a.storeDuring(func() { a.RunCLI("node", "drain", "storage-1") })
	if files := listFiles(a.GetNode("storage-1").BlobDirectories, "[0-9]*"); len(files) > 0 {
		t.Errorf("the drained node keeps %v", files)
	}
	harness.WaitUntil(t, "the cluster is repaired", a.CheckRepaired)
	a.RunCLI("node", "remove", "storage-1")
	a.GetNode("storage-1").Kill()
	if _, err := a.Client.RemoveNode(t.Context(), client.RemoveRequest{Node: blobsOnly.Name}); err == nil {
		t.Error("a node that holds volumes was removed without a drain")
	}
	a.RunCLI("node", "safe-to-stop", "--check-only", blobsOnly.Name)
	blobsOnly.Kill()
	response, err := a.Client.PreviewSafeToStop(t.Context(), "storage-3")
	if err != nil || response.IsSafe {
		t.Errorf("with a blobs-only node down, stopping another of its volumes' nodes gives %+v, %v", response, err)
	}
	a.requireReadable()
}

// mountBlobDisk gives the node a loop device as its only blob disk.
func mountBlobDisk(t *testing.T, node *harness.Node, sectorBytes int, imageBytes int64) *harness.LoopDisk {
	node.BlobDirectories = []string{filepath.Join(t.TempDir(), "disk")}
	node.Command = append(node.Command, "--blob-dir", node.BlobDirectories[0])
	return node.MountLoopDiskAt(node.BlobDirectories[0], sectorBytes, imageBytes)
}

func TestDeviceWithLargeSectorsHangsAndFailsAlone(t *testing.T) {
	t.Parallel()
	var disk *harness.LoopDisk
	a := startAlbum(t, harness.Options{}, func(cluster *harness.Cluster) { disk = mountBlobDisk(t, cluster.GetNode("storage-1"), 16<<10, 2<<30) })
	directories := a.listDirectories(a.ListNodes(wire.RoleStorage)...)
	hasProblem := func(status client.ClusterStatus) bool {
		node := findNode(status, "storage-1")
		return node.IsUp && node.BlobDisks[0].Problem != "" && status.Volumes.UnderReplicated > 0 && status.Partitions.UnderReplicated == 0
	}
	a.storePhotos(10)
	a.waitForThreeCopies(directories)
	var thaw func()
	a.storeDuring(func() { thaw = disk.Freeze() })
	waitForStatus(t, a.Cluster, "the disk is hung", hasProblem)
	if response, err := a.Client.PreviewSafeToStop(t.Context(), "storage-2"); err != nil || response.IsSafe {
		t.Errorf("beside a hung disk, stopping another node gives %+v, %v", response, err)
	}
	a.requireReadable()
	thaw()
	a.waitForThreeCopies(directories)
	harness.WaitUntil(t, "the cluster is repaired", a.CheckRepaired)
	a.storeDuring(disk.Abort)
	waitForStatus(t, a.Cluster, "the disk has failed", hasProblem)
	a.requireReadable()
}

func TestFullDisksRefusePhotosUntilSomeAreDeleted(t *testing.T) {
	t.Parallel()
	a := startAlbum(t, harness.Options{}, func(cluster *harness.Cluster) {
		for _, node := range cluster.ListNodes(wire.RoleStorage) {
			mountBlobDisk(t, node, 4096, 96<<20)
		}
	})
	var err error
	for err == nil {
		err = a.storePhoto()
	}
	if harness.GetErrorCode(err) != "SlowDown" || !strings.Contains(err.Error(), "are full") {
		t.Fatalf("an upload to full disks failed with %v", err)
	}
	a.photoCount.Add(-1)
	harness.RequireNoError(t, a.s3.Put(t.Context(), testUser, "note", []byte("notes are on another disk")))
	// Another program takes the reserve, so not even a deletion's record fits.
	directories := a.listDirectories(a.ListNodes(wire.RoleStorage)...)
	for _, directory := range directories {
		if os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 64<<20), 0o600) == nil {
			t.Fatalf("%s is not full", directory)
		}
	}
	a.requireReadable()
	a.deleteOldestPhotos(int(a.storedCount.Load()) / 2)
	harness.WaitUntil(t, "a photo fits again", func() error {
		err := a.storePhoto()
		if err != nil {
			a.photoCount.Add(-1)
		}
		return err
	})
	a.requireReadable()
}

func TestFullDisksAreNamedWhileNoVolumeIsOpen(t *testing.T) {
	t.Parallel()
	a := startAlbum(t, harness.Options{}, func(cluster *harness.Cluster) {
		for _, node := range cluster.ListNodes(wire.RoleStorage) {
			mountBlobDisk(t, node, 4096, 12<<20)
		}
	})
	if err := a.storePhoto(); harness.GetErrorCode(err) != "SlowDown" || !strings.Contains(err.Error(), "are full") {
		t.Fatalf("an upload to full disks ended with %v", err)
	}
}
