package backup

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestBackupsDuringRollingUpgrade(t *testing.T) {
	t.Parallel()
	d := newDataset(t, harness.StartPreviousRelease(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount}), 16)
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
	harness.WaitUntil(t, "the cluster is at version 2", func() error {
		status, err := d.Client.GetStatus(t.Context())
		if status.ClusterVersion < int(wire.ClusterVersion2) {
			return errors.Join(err, fmt.Errorf("the version is %d", status.ClusterVersion))
		}
		return nil
	})
	last := d.createBackup()
	d.runJob("prune")
	d.splitPartitionsOnceMigrated()
	for _, backup := range []savedBackup{backups[0], backups[5], last} {
		d.deleteAllObjects()
		d.restoreAndCheck(backup)
	}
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
