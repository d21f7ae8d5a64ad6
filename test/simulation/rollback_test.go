package simulation

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// The history of the load must have every write that the two holders acknowledged after the copy.
func TestRollbackWhileTheOtherHolderIsDownLosesNoWrite(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		storageNodes := c.shuffleMachines(wire.RoleStorage)
		holder, rolledBack, stale := storageNodes[0], storageNodes[1], storageNodes[2]
		c.isolate(stale)
		c.requireProgress()
		// Without heartbeats, the controller gets no watermark that would reveal the rollback.
		c.cutLinks([]*machine{rolledBack}, c.listMachines(wire.RoleKey))
		synctest.Wait()
		directory, oldCopy := rolledBack.config.DataDirectory, c.t.TempDir()
		testutil.RequireNoError(c.t, os.CopyFS(oldCopy, os.DirFS(directory)))
		time.Sleep(time.Second)
		holder.kill()
		rolledBack.wipeDataDirectory()
		testutil.RequireNoError(c.t, os.CopyFS(directory, os.DirFS(oldCopy)))
		time.Sleep(10 * time.Second) // The connections that hold the heartbeats fail.
		c.endFaults()
		rolledBack.start()
		time.Sleep(50 * time.Second)
	})
}

func TestBareMajorityWaitsOnlyOnceForASilentVoterAndASilentGateway(t *testing.T) {
	const userID, maxOutage = "halina", 40 * time.Second
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, client, storageNodes := c.t.Context(), c.newS3Client(0), c.shuffleMachines(wire.RoleStorage)
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		c.isolate(storageNodes[0], c.listMachines(wire.RoleGateway)[1])
		forEach(storageNodes[1:], (*machine).kill)
		restartedAt := time.Now()
		forEach(storageNodes[1:], (*machine).start)
		c.waitUntil("the partition accepts a write", func() error { return client.Put(ctx, userID, "note", nil) })
		if outage := time.Since(restartedAt); outage > maxOutage {
			c.t.Errorf("the outage lasted %s, expected at most %s", outage, maxOutage)
		}
	})
}

// Only the storage nodes and the controller take part in a restore.
func TestRollbackWhileTheOtherHolderIsDownUndoesNoRestore(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		backupID, storageNodes := c.createQuietBackup(), c.shuffleMachines(wire.RoleStorage)
		holder, rolledBack, stale := storageNodes[0], storageNodes[1], storageNodes[2]
		c.deleteNote(affectedUserID, "note")
		c.isolate(stale)
		time.Sleep(30 * time.Second)
		c.putNotes(affectedUserID, "other")
		if rolledBack.name == c.listPartitions()[0].PreferredLeader {
			holder, rolledBack = rolledBack, holder
		}
		c.cutLinks([]*machine{rolledBack}, c.listMachines(wire.RoleKey)) // The controller gets no watermark.
		time.Sleep(time.Second)
		synctest.Wait()
		directory, oldCopy := rolledBack.config.DataDirectory, c.t.TempDir()
		testutil.RequireNoError(c.t, os.CopyFS(oldCopy, os.DirFS(directory)))
		c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, Users: []string{affectedUserID}})
		holder.kill()
		rolledBack.wipeDataDirectory()
		testutil.RequireNoError(c.t, os.CopyFS(directory, os.DirFS(oldCopy)))
		time.Sleep(10 * time.Second)
		c.endFaults()
		rolledBack.start()
		time.Sleep(50 * time.Second)
		holder.start()
		if c.isObjectMissing("note") {
			c.t.Error("the restored note is missing")
		}
	})
}
