package blobs

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/blobtest"
	"github.com/harbornote/shredstore/test/harness"
)

// hideVolumeFiles renames the files of every volume until putBack is called.
func hideVolumeFiles(t testing.TB, directories []string) (putBack func()) {
	return hideFiles(t, listFiles(directories, "[0-9]*"))
}

func hideFiles(t testing.TB, paths []string) (putBack func()) {
	for _, path := range paths {
		testutil.RequireNoError(t, os.Rename(path, path+".hidden"))
	}
	return func() {
		for _, path := range paths {
			testutil.RequireNoError(t, os.Rename(path+".hidden", path))
		}
	}
}

func TestFilesThatReturnAreServedAgain(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isRetired, isRestarted bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, blobtest.Options{})
			chunks := f.writeChunks(20, testChunkBytes)
			f.waitForCopies(f.Directories(), chunks)
			f.sealAndWaitForIndexes()
			var putBack func()
			f.restartAll(func() { putBack = hideVolumeFiles(t, f.Directories()) })
			f.WaitUntilRepaired()
			if counts := f.Assess().Counts; counts.Lost == 0 {
				t.Errorf("counts = %+v, expected lost volumes", counts)
			}
			if test.isRetired {
				f.RetireLostVolumes()
			}
			if test.isRestarted {
				f.restartAll(putBack)
			} else {
				putBack()
			}
			f.waitUntilReadable(chunks)
			f.WaitUntilRepaired()
			f.waitForCopies(f.Directories(), chunks)
			if counts := f.Assess().Counts; counts.Lost > 0 {
				t.Errorf("counts = %+v, expected no loss", counts)
			}
		})
	}
}

func TestLostVolumeIsReportedAcrossARecoveryUntilNoObjectRefersToIt(t *testing.T) {
	t.Parallel()
	const photoCount = 6
	a := startAlbum(t, harness.Options{}, func(*harness.Cluster) {})
	a.storePhotos(photoCount)
	a.EraseUsers("unknown") // A receipt proves that the archive is complete.
	storageNodes, keyNodes := a.ListNodes(wire.RoleStorage), a.ListNodes(wire.RoleKey)
	harness.KillNodes(storageNodes)
	for _, directory := range a.listDirectories(storageNodes...) {
		harness.RequireNoError(t, os.RemoveAll(directory))
	}
	a.StartNodes(storageNodes...)
	waitForStatus(t, a.Cluster, "volumes are lost", func(status client.ClusterStatus) bool { return status.Volumes.Lost > 0 })
	if response, err := a.Client.PreviewSafeToStop(t.Context(), "storage-1"); err != nil || !strings.Contains(fmt.Sprint(response.Reasons), "already lost") {
		t.Errorf("with lost volumes, stopping a node gives %+v, %v", response, err)
	}

	harness.KillNodes(a.ListNodes(wire.AllRoles))
	for _, node := range keyNodes {
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		tokenFile := node.Command[slices.Index(node.Command, "--token-file")+1]
		a.RunCLI("key-service", "recover", "--token-file", tokenFile, "--data-dir", node.DataDirectory, "--seal-store", "file", "--seal-dir", node.SealDirectory)
	}
	a.StartNodes(a.ListNodes(wire.AllRoles)...)
	if counts := waitForStatus(t, a.Cluster, "status answers", func(client.ClusterStatus) bool { return true }).Volumes; counts.Lost == 0 && !counts.IsLostCountPartial {
		t.Errorf("after the recovery, volumes = %+v", counts)
	}
	_, err := a.Client.UpdatePolicy(t.Context(), map[string]int64{"repair_delay_seconds": 1})
	harness.RequireNoError(t, err)
	waitForStatus(t, a.Cluster, "the lost volumes are known again", func(status client.ClusterStatus) bool {
		return status.Volumes.Lost > 0 && !status.Volumes.IsLostCountPartial
	})
	if report, err := a.Client.CheckForDamage(t.Context(), client.DamageCheckRequest{}); err != nil || len(report.Damaged) != photoCount {
		t.Errorf("damage = %+v, %v, expected %d objects", report, err, photoCount)
	}
	a.deleteOldestPhotos(photoCount)
	waitForStatus(t, a.Cluster, "no volume is lost", func(status client.ClusterStatus) bool { return status.Volumes.Lost == 0 })
	harness.WaitUntil(t, "the cluster is repaired", a.CheckRepaired)
	a.RunCLI("node", "safe-to-stop", "--check-only", "storage-1")
}

// A new chunk would start a file with the same name, which the returning one then overwrites.
func TestOpenVolumeWithoutFilesTakesNoChunks(t *testing.T) {
	t.Parallel()
	t.Run("no file", func(t *testing.T) { checkVolumeWithoutFilesTakesNoChunks(t, false) })
	t.Run("only deletions", func(t *testing.T) { checkVolumeWithoutFilesTakesNoChunks(t, true) })
}

func checkVolumeWithoutFilesTakesNoChunks(t *testing.T, keepsDeletions bool) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(20, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	firstChunks := slices.Clone(chunks)
	waitForVolumes := func(condition string, holds func(*volumes.Record) bool) {
		f.waitUntil(condition, func() bool {
			return !slices.ContainsFunc(f.ListVolumes(), func(record *volumes.Record) bool {
				return !holds(record) && slices.ContainsFunc(firstChunks, func(c chunk) bool { return c.volume == record.ID })
			})
		})
	}
	waitForVolumes("the controller knows that the volumes have chunks", func(record *volumes.Record) bool { return record.HasHeldChunks })
	hiddenPattern := "[0-9]*"
	if keepsDeletions {
		f.deleteChunks(f.writeChunks(20, testChunkBytes))
		hiddenPattern = "[0-9]*.[ci]*" // The chunks and the index.
	}
	var putBack func()
	f.restartAll(func() { putBack = hideFiles(t, listFiles(f.Directories(), hiddenPattern)) })
	// These writes race the sealing of the volumes.
	chunks = append(chunks, f.writeChunks(20, testChunkBytes)...)
	waitForVolumes("the volumes are sealed", func(record *volumes.Record) bool { return record.State == blobapi.VolumeSealed })
	f.WaitUntilRepaired()
	// The first client may still have the sealed volumes in its list of open ones.
	chunks = append(chunks, f.writeChunks(20, testChunkBytes)...)
	f.client = f.NewClient(f.network.AddEndpoint("later-client", wire.RoleStorage))
	chunks = append(chunks, f.writeChunks(20, testChunkBytes)...)
	f.restartAll(putBack)
	f.waitUntilReadable(chunks)
}

func TestOutdatedMapProvesNoLoss(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(1, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	moveDisks := func(fromSuffix, toSuffix string) {
		f.restartAll(func() {
			for _, directory := range f.Directories() {
				testutil.RequireNoError(t, os.RemoveAll(directory+toSuffix))
				testutil.RequireNoError(t, os.Rename(directory+fromSuffix, directory+toSuffix))
			}
		})
		f.WaitUntilRepaired()
	}
	moveDisks("", ".unmounted")
	outdated := f.NewClient(f.network.AddEndpoint("outdated", wire.RoleStorage))
	ids := []blobapi.ChunkID{chunks[0].ChunkID}
	if missing, err := outdated.FindMissingChunks(t.Context(), chunks[0].volume, ids); err != nil || len(missing) != 1 {
		t.Fatalf("missing chunks = %v, %v, expected one", missing, err)
	}
	moveDisks(".unmounted", "")
	f.waitUntilReadable(chunks)
	if missing, err := outdated.FindMissingChunks(t.Context(), chunks[0].volume, ids); err == nil && len(missing) > 0 {
		t.Fatalf("missing chunks = %v after their disks returned", missing)
	}
}

func TestRetiredVolumesOnAReturningDiskAreRepairedWithoutDelay(t *testing.T) {
	t.Parallel()
	const photoCount = 3
	a := startAlbum(t, harness.Options{KeyNodeCount: 3}, func(*harness.Cluster) {})
	a.RunCLI("policy", "--repair-delay", "1h")
	a.storePhotos(photoCount)
	nodes := a.ListNodes(wire.RoleStorage)
	harness.KillNodes(nodes)
	for _, directory := range a.listDirectories(nodes...) {
		harness.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
	}
	a.StartNodes(nodes...)
	waitForStatus(t, a.Cluster, "volumes are lost", func(status client.ClusterStatus) bool { return status.Volumes.Lost > 0 })
	a.deleteOldestPhotos(photoCount)
	waitForStatus(t, a.Cluster, "the lost volumes are retired", func(status client.ClusterStatus) bool {
		return status.Volumes.Lost == 0 && status.Volumes.StoredBytes == 0
	})
	nodes[0].Kill()
	for _, directory := range a.listDirectories(nodes[0]) {
		harness.CopyDirectory(t, directory+".unmounted", directory)
	}
	a.StartNodes(nodes[0])
	waitForStatus(t, a.Cluster, "the returned volumes have three replicas", func(status client.ClusterStatus) bool {
		return status.Volumes.StoredBytes > 0 && status.Volumes.UnderReplicated == 0
	})
}
