package simulation

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// newNumberedPhoto returns a body that is too large for a record, and whose length depends on index.
func newNumberedPhoto(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 70_000+index) }

// putNumberedPhotos creates userID with the keys "0" to photoCount-1.
func (c *cluster) putNumberedPhotos(userID string, photoCount int) {
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), userID))
	for index := range photoCount {
		testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), userID, fmt.Sprint(index), newNumberedPhoto(index)))
	}
}

// loseBlobDisks restarts all storage nodes with their records, but on empty blob directories.
func (c *cluster) loseBlobDisks() {
	c.waitForRepair()
	nodes := c.listMachines(wire.RoleStorage)
	forEach(nodes, (*machine).stop)
	for _, m := range nodes {
		directory := filepath.Join(m.config.DataDirectory, node.DefaultBlobDirectory)
		testutil.RequireNoError(c.t, os.RemoveAll(directory))
		testutil.RequireNoError(c.t, os.Mkdir(directory, 0o700))
	}
	forEach(nodes, (*machine).start)
	time.Sleep(30 * time.Second) // The controller creates volumes on the new disks meanwhile.
}

// runJobWithPowerLoss is runJob with a power loss of failing, once the job has stored some dozens of blobs.
func (c *cluster) runJobWithPowerLoss(request client.BackupRequest, failing []*machine) client.BackupJob {
	const blobSyncCount = 200
	injected := injectAtStep(c.listMachines(wire.RoleStorage), "/"+node.DefaultBlobDirectory+"/", blobSyncCount, func(*machine) {
		forEach(failing, (*machine).losePower)
	})
	finished := make(chan client.BackupJob, 1)
	go func() {
		defer close(finished) // A failure of runJob ends only this goroutine.
		finished <- c.runJob(request)
	}()
	select {
	case <-injected:
	case job := <-finished:
		c.t.Fatalf("job %+v has ended before the power loss", job)
	}
	time.Sleep(time.Second)
	forEach(failing, (*machine).start)
	return <-finished
}

func TestRestoreCountsTheRepairsBeforeAFailure(t *testing.T) {
	t.Parallel()
	for name, role := range map[string]wire.Role{"storage nodes": wire.RoleStorage, "controller": wire.RoleKey} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{keyNodeCount: 3, storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
				const photoCount = 200
				c.load.StopLoad()
				c.putNumberedPhotos("halina", photoCount)
				request := client.BackupRequest{Operation: client.BackupRestore, BackupID: c.createQuietBackup(), All: true, LostOnly: true}
				c.loseBlobDisks()
				dryRun := request
				dryRun.DryRun = true
				expected := c.runJob(dryRun).Result.RepairedVersions
				if actual := c.runJobWithPowerLoss(request, c.listMachines(role)).Result.RepairedVersions; actual != expected || actual < photoCount {
					c.t.Errorf("repaired versions = %d, expected the %d of the dry run, and at least %d", actual, expected, photoCount)
				}
				if actual := c.runJob(request).Result.RepairedVersions; actual != 0 {
					c.t.Errorf("repaired versions of a second job = %d, expected 0", actual)
				}
			})
		})
	}
}
