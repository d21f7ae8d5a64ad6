package backup

import (
	"errors"
	"os"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// swapDataDirectories exchanges the data directory of each stopped node with the one that unmountDataDirectories has set aside.
func swapDataDirectories(t *testing.T, nodes ...*harness.Node) {
	for _, node := range nodes {
		mounted, unmounted, temporary := node.DataDirectory, node.DataDirectory+".unmounted", node.DataDirectory+".temporary"
		harness.RequireNoError(t, errors.Join(os.Rename(mounted, temporary), os.Rename(unmounted, mounted), os.Rename(temporary, unmounted)))
	}
}

func TestReplicasFromBeforeARestoreDoNotRunAfterKeyServiceRecovery(t *testing.T) {
	t.Parallel()
	d := startDatasetWithBlobDisks(t)
	backup, nodes := d.createBackup(), d.ListNodes(wire.RoleStorage)
	d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	d.putObject(d.userIDs[0], "later", noteBytes)
	harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	// A change of the policy is acknowledged once the key service has the controller's current state.
	d.limitRate(1 << 29)
	harness.WaitUntil(t, "the key archive is current", func() error {
		status, err := d.GetKeyStatus()
		if err == nil && status.Archive.LagSeconds > 0 {
			err = errors.New("the key archive lags")
		}
		return err
	})
	harness.KillNodes(nodes)
	swapDataDirectories(t, nodes...)
	d.recoverKeyService()
	d.StartNodes(nodes...)
	harness.WaitUntil(t, "the partitions are listed", func() error {
		response, err := d.Client.ListPartitions(t.Context())
		for _, partition := range response.Partitions {
			// A follower may have been empty, and then names no incarnation.
			if len(partition.Nodes) > 1 {
				t.Fatalf("partition = %+v, expected no majority of replicas", partition)
			}
		}
		return err
	})

	harness.KillNodes(nodes[:2])
	swapDataDirectories(t, nodes[:2]...)
	d.StartNodes(nodes[:2]...)
	d.waitForReturnedNodes(1)
	harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	d.checkObjects()
}
