package simulation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// Both histories continue from the same logs, so their elections must not reach the same term.
func TestMergeRestoresAWriteFromBeforeARollbackOfAllDisks(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		directories := []string{filepath.Join(c.directory, machinesDirectory), filepath.Join(c.directory, repositoryDirectory)}
		snapshotDirectory, returning := c.t.TempDir(), c.listMachines(wire.RoleStorage)[0]
		forEach(c.machines, (*machine).stop)
		for _, directory := range directories {
			harness.CopyDirectory(c.t, directory, filepath.Join(snapshotDirectory, filepath.Base(directory)))
		}
		c.waitForRepair()
		c.putNotes(affectedUserID, "lost")
		c.waitForRepair()
		forEach(c.machines, (*machine).stop)
		lostHistory := filepath.Join(snapshotDirectory, "lost")
		harness.CopyDirectory(c.t, returning.config.DataDirectory, lostHistory)
		testutil.RequireNoError(c.t, os.RemoveAll(filepath.Join(lostHistory, "key-archive-mirror"))) // It would expose the rollback.
		for _, directory := range directories {                                                      // Every disk is rolled back.
			testutil.RequireNoError(c.t, errors.Join(os.RemoveAll(directory), os.Rename(filepath.Join(snapshotDirectory, filepath.Base(directory)), directory)))
		}
		forEach(c.machines, (*machine).start)
		c.confirmArchive() // The repository is a copy.
		for index := range 20 {
			c.putNotes(affectedUserID, fmt.Sprint("later-", index))
		}
		c.loseAndRestorePartitions(c.createQuietBackup())
		unmounted := returning.config.DataDirectory + ".unmounted"
		testutil.RequireNoError(c.t, errors.Join(os.RemoveAll(unmounted), os.Rename(lostHistory, unmounted)))
		c.remountDataDirectory(returning)
		var job client.BackupJob
		c.waitUntil("the merge has compared the replica", func() (err error) {
			if job, err = c.admin.RunBackupJob(c.t.Context(), mergeRequest, nil); job.Result.UnorderedObjects > 0 {
				return nil
			}
			return err
		})
		if c.isObjectMissing("lost") {
			c.t.Errorf("the merge has not restored the write: %+v", job.Result)
		}
	})
}
