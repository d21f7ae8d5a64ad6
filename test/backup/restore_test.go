package backup

import (
	"fmt"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRestoreOfOneUser(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 24)
	userID, erasedID := d.userIDs[0], d.userIDs[1]
	d.putPhotos([]string{userID})
	backup := d.createBackup()
	d.deleteAllObjects()
	d.putObject(userID, "note-0", noteBytes)
	d.eraseUsers(erasedID)

	d.expectFailure("erased", "restore", backup.ID, "--user", erasedID, "--yes")
	d.expectFailure("not found", "restore", backup.ID, "--user", "unknown", "--yes")
	d.expectFailure("not confirmed", "restore", backup.ID, "--user", userID)
	d.expectFailure("does not have the form", "restore", "../other", "--all", "--yes")
	if result := d.runJob("restore", backup.ID, "--user", userID, "--dry-run").Result; result.RestoredObjects != 1 || result.ExistingObjects != 1 {
		t.Fatalf("dry run result = %+v", result)
	}
	d.checkObjects()
	for _, step := range []struct{ option, restoredName string }{{"--overwrite=false", "photo"}, {"--overwrite", "note-0"}} {
		d.runJob("restore", backup.ID, "--user", userID, "--yes", step.option)
		path := objectPath{userID, step.restoredName}
		d.expectRestored(contents{path: backup.contents[path]})
		d.checkObjects()
	}
}

func TestRestoreThatRacesErasureBringsNothingBack(t *testing.T) {
	for _, wipedCount := range []int{0, 3} {
		t.Run(fmt.Sprint(wipedCount, " disks wiped"), func(t *testing.T) {
			t.Parallel()
			d := startDataset(t, "", 16)
			d.putPhotos(d.userIDs)
			backup := d.createBackup()
			d.deleteAllObjects()
			d.eraseUsers(d.userIDs[:2]...)
			d.wipeStorageNodes(wipedCount)
			d.RunCLI("policy", "--backup-bytes-per-second", fmt.Sprint(2<<20))
			eraseUsers := sync.OnceFunc(func() { d.eraseUsers(d.userIDs[2:10]...) })
			request := client.BackupRequest{Operation: client.BackupRestore, BackupID: backup.ID, All: true}
			_, err := d.Client.RunBackupJob(t.Context(), request, func(job client.BackupJob) {
				if job.Progress.Phase == "import" {
					eraseUsers()
				}
			})
			if harness.RequireNoError(t, err); len(d.isErased) != 10 {
				t.Fatal("the erasures did not overlap with the restore")
			}
			d.expectRestored(backup.contents)
			d.checkObjects()
			// Storage nodes, and not only gateways, must refuse the erased users.
			d.RunCLI("policy", "--backup-bytes-per-second", fmt.Sprint(1<<30))
			if result := d.runJob("restore", backup.ID, "--all", "--dry-run").Result; result.ErasedObjects != 20 || result.ExistingObjects != 12 {
				t.Fatalf("dry run result = %+v", result)
			}
		})
	}
}

func TestRestoreOntoNewStorageTierOfAnotherSize(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 24)
	d.putPhotos(d.userIDs[:4])
	backup := d.createBackup()
	d.eraseUsers(d.userIDs[0])
	oldNodes := d.ListNodes(wire.RoleStorage)
	for _, node := range oldNodes {
		node.Kill()
	}
	for _, node := range oldNodes {
		d.RunCLI("node", "remove", node.Name, "--force")
	}
	for range 5 {
		d.StartNodes(d.AddNode(wire.RoleStorage))
	}
	d.runJob("restore", backup.ID, "--all", "--dry-run")
	if result := d.restoreAndCheck(backup); result.RecreatedPartitions != partitionCount || result.ErasedObjects != 2 {
		t.Fatalf("restore result = %+v", result)
	}
	d.putObject(d.userIDs[1], "note-1", noteBytes)
	next := d.createBackup()
	d.deleteAllObjects()
	d.restoreAndCheck(next)
}

func TestSurvivingReplicaIsDiscardedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 24)
	backup := d.createBackup()
	d.wipeStorageNodes(2)
	d.expectFailure("--discard-minority", "restore", backup.ID, "--all", "--yes")
	d.restoreAndCheck(backup, "--discard-minority")
}
