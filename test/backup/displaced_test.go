package backup

import (
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// restoreOverDisplacedStores is restoreLostPartitions after the old data directories have replaced those of a restore.
func (d *dataset) restoreOverDisplacedStores(backup savedBackup) {
	d.t.Helper()
	d.runJob("restore", backup.ID, "--all", "--lost-only", "--discard-minority", "--yes")
}

func TestDisksThatReturnTogetherCostNoWriteSinceTheRestore(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	userID, nodes, backup := d.userIDs[0], d.ListNodes(wire.RoleStorage), d.createBackup()
	d.putObject(userID, "before-the-loss", noteBytes)
	d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	d.putObject(userID, "after-the-restore", noteBytes)
	restartOnOtherDirectories := func(nodes ...*harness.Node) {
		harness.KillNodes(nodes)
		swapDataDirectories(t, nodes...)
		d.StartNodes(nodes...)
	}
	restartOnOtherDirectories(nodes...)
	d.waitForReturnedNodes(len(nodes))
	result := d.TryCLI("backup", "restore", backup.ID, "--all", "--lost-only", "--yes")
	if result.ExitCode != 1 || !strings.Contains(result.Stderr, "only the directories that they used since have the later writes") {
		t.Fatalf("restore = %+v, expected a refusal that names the displaced directories", result)
	}

	restartOnOtherDirectories(nodes...)
	d.waitForReturnedNodes(0)
	for index, node := range nodes[:2] {
		harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
		restartOnOtherDirectories(node)
		d.waitForReturnedNodes(index + 1)
	}
	d.recoverAndDiscardReturned()
}

// No heartbeat reports the last write before the nodes stop, so not even a new backup proves that the displaced directories have no other.
func TestDisksThatReturnTogetherAfterABackup(t *testing.T) {
	t.Parallel()
	for name, hasLaterWrites := range map[string]bool{"no later write": false, "later writes": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startReturningDataset(t, 1)
			userID, nodes, first := d.userIDs[0], d.ListNodes(wire.RoleStorage), d.createBackup()
			d.putObject(userID, "before-the-loss", noteBytes)
			d.unmountDataDirectories(nodes...)
			d.restoreLostPartitions(first)
			d.putObject(userID, "after-the-restore", noteBytes)
			d.TryCLI("node", "safe-to-stop", "--check-only", nodes[0].Name) // It waits for a heartbeat of each node.
			last := d.createBackup()
			if hasLaterWrites {
				d.putObject(userID, "after-the-backup", noteBytes)
			}
			harness.KillNodes(nodes)
			swapDataDirectories(t, nodes...)
			d.StartNodes(nodes...)
			d.waitForReturnedNodes(len(nodes))
			d.expectFailure("have the later writes", "restore", last.ID, "--all", "--lost-only", "--yes")
			if !hasLaterWrites {
				d.restoreOverDisplacedStores(last)
				d.recoverAndDiscardReturned()
			}
		})
	}
}
