package backup

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// splitPartitions splits each partition that holds at least two users.
func (d *dataset) splitPartitions() {
	var listed client.PartitionsResponse
	harness.RequireNoError(d.t, json.Unmarshal([]byte(d.RunCLI("partition", "list", "--json")), &listed))
	splitCount := 0
	for _, partition := range listed.Partitions {
		if result := d.TryCLI("partition", "split", fmt.Sprint(partition.ID)); result.ExitCode != 0 {
			d.t.Log(result.Stderr)
		} else {
			splitCount++
		}
	}
	if splitCount == 0 {
		d.t.Fatal("no partition could be split")
	}
}

func TestPartitionsSplitBetweenAndDuringJobs(t *testing.T) {
	t.Parallel()
	d := startInterruptibleDataset(t, 64)
	beforeSplits := d.createBackup()
	d.putPhotos(d.userIDs[:24])
	split := func(client.BackupJob) { d.splitPartitions() }
	job, err := d.runAndInterrupt(client.BackupRequest{Operation: client.BackupCreate}, "export", split)
	harness.RequireNoError(t, err)
	duringSplits := savedBackup{job, maps.Clone(d.expected)}
	d.deleteObject(objectPath{d.userIDs[0], "photo"})
	d.putObject(d.userIDs[1], "note-1", noteBytes)
	afterSplits := d.createBackup()
	if writtenBytes := afterSplits.Result.WrittenBytes; writtenBytes > 4*noteBytes {
		t.Fatalf("the backup after the splits wrote %d bytes, expected only the changes", writtenBytes)
	}
	d.deleteAllObjects()
	d.restoreAndCheck(beforeSplits)
	d.deleteAllObjects()
	_, err = d.runAndInterrupt(client.BackupRequest{Operation: client.BackupRestore, BackupID: duringSplits.ID, All: true}, "import", split)
	harness.RequireNoError(t, err)
	d.expectRestored(duringSplits.contents)
	d.checkObjects()

	d.runJob("prune", "--keep-last", "1", "--yes")
	d.RunCLI("backup", "verify", "--decrypt")
	d.deleteAllObjects()
	d.wipeStorageNodes(3)
	d.restoreAndCheck(afterSplits, "--lost-only")
}

func TestPartitionIDOfALostChildIsNotReused(t *testing.T) {
	t.Parallel()
	d := newDataset(t, harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 1, DiskCount: 1}), 4)
	splitAndListIDs := func() (ids []uint32) {
		harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
		d.SplitPartition(0)
		harness.WaitUntil(t, "the partitions are listed", func() error {
			response, err := d.Client.ListPartitions(t.Context())
			for _, partition := range response.Partitions {
				ids = append(ids, partition.ID)
			}
			return err
		})
		return ids
	}
	backup := d.createBackup()
	d.recoverKeyService()
	lostChild := slices.Max(splitAndListIDs())
	d.unmountDataDirectories(d.ListNodes(wire.RoleStorage)...)
	d.recoverKeyService()
	d.restoreLostPartitions(backup)
	if ids := splitAndListIDs(); slices.Contains(ids, lostChild) {
		t.Errorf("partition IDs = %v, expected none to be %d", ids, lostChild)
	}
	d.checkObjects()
}
