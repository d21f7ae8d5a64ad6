package backup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestReplicasFromBeforeARestoreThatAGapHidesDoNotRun(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	backup, nodes, keyNodes := d.createBackup(), d.ListNodes(wire.RoleStorage), d.ListNodes(wire.RoleKey)
	listSegments := func() []string {
		paths, err := filepath.Glob(filepath.Join(d.BackupRepository, "keys/*/*/segment-*"))
		harness.RequireNoError(t, err)
		return paths
	}
	earlierCount := len(listSegments())
	d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	d.putObject(d.userIDs[0], "later", noteBytes)
	harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	d.limitRate(1 << 29) // Its event waits for a further segment.

	harness.KillNodes(append(keyNodes, nodes...))
	harness.RequireNoError(t, os.Remove(listSegments()[earlierCount]))
	for _, node := range keyNodes {
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		arguments := []string{"key-service", "recover", "--allow-gap", "--token-file", node.GetFlag("--token-file"), "--data-dir", node.DataDirectory,
			"--seal-store", "file", "--seal-dir", node.SealDirectory}
		// If a change was acknowledged while the emptied mirrors lagged, the gap also hides a generation that the seal store
		// has recorded. Only that refusal is tolerated. The adoption still depends on --allow-gap, as the repository's end is known.
		if result := d.TryCLI(arguments...); strings.Contains(result.Stderr, "no copy that was read has mirror generation") {
			d.RunCLI(append(arguments, "--storage-lost")...)
		} else if result.ExitCode != 0 {
			t.Fatalf("recovery of %s = %+v, expected exit code 0", node.Name, result)
		}
	}
	swapDataDirectories(t, nodes[:2]...)
	d.StartNodes(append(keyNodes, nodes[:2]...)...)
	harness.WaitUntil(t, "the earlier replicas wait for the adoption", func() error {
		if output := d.TryCLI("partition", "adopt", "--dry-run").Stdout; strings.Count(output, "Would start 1 replicas") != 2 {
			return errors.New(output)
		}
		return nil
	})
	if output := d.RunCLI("status"); !strings.Contains(output, "partition adopt") {
		t.Errorf("status = %s, expected the advice to run partition adopt", output)
	}

	harness.KillNodes(nodes[:1])
	swapDataDirectories(t, nodes[0])
	d.StartNodes(nodes[0], nodes[2])
	if output := d.RunCLI("partition", "adopt", "--yes"); !strings.Contains(output, "Started 0 replicas on "+nodes[1].Name) {
		t.Errorf("adopt printed %q, expected no replica on %s", output, nodes[1].Name)
	}
	d.waitForReturnedNodes(1)
	harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	d.checkObjects()
}
