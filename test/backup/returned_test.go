package backup

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// waitForIdleLogs returns once the running ones of nodes have not written to their logs during a pause and a sync of their disk.
// A write is acknowledged without its slowest follower, which a test would otherwise kill now and then before it has that write.
func (d *dataset) waitForIdleLogs(nodes []*harness.Node) {
	const pause = 100 * time.Millisecond
	sumWrittenBytes := func() (sum float64) {
		for _, node := range nodes {
			if node.IsRunning() {
				sum += node.ReadMetric("shredstore_wal_written_bytes_total")
			}
		}
		return sum
	}
	probe, err := os.Create(filepath.Join(d.t.TempDir(), "probe"))
	harness.RequireNoError(d.t, err)
	defer probe.Close()
	harness.WaitUntil(d.t, "the logs are idle", func() error {
		previousBytes := sumWrittenBytes()
		_, err := probe.WriteString("probe")
		harness.RequireNoError(d.t, errors.Join(err, probe.Sync()))
		time.Sleep(pause)
		if addedBytes := sumWrittenBytes() - previousBytes; addedBytes != 0 {
			return fmt.Errorf("%.0f bytes were written", addedBytes)
		}
		return nil
	})
}

// unmountDataDirectories restarts nodes on empty data directories, and returns a function that
// brings back the real one of a node.
func (d *dataset) unmountDataDirectories(nodes ...*harness.Node) (remount func(...*harness.Node)) {
	d.waitForIdleLogs(nodes)
	harness.KillNodes(nodes)
	for _, node := range nodes {
		harness.RequireNoError(d.t, os.Rename(node.DataDirectory, node.DataDirectory+".unmounted"))
	}
	d.StartNodes(nodes...)
	return func(nodes ...*harness.Node) {
		harness.KillNodes(nodes)
		for _, node := range nodes {
			harness.RequireNoError(d.t, os.RemoveAll(node.DataDirectory))
			harness.RequireNoError(d.t, os.Rename(node.DataDirectory+".unmounted", node.DataDirectory))
		}
		d.StartNodes(nodes...)
	}
}

// changeObjects gives each user a new photo, a replaced one and a deleted note.
func (d *dataset) changeObjects(userIDs []string) {
	for _, userID := range userIDs {
		d.putObject(userID, "new-photo", photoBytes)
		d.putObject(userID, "photo", photoBytes)
		d.deleteObject(objectPath{userID, "note-0"})
	}
}

func (d *dataset) waitForReturnedNodes(nodeCount int) {
	d.t.Helper()
	harness.WaitUntil(d.t, "the returned replicas are listed", func() error {
		response, err := d.Client.ListReturnedReplicas(d.t.Context())
		nodes := map[string]bool{}
		for _, replica := range response.Replicas {
			nodes[replica.Node] = true
		}
		if err != nil || len(nodes) != nodeCount {
			return fmt.Errorf("returned replicas = %+v: %w", response, err)
		}
		return nil
	})
}

func TestReturnedReplicasAreKeptAndUndoNoLaterChange(t *testing.T) {
	t.Parallel()
	for name, diskCount := range map[string]int{"one by one, some blobs survive": 2, "all at once, with their blobs": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDataset(t, harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 2, DiskCount: diskCount}), 8)
			d.setVersioning(d.userIDs[3], types.BucketVersioningStatusEnabled)
			d.putPhotos(d.userIDs)
			backup, nodes := d.createBackup(), d.ListNodes(wire.RoleStorage)
			d.changeObjects(d.userIDs[:6])
			d.setVersioning(d.userIDs[4], types.BucketVersioningStatusEnabled)
			d.SplitPartition(0)
			remount := d.unmountDataDirectories(nodes...)
			d.restoreLostPartitions(backup)
			if diskCount == 0 {
				remount(nodes...)
				d.waitForReturnedNodes(len(nodes))
				d.restoreOverDisplacedStores(backup)
			}

			d.putObject(d.userIDs[0], "photo", noteBytes)
			d.putObject(d.userIDs[0], "note-0", noteBytes)
			d.deleteObject(objectPath{d.userIDs[1], "photo"})
			d.deleteObject(objectPath{d.userIDs[1], "new-photo"})
			d.eraseUsers(d.userIDs[2])
			for index := 0; index < len(nodes) && diskCount > 0; index++ {
				remount(nodes[index])
				d.waitForReturnedNodes(index + 1)
				harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
			}
			d.recoverKeyService()
			d.waitForReturnedNodes(len(nodes))
			if output := d.RunCLI("status"); !strings.Contains(output, "Returned replicas") {
				t.Errorf("status does not mention the returned replicas: %s", output)
			}
			// Three users have three changes each, one has two left, and one a new setting.
			if output := d.RunCLI("partition", "returned", "recover", "--yes"); !strings.Contains(output, "Recovered 12 objects; kept 4") {
				t.Errorf("recover printed %q", output)
			}
			d.checkObjects()
			d.RunCLI("partition", "returned", "recover", "--yes")
			d.RunCLI("partition", "returned", "discard", "--yes")
			d.waitForReturnedNodes(0)
			d.checkObjects()
			d.RunCLI("damage", "list")
		})
	}
}

func TestReturnedReplicaOlderThanTheBackupChangesNothing(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 8)
	nodes := d.ListNodes(wire.RoleStorage)
	d.putPhotos(d.userIDs[:2])
	remount := d.unmountDataDirectories(nodes[0])
	harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	d.changeObjects(d.userIDs[:4])
	backup := d.createBackup()
	d.wipeStorageNodes(3)
	d.restoreLostPartitions(backup)
	remount(nodes[0])
	d.waitForReturnedNodes(1)
	d.RunCLI("partition", "returned", "recover", "--yes")
	d.checkObjects()
}

func TestReturnedReplicaRecoversObjectsThatADamagedBackupLacked(t *testing.T) {
	t.Parallel()
	d := newDataset(t, harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 2}), 16)
	backup, nodes := d.createBackup(), d.ListNodes(wire.RoleStorage)
	harness.RequireNoError(t, harness.FlipBit(d.listFiles("records/*/*/*.records")[0], 100))
	remount := d.unmountDataDirectories(nodes...)
	d.expectFailure("damaged", "restore", backup.ID, "--all", "--lost-only", "--yes")
	d.deleteLostSpans(d.userIDs[:2]...)
	d.putObject(d.userIDs[0], "note-0", noteBytes)
	d.deleteObject(objectPath{d.userIDs[1], "note-0"})
	d.remountInTurn(remount, nodes...)
	d.RunCLI("partition", "returned", "recover", "--yes")
	d.RunCLI("damage", "list")
	d.checkObjects()
}

func TestRestoreOfListedUsersAndOfOnePrefix(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 12)
	userID := d.userIDs[11]
	for _, name := range []string{"album-zakopane/1", "album-zakopane/2", "album-zakopanex", "other/album-zakopane/1"} {
		d.putObject(userID, name, photoBytes)
	}
	backup := d.createBackup()
	d.deleteAllObjects()
	d.eraseUsers(d.userIDs[0])
	listPath := filepath.Join(t.TempDir(), "users.csv")
	writeList := func(userIDs ...string) {
		harness.RequireNoError(t, os.WriteFile(listPath, []byte("\ufeff"+strings.Join(userIDs, "\r\n")+"\r\n"), 0o600))
	}
	writeList(d.userIDs[1], "user-99")
	d.expectFailure("user 2 of the 2", "restore", backup.ID, "--file", listPath, "--yes")
	d.expectFailure("no object", "restore", backup.ID, "--user", userID, "--prefix", "none/", "--yes")
	d.checkObjects()

	writeList(d.userIDs[:6]...)
	listed := d.runJob("restore", backup.ID, "--file", listPath, "--yes")
	prefixed := d.runJob("restore", backup.ID, "--user", userID, "--prefix", "album-zakopane/", "--yes")
	if listed.Result.RestoredObjects != 5 || prefixed.Result.RestoredObjects != 2 || listed.Request.Users != nil || prefixed.Request.Prefix != "" {
		t.Fatalf("jobs = %+v and %+v, expected 5 and 2 objects, and no names", listed, prefixed)
	}
	maps.DeleteFunc(backup.contents, func(path objectPath, _ []byte) bool {
		return !slices.Contains(d.userIDs[:6], path.userID) && !strings.HasPrefix(path.name, "album-zakopane/")
	})
	d.expectRestored(backup.contents)
	d.checkObjects()
}
