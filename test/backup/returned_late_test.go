package backup

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// stopAndWriteBarrier stops one of three storage nodes. Both of the others then have every earlier and later write.
func (d *dataset) stopAndWriteBarrier(stopped *harness.Node) {
	harness.WaitUntil(d.t, "the cluster is healthy", d.CheckRepaired)
	stopped.Stop()
	harness.WaitUntil(d.t, "a tombstone is written", func() error {
		_, err := d.s3.DeleteObject(d.t.Context(), &s3.DeleteObjectInput{Bucket: &d.userIDs[0], Key: new("barrier")})
		return err
	})
}

func TestLateReturnedReplicaUndoesNoDeletionOfADiscardedOne(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 2)
	userID, versionedID, nodes := d.userIDs[0], d.userIDs[1], d.ListNodes(wire.RoleStorage)
	d.enableVersioning(versionedID)
	backup := d.createBackup()
	d.putObject(userID, "deleted", noteBytes)
	d.putObject(versionedID, "diary", noteBytes)
	versionID := d.listVersionIDs(versionedID, "diary")[0]
	d.stopAndWriteBarrier(nodes[0])
	d.StartNodes(nodes[0])
	d.stopAndWriteBarrier(nodes[2])
	d.deleteObject(objectPath{userID, "deleted"})
	d.deleteVersion(versionedID, "diary", versionID)
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	d.putObject(versionedID, "diary", noteBytes)

	// Only deletions of absent records differ, so discard needs no recover.
	d.remountInTurn(remount, nodes[0])
	d.RunCLI("partition", "returned", "discard", "--yes")
	d.waitForReturnedNodes(0)
	d.remountInTurn(remount, nodes[2])
	if output := d.RunCLI("partition", "returned", "recover", "--yes"); !strings.Contains(output, "Recovered 0 objects") {
		t.Errorf("recover printed %q, expected no recovered object", output)
	}
	d.checkObjects()
	if ids := d.listVersionIDs(versionedID, "diary"); slices.Contains(ids, versionID) {
		t.Errorf("versions of diary = %v, expected none with the deleted ID %s", ids, versionID)
	}
}

func TestLateReturnedReplicaUndoesNoDeletionOfOneThatWasDiscardedByForce(t *testing.T) {
	t.Parallel()
	checkLateReplicaAfterDiscard(t, func(d *dataset) { d.RunCLI("partition", "returned", "discard", "--force", "--yes") })
}

func TestLateReturnedReplicaUndoesNoDeletionOfOneThatTheAPIHasDiscarded(t *testing.T) {
	t.Parallel()
	checkLateReplicaAfterDiscard(t, func(d *dataset) {
		listed, err := d.Client.ListReturnedReplicas(t.Context())
		harness.RequireNoError(t, err)
		request := client.DiscardReturnedRequest{Force: true}
		for _, replica := range listed.Replicas {
			request.IDs = append(request.IDs, replica.ID)
		}
		_, err = d.Client.DiscardReturnedReplicas(t.Context(), request)
		harness.RequireNoError(t, err)
	})
}

func checkLateReplicaAfterDiscard(t *testing.T, discard func(*dataset)) {
	d := startReturningDataset(t, 2)
	userID, versionedID, nodes := d.userIDs[0], d.userIDs[1], d.ListNodes(wire.RoleStorage)
	d.enableVersioning(versionedID)
	backup := d.createBackup()
	d.stopAndWriteBarrier(nodes[1])
	d.putObject(userID, "rewritten", noteBytes)
	d.putObject(versionedID, "diary", noteBytes)
	versionID := d.listVersionIDs(versionedID, "diary")[0]
	d.StartNodes(nodes[1])
	d.stopAndWriteBarrier(nodes[2])
	d.deleteObject(objectPath{userID, "rewritten"})
	d.deleteVersion(versionedID, "diary", versionID)
	d.putObject(userID, "rewritten", noteBytes) // It replaces the tombstone.
	d.putObject(versionedID, "diary", noteBytes)
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)

	d.remountInTurn(remount, nodes[0])
	discard(d)
	d.waitForReturnedNodes(0)
	d.remountInTurn(remount, nodes[2])
	const expected = "shredstore: did not recover 1 object that may have been changed or deleted later"
	if result := d.TryCLI("partition", "returned", "recover", "--yes"); !strings.Contains(result.Stderr, expected) {
		t.Errorf("recover = %+v, expected %q", result, expected)
	}
	if ids := slices.Concat(d.listVersionIDs(versionedID, "diary"), d.listVersionIDs(userID, "rewritten")); len(ids) > 0 {
		t.Errorf("versions of the deleted objects = %v, expected none", ids)
	}
}

func TestRecoveredWriteOfAnEarlierIncarnationHidesNoLaterOne(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 2)
	userID, versionedID, nodes := d.userIDs[0], d.userIDs[1], d.ListNodes(wire.RoleStorage)
	d.enableVersioning(versionedID)
	versioned := d.createVersionedObject(versionedID, "diary", 1)
	var remount func(...*harness.Node)
	suffixes := []string{".first", ".second"}
	for _, suffix := range suffixes {
		backup := d.createBackup()
		d.stopAndWriteBarrier(nodes[2])
		d.putObject(userID, "diary", noteBytes)
		versioned.putVersion()
		remount = d.unmountDataDirectories(nodes...)
		harness.RequireNoError(t, os.Rename(nodes[0].DataDirectory+".unmounted", nodes[0].DataDirectory+suffix))
		for _, node := range nodes[1:] {
			harness.RequireNoError(t, os.RemoveAll(node.DataDirectory+".unmounted"))
		}
		d.restoreLostPartitions(backup)
		harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	}
	for _, suffix := range suffixes {
		harness.RequireNoError(t, os.Rename(nodes[0].DataDirectory+suffix, nodes[0].DataDirectory+".unmounted"))
		d.remountInTurn(remount, nodes[0])
		d.RunCLI("partition", "returned", "recover", "--yes")
		d.RunCLI("partition", "returned", "discard", "--yes")
		d.waitForReturnedNodes(0)
	}
	d.checkObjects()
	versioned.checkVersions(false)
}

// A backup keeps no tombstone of the first incarnation, so after the second restore only the coverage shows the deletion.
func TestLateReturnedReplicaUndoesNoDeletionWithoutATombstone(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	userID, nodes, backup := d.userIDs[0], d.ListNodes(wire.RoleStorage), d.createBackup()
	d.stopAndWriteBarrier(nodes[1])
	d.putObject(userID, "deleted", noteBytes)
	d.StartNodes(nodes[1])
	d.stopAndWriteBarrier(nodes[2])
	d.deleteObject(objectPath{userID, "deleted"})
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	d.remountInTurn(remount, nodes[0])
	d.RunCLI("partition", "returned", "discard", "--yes")
	d.waitForReturnedNodes(0)

	backup = d.createBackup()
	d.wipeStorageNodes(len(nodes))
	d.restoreLostPartitions(backup)
	d.remountInTurn(remount, nodes[2])
	d.recoverAndDiscardReturned()
}

func TestWriteThatASurvivorMissedDuringARestoreIsRecovered(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 32)
	d.putPhotos(d.userIDs[:8])
	d.putObject(d.userIDs[0], "video", 32<<20)
	backup, writerID, nodes := d.createBackup(), d.userIDs[31], d.ListNodes(wire.RoleStorage)
	for _, node := range nodes {
		node.Kill()
		for _, directory := range append([]string{node.DataDirectory}, node.BlobDirectories...) {
			harness.RequireNoError(t, os.RemoveAll(directory))
		}
	}
	d.StartNodes(nodes...)
	job := d.startSlowRestore(backup)
	d.waitUntilServed(writerID, backup.contents)
	d.RunCLI("backup", "cancel", job.ID)
	d.putObject(writerID, "diary", noteBytes)
	d.putObject(writerID, "deleted", noteBytes)
	nodes[0].Stop()
	harness.WaitUntil(t, "a write succeeds", func() error { return d.s3.Put(t.Context(), writerID, "diary", nil) })
	d.putObject(writerID, "diary", noteBytes)
	d.deleteObject(objectPath{writerID, "deleted"})
	d.deleteObject(objectPath{writerID, "note-0"})

	remount := d.unmountDataDirectories(nodes[1:]...)
	d.StartNodes(nodes[0])
	harness.WaitUntil(t, "the partition is recovered", func() error {
		if result := d.TryCLI("partition", "recover", "--yes"); !d.hasLogMessage(wire.RoleStorage, "recovering a partition") {
			return fmt.Errorf("partition recover = %+v", result)
		}
		return nil
	})
	d.restoreLostPartitions(backup)
	d.putObject(writerID, "later", noteBytes)
	harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	d.remountInTurn(remount, nodes[1])
	d.recoverAndDiscardReturned()
}
