package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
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

func TestRecoveredPartitionServesOnlyOnceTheKeyArchiveHasIt(t *testing.T) {
	t.Parallel()
	d := newDataset(t, harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 1, DiskCount: 1}), 1)
	nodes := d.ListNodes(wire.RoleStorage)
	harness.WaitUntil(t, "the replicas have caught up", func() error {
		if result := d.TryCLI("node", "safe-to-stop", "--check-only", nodes[0].Name); result.ExitCode != 0 {
			return fmt.Errorf("node safe-to-stop = %+v", result)
		}
		return nil
	})
	d.WaitForKeyStatus("the archive exists", func(status keyapi.Status) bool { return status.Archive.Recoverable })
	d.unmountDataDirectories(nodes[:2]...)
	unmounted := d.BackupRepository + ".unmounted"
	harness.RequireNoError(t, os.Rename(d.BackupRepository, unmounted))
	harness.WaitUntil(t, "the recovery waits for the key archive", func() error {
		plan, err := d.Client.RecoverPartitions(t.Context(), client.RecoveryRequest{})
		if err == nil && len(plan.Survivors) > 0 {
			_, err = d.Client.RecoverPartitions(t.Context(), client.RecoveryRequest{Survivors: plan.Survivors})
		}
		if d.hasLogMessage(wire.RoleKey, "recovered partitions serve again") {
			t.Fatal("the partition serves although the key archive lacks its recovery")
		} else if d.hasLogMessage(wire.RoleKey, "once the key archive has their incarnation") {
			return nil
		}
		return fmt.Errorf("plan = %+v, error = %w", plan, err)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if d.s3.Put(ctx, d.userIDs[0], "later", nil) == nil {
		t.Fatal("a write was acknowledged although the key archive lacks the recovery")
	}

	harness.RequireNoError(t, os.Rename(unmounted, d.BackupRepository))
	d.waitUntilServed(d.userIDs[0], d.expected)
	harness.KillNodes(slices.Concat(d.ListNodes(wire.RoleKey), nodes))
	swapDataDirectories(t, nodes[:2]...)
	// The outage may have made the stopped mirrors required. The repository alone must have the incarnation.
	d.recoverKeyService("--storage-lost")
	d.StartNodes(nodes[:2]...)
	harness.WaitUntil(t, "the replaced replicas are refused", func() error {
		if !d.hasLogMessage(wire.RoleKey, "which will not run") {
			return errors.New("no key node has logged a refusal")
		}
		return nil
	})
}
