package membership

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func wipeNodes(t *testing.T, cluster *harness.Cluster, names ...string) {
	for _, name := range names {
		node := cluster.GetNode(name)
		node.Kill()
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	}
}

func TestSurvivorKeepsWritesThatNoBackupHas(t *testing.T) {
	cluster := startCluster(t, 3)
	load := startWorkload(t, cluster)
	var backup struct{ ID string }
	harness.RequireNoError(t, json.Unmarshal([]byte(cluster.RunCLI("backup", "create", "--json")), &backup))
	if output := cluster.RunCLI("partition", "recover"); !strings.Contains(output, "Every partition has a majority") {
		t.Fatalf("a healthy cluster has the plan %q", output)
	}
	// From here on every acknowledged write is on storage-1, which may not know that it is committed.
	returning := cluster.GetNode("storage-3")
	returning.Kill()
	oldDisk := filepath.Join(t.TempDir(), "old")
	harness.CopyDirectory(t, returning.DataDirectory, oldDisk)
	load.waitForWrites(2 * writerCount * usersPerWriter)
	wipeNodes(t, cluster, "storage-2", "storage-3")
	load.stopWriters()
	expectRefusal(t, cluster, "node remove --force", "partition", "recover", "--yes")
	cluster.StartNodes(cluster.GetNode("storage-2"), returning)

	expectRefusal(t, cluster, "partition recover", "backup", "restore", backup.ID, "--all", "--yes")
	expectRefusal(t, cluster, "last replica", "node", "remove", "storage-1", "--force", "--yes")
	expectRefusal(t, cluster, "not confirmed", "partition", "recover")
	if output := cluster.RunCLI("partition", "recover", "--dry-run"); strings.Count(output, "Would recover") != partitionCount {
		t.Fatalf("the dry run printed %q", output)
	}
	cluster.RunCLI("partition", "recover", "--yes")
	load.finish()

	// The old replicas return, and must neither vote nor answer.
	returning.Kill()
	harness.CopyDirectory(t, oldDisk, returning.DataDirectory)
	cluster.StartNodes(returning)
	waitUntilReplicated(t, cluster, map[string]int{"storage-3": partitionCount})
	cluster.GetNode("storage-1").Kill()
	load.finish()
}

func TestRecoveryReappliesFencesThatTheSurvivorMissed(t *testing.T) {
	cluster := startCluster(t, 3)
	load := startWorkload(t, cluster)
	load.finish()
	survivor := cluster.GetNode("storage-1")
	const erasedCount = 8
	survivor.Stop()
	for _, erased := range load.objects[:erasedCount] {
		cluster.RunCLI("erase", erased.userID, "--yes", "--wait")
	}
	load.objects = load.objects[erasedCount:]
	wipeNodes(t, cluster, "storage-2", "storage-3")
	cluster.StartNodes(survivor)
	cluster.RunCLI("node", "remove", "storage-2", "--force")
	cluster.RunCLI("node", "remove", "storage-3", "--force")
	expectRefusal(t, cluster, "add nodes first", "partition", "recover", "--yes")
	cluster.StartNodes(cluster.AddNode(wire.RoleStorage), cluster.AddNode(wire.RoleStorage))
	plan, err := cluster.Client.RecoverPartitions(t.Context(), client.RecoveryRequest{})
	harness.RequireNoError(t, err)
	_, err = cluster.Client.RecoverPartitions(t.Context(), client.RecoveryRequest{Survivors: plan.Survivors})
	harness.RequireNoError(t, err)
	// The survivor crashes between the first partition and the last.
	for deadline := time.Now().Add(harness.Timeout); !bytes.Contains(survivor.ReadLogTail(), []byte("recovering a partition")) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	survivor.Kill()
	cluster.StartNodes(survivor)
	load.finish()
	photo := load.objects[0]
	harness.WaitUntil(t, "a photo can be written", func() error {
		return load.s3.Put(t.Context(), photo.userID, "object", photo.generateBody(photo.acknowledgedVersion))
	})
	// Only a fence lets a node reclaim the records of an erased user.
	harness.WaitUntil(t, "the records of the erased users are reclaimed", func() error {
		if count := survivor.ReadMetric("shredstore_storage_records"); count != float64(len(load.objects)) {
			return fmt.Errorf("storage-1 has %.0f records, expected %d", count, len(load.objects))
		}
		return nil
	})
}

func TestChunksThatOnlyAStaleSurvivorNeedsAreReportedAndRestored(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.CreateUsers("marek")
	s3, oldPhoto := cluster.NewS3Client(0), bytes.Repeat([]byte("old"), 100_000)
	harness.RequireNoError(t, s3.Put(t.Context(), "marek", "photo", oldPhoto))
	var backup struct{ ID string }
	harness.RequireNoError(t, json.Unmarshal([]byte(cluster.RunCLI("backup", "create", "--json")), &backup))
	survivor, lost := cluster.GetNode("storage-1"), cluster.ListNodes(wire.RoleStorage)[1:]
	waitUntilReplicated(t, cluster, nil)
	survivor.Stop()
	harness.RequireNoError(t, s3.Put(t.Context(), "marek", "photo", []byte("note")))
	harness.WaitUntil(t, "the chunks of the old photo are deleted", func() error {
		const series = "shredstore_storage_deleted_uploads_total"
		if lost[0].ReadMetric(series)+lost[1].ReadMetric(series) == 0 {
			return errors.New("no upload was deleted")
		}
		return nil
	})
	// Only the records are lost, so the volumes know of the deletion.
	for _, node := range lost {
		node.Kill()
		for _, store := range node.ListStores() {
			harness.RequireNoError(t, os.RemoveAll(store))
		}
	}
	cluster.StartNodes(cluster.ListNodes(wire.RoleStorage)...)
	if output := cluster.RunCLI("partition", "recover", "--yes"); !strings.Contains(output, "damage list") {
		t.Errorf("the recovery printed %q", output)
	}
	expectRefusal(t, cluster, "1 objects are damaged", "damage", "list")
	cluster.RunCLI("backup", "restore", backup.ID, "--user", "marek", "--overwrite", "--yes")
	if photo, err := s3.Get(t.Context(), "marek", "photo"); err != nil || !bytes.Equal(photo, oldPhoto) {
		t.Fatalf("the restored photo has %d bytes, error = %v", len(photo), err)
	}
	cluster.RunCLI("damage", "list")
}

// The last heartbeats of the lost nodes are less than a second old when the restore begins.
func TestRestoreDoesNotRelyOnNodesThatWereJustLost(t *testing.T) {
	cluster := startCluster(t, 3)
	var backup struct{ ID string }
	harness.RequireNoError(t, json.Unmarshal([]byte(cluster.RunCLI("backup", "create", "--json")), &backup))
	wipeNodes(t, cluster, "storage-1", "storage-2", "storage-3")
	expectRefusal(t, cluster, "nodes that are down", "backup", "restore", backup.ID, "--all", "--yes")
	cluster.StartNodes(cluster.ListNodes(wire.RoleStorage)...)
	cluster.RunCLI("backup", "restore", backup.ID, "--all", "--yes")
	waitUntilReplicated(t, cluster, nil)
}
