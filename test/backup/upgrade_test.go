package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestBackupsDuringRollingUpgrade(t *testing.T) {
	t.Parallel()
	d := newDataset(t, harness.Version4Release.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount}), 16)
	d.putPhotos(d.userIDs[:4])
	backups := []savedBackup{d.createBackup()}
	for index, node := range d.ListNodes(wire.AllRoles) {
		node.Stop()
		node.UseCurrentRelease()
		d.StartNodes(node)
		harness.WaitUntil(t, "every node serves", d.CheckRepaired)
		d.putPhotos(d.userIDs[index : index+1])
		d.putObject(d.userIDs[index], fmt.Sprint("note-", index), noteBytes)
		backup := d.createBackup()
		d.RunCLI("backup", "verify", backup.ID, "--decrypt")
		d.runJob("prune")
		d.deleteObject(objectPath{d.userIDs[index], "photo"})
		d.runJob("restore", backup.ID, "--user", d.userIDs[index], "--yes")
		d.expectRestored(backup.contents)
		backups = append(backups, backup)
	}
	d.WaitForKeyStatus("the cluster version is current", func(status keyapi.Status) bool { return status.ClusterVersion == wire.MaxClusterVersion })
	d.splitAndRestore(backups[0], backups[5], d.createBackup())
	d.runJob("prune", "--keep-last", "1", "--yes")
	d.RunCLI("backup", "verify", "--decrypt")
}

// One storage node is down, so the cluster has only the version to which every restart raises it.
func TestLostChunksAreRestoredAfterARestartOfAllNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.Version2Release.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount, DiskCount: 2})
	d := newDataset(t, cluster, 2)
	d.putPhotos(d.userIDs)
	backup := d.createBackup()
	nodes, lateNode := d.ListNodes(wire.AllRoles), d.GetNode("storage-3")
	harness.KillNodes(nodes)
	for _, node := range nodes {
		for _, directory := range node.BlobDirectories {
			harness.RequireNoError(t, os.RemoveAll(directory))
		}
	}
	harness.ApplyToNodes(nodes, (*harness.Node).UseCurrentRelease)
	d.StartNodes(slices.DeleteFunc(nodes, func(node *harness.Node) bool { return node == lateNode })...)
	d.WaitForKeyStatus("the cluster version is the minimum", func(status keyapi.Status) bool { return status.ClusterVersion == wire.MinClusterVersion })
	d.runJob("restore", backup.ID, "--user", d.userIDs[0], "--overwrite", "--yes")

	d.StartNodes(lateNode)
	d.WaitForKeyStatus("the cluster version is current", func(status keyapi.Status) bool { return status.ClusterVersion == wire.MaxClusterVersion })
	d.waitForPartitionStates(client.PartitionHealthy)
	d.runJob("restore", backup.ID, "--all", "--lost-only", "--yes")
	d.checkObjects()
}

// Without the backup's blob files, only adoption can make the photos readable.
func TestRestoreOfABackupWithoutLocationsAdoptsSurvivingChunks(t *testing.T) {
	t.Parallel()
	d := newDataset(t, harness.Version2Release.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount}), 8)
	d.putPhotos(d.userIDs)
	backup := d.createBackup()
	d.RestartAll((*harness.Node).UseCurrentRelease)
	d.WaitForKeyStatus("the cluster version is current", func(status keyapi.Status) bool { return status.ClusterVersion == wire.MaxClusterVersion })
	for _, path := range d.listFiles("blobs/*/*/*") {
		harness.RequireNoError(t, os.Remove(path))
	}
	nodes := d.ListNodes(wire.RoleStorage)
	harness.KillNodes(nodes)
	for _, node := range nodes {
		for _, path := range testutil.RequireValue(filepath.Glob(node.DataDirectory + "/*")) {
			if path != node.BlobDirectories[0] {
				harness.RequireNoError(t, os.RemoveAll(path))
			}
		}
	}
	d.StartNodes(nodes...)
	d.restoreLostPartitions(backup)
	d.checkObjects()
}

func (d *dataset) splitAndRestore(backups ...savedBackup) {
	d.runJob("prune")
	d.splitPartitionsOnceMigrated()
	for _, backup := range backups {
		d.deleteAllObjects()
		d.restoreAndCheck(backup)
	}
}

func TestBackupsOfVersion1AreRestoredAndPruned(t *testing.T) {
	t.Parallel()
	d := newDataset(t, harness.Version1Release.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount}), 16)
	d.putPhotos(d.userIDs[:2])
	full := d.createBackup()
	d.putPhotos(d.userIDs[2:4])
	incremental := d.createBackup()
	d.RestartAll((*harness.Node).UseCurrentRelease)
	d.RunCLI("backup", "verify", incremental.ID, "--decrypt")
	d.splitAndRestore(full, incremental, d.createBackup())
	d.wipeStorageNodes(3)
	d.restoreAndCheck(incremental, "--lost-only")
	if d.runJob("prune", "--keep-last", "1", "--yes"); len(d.listFiles("data/*/*")) > 0 {
		t.Fatalf("files of format 1 remain: %v", d.listFiles("data/*/*"))
	}
	d.RunCLI("backup", "verify", "--decrypt")
}

// splitPartitionsOnceMigrated waits until a partition has moved its chunks to volumes.
func (d *dataset) splitPartitionsOnceMigrated() {
	harness.WaitUntil(d.t, "a partition has split", func() error {
		for partition := range partitionCount {
			if d.TryCLI("partition", "split", fmt.Sprint(partition)).ExitCode == 0 {
				return nil
			}
		}
		return errors.New("every split failed")
	})
}
