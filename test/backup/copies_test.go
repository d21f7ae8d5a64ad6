package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func startDatasetWithBlobDisks(t *testing.T) *dataset {
	return newDataset(t, harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 2, DiskCount: 1}), 4)
}

func TestUnreadableStoreOutlivesARestoreAndBlocksTheRemovalOfItsNode(t *testing.T) {
	t.Parallel()
	d := startDatasetWithBlobDisks(t)
	backup, nodes := d.createBackup(), d.ListNodes(wire.RoleStorage)
	d.putObject(d.userIDs[0], "later", noteBytes)
	d.RunCLI("node", "safe-to-stop", "--check-only", nodes[1].Name)
	harness.KillNodes(nodes)
	segment := filepath.Join(nodes[0].ListStores()[0], "log", "0000000001.wal")
	harness.RequireNoError(t, os.Rename(segment, nodes[0].DataDirectory+".segment"))
	d.StartNodes(nodes[0])
	d.unmountDataDirectories(nodes[1:]...)
	d.restoreLostPartitions(backup)
	d.StartNodes(d.AddNode(wire.RoleStorage))
	expectRefusal := func(reason string, arguments ...string) {
		t.Helper()
		if result := d.TryCLI(arguments...); result.ExitCode == 0 || !strings.Contains(result.Stderr, reason) {
			t.Fatalf("%v: result = %+v, expected a refusal with %q", arguments, result, reason)
		}
	}
	expectRefusal("retired stores", "node", "drain", nodes[0].Name)
	expectRefusal("have not exported", "partition", "returned", "recover", "--yes")

	harness.RequireNoError(t, os.Rename(nodes[0].DataDirectory+".segment", segment))
	d.waitForReturnedNodes(1)
	expectRefusal("returned replicas", "node", "drain", nodes[0].Name)
	nodes[0].Stop()
	expectRefusal("returned replicas", "node", "remove", nodes[0].Name)
	d.StartNodes(nodes[0])
	harness.WaitUntil(t, "the retired store is deleted", func() error {
		if stores := nodes[0].ListStores(); len(stores) != 1 {
			return fmt.Errorf("stores = %v", stores)
		}
		return d.CheckRepaired()
	})
	d.RunCLI("partition", "returned", "recover", "--yes")
	d.checkObjects()
}

func TestRunningReplicaIsKeptWhenARestoreReplacesIt(t *testing.T) {
	t.Parallel()
	d := startDatasetWithBlobDisks(t)
	backup, nodes := d.createBackup(), d.ListNodes(wire.RoleStorage)
	d.putObject(d.userIDs[0], "later", noteBytes)
	d.RunCLI("node", "safe-to-stop", "--check-only", nodes[1].Name)
	d.unmountDataDirectories(nodes[1:]...)
	d.runJob("restore", backup.ID, "--all", "--lost-only", "--discard-minority", "--yes")
	d.waitForReturnedNodes(1)
	d.RunCLI("partition", "returned", "recover", "--yes")
	d.checkObjects()
}

func TestStoreStaysOpenWhenAnExportHasNoSpace(t *testing.T) {
	t.Parallel()
	// The export of a partition without users would remove the link below, and write nothing.
	d := newDataset(t, harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 2, DiskCount: 1}), 16)
	backup, nodes := d.createBackup(), d.ListNodes(wire.RoleStorage)
	// The first export fails with ENOSPC and removes the link.
	directory := filepath.Join(nodes[0].DataDirectory, "returned")
	testutil.RequireNoError(t, os.MkdirAll(directory, 0o700))
	testutil.RequireNoError(t, os.Symlink("/dev/full", filepath.Join(directory, "incomplete")))
	d.unmountDataDirectories(nodes[1:]...)
	d.runJob("restore", backup.ID, "--all", "--lost-only", "--discard-minority", "--yes")
	d.waitForReturnedNodes(1)
	harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	d.checkObjects()
	log := string(testutil.RequireValue(os.ReadFile(nodes[0].LogFile)))
	if !strings.Contains(log, "no space left on device") || strings.Contains(log, "keep the returned replica of partition") {
		t.Errorf("expected an ENOSPC that does not stop the store in the log of %s:\n%s", nodes[0].Name, log)
	}
}

func TestDisksResumeAfterEmptyMountsRegisteredWithARebuiltController(t *testing.T) {
	t.Parallel()
	d := startDatasetWithBlobDisks(t)
	d.createBackup()
	nodes := d.ListNodes(wire.RoleStorage)
	remount := d.unmountDataDirectories(nodes...)
	d.recoverKeyService()
	harness.KillNodes(nodes)
	d.StartNodes(nodes...)
	remount(nodes...)
	harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	d.checkObjects()
}
