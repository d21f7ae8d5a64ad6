package simulation

import (
	"os"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// No request is sent between the loss and the end of the merge, so the history must look as if nothing had been lost.
func TestMergeOfReturnedReplicasLosesNoAcknowledgedRequest(t *testing.T) {
	simulate(t, layout{storageNodeCount: 3}, func(c *cluster) {
		nodes := c.shuffleMachines(wire.RoleStorage)
		c.requireProgress()
		backupID := c.runJob(client.BackupRequest{Operation: client.BackupCreate}).ID
		for _, m := range nodes { // Each leaves a deposed leader or a lagging replica, and the last one stays so.
			c.endFaults()
			c.waitForRepair()
			c.isolate(m)
			c.requireProgress()
		}
		forEach(nodes, (*machine).losePower)
		c.load.StopLoad()
		c.restartGateways() // They would repeat their batches.
		for _, m := range nodes {
			testutil.RequireNoError(c.t, os.Rename(m.config.DataDirectory, m.config.DataDirectory+".unmounted"))
		}
		c.endFaults()
		forEach(nodes, (*machine).start)
		c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, All: true, LostOnly: true})

		merge := client.BackupRequest{Operation: client.BackupRestore, FromReturned: true}
		for _, m := range c.shuffleMachines(wire.RoleStorage) {
			c.remountDataDirectory(m)
			time.Sleep(10 * time.Second)
			_, _ = c.admin.RunBackupJob(c.t.Context(), merge, nil) // The chunks of some objects are on the other disks.
		}
		c.runJob(merge)
		merge.DryRun = true
		if result := c.runJob(merge).Result; result.RestoredObjects > 0 || len(result.LeftSpans) > 0 {
			c.t.Errorf("comparison after the merge = %+v, expected nothing to recover or to export", result)
		}
	})
}
