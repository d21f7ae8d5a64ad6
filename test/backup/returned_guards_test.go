package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// startReturningDataset has one partition, and keeps blobs outside the data directories.
func startReturningDataset(t *testing.T, userCount int) *dataset {
	return newDataset(t, harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 1, DiskCount: 2}), userCount)
}

// remountInTurn returns one disk at a time, so that the restored partitions keep their majority.
func (d *dataset) remountInTurn(remount func(...*harness.Node), nodes ...*harness.Node) {
	for index, node := range nodes {
		remount(node)
		d.waitForReturnedNodes(index + 1)
		harness.WaitUntil(d.t, "the cluster is healthy", d.CheckRepaired)
	}
}

func (d *dataset) expectReturnedFailure(message, subcommand string) {
	d.t.Helper()
	if result := d.TryCLI("partition", "returned", subcommand, "--yes"); result.ExitCode != 1 || !strings.Contains(result.Stderr, message) {
		d.t.Errorf("partition returned %s = %+v, expected exit code 1 and %q", subcommand, result, message)
	}
}

func (d *dataset) restoreDamagedBackup(backup savedBackup) {
	for _, path := range d.listFiles("records/*/*/*.records") {
		harness.RequireNoError(d.t, harness.FlipBit(path, 100))
	}
	d.expectFailure("damaged", "restore", backup.ID, "--all", "--lost-only", "--yes")
}

func (d *dataset) hasLogMessage(roles wire.Role, message string) bool {
	return slices.ContainsFunc(d.ListNodes(roles), func(node *harness.Node) bool { return bytes.Contains(node.ReadLogTail(), []byte(message)) })
}

// runForNames calls run concurrently with objectCount distinct object names.
func (d *dataset) runForNames(objectCount int, run func(name string) error) {
	var calls errgroup.Group
	calls.SetLimit(16)
	for index := range objectCount {
		calls.Go(func() error { return run(fmt.Sprint("returned-", index)) })
	}
	harness.RequireNoError(d.t, calls.Wait())
}

// startRecoveryOfObjects returns once `partition returned recover` has recovered some of objectCount objects.
func (d *dataset) startRecoveryOfObjects(objectCount int) <-chan harness.Result {
	backup, nodes := d.createBackup(), d.ListNodes(wire.RoleStorage)
	d.runForNames(objectCount, func(name string) error { return d.s3.Put(d.t.Context(), d.userIDs[0], name, make([]byte, noteBytes)) })
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	d.remountInTurn(remount, nodes[:2]...)
	results := make(chan harness.Result, 1)
	go func() { results <- d.TryCLI("partition", "returned", "recover", "--yes") }()
	for len(results) == 0 && d.countReturnedObjects() == 0 {
		time.Sleep(time.Millisecond)
	}
	return results
}

func (d *dataset) countReturnedObjects() int {
	page, err := d.s3.ListObjectsV2(d.t.Context(), &s3.ListObjectsV2Input{Bucket: &d.userIDs[0], Prefix: new("returned-")})
	harness.RequireNoError(d.t, err)
	return len(page.Contents)
}

func TestReturnedReplicaRecoversSettingsAndHeldCopiesThatADamagedBackupLacked(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 3)
	versionedID, deletingID, overwritingID, nodes := d.userIDs[0], d.userIDs[1], d.userIDs[2], d.ListNodes(wire.RoleStorage)
	d.enableVersioning(versionedID)
	d.RunCLI("hold", "set", deletingID, overwritingID)
	d.deleteObject(objectPath{deletingID, "note-0"})
	backup := d.createBackup()
	remount := d.unmountDataDirectories(nodes...)
	d.restoreDamagedBackup(backup)
	d.deleteLostSpans(overwritingID)
	d.putObject(overwritingID, "note-0", noteBytes)
	d.remountInTurn(remount, nodes[:2]...)

	d.RunCLI("partition", "returned", "recover", "--yes")
	d.RunCLI("partition", "returned", "discard", "--yes")
	d.checkObjects()
	versioning, err := d.s3.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: &versionedID})
	if err != nil || versioning.Status != types.BucketVersioningStatusEnabled {
		t.Errorf("versioning = %+v, %v, expected Enabled", versioning, err)
	}
	d.requireHeldKeys(deletingID, "note-0")
	d.requireHeldKeys(overwritingID, "note-0")
}

func TestReturnedReplicaOlderThanADamagedBackupIsReported(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 4)
	nodes := d.ListNodes(wire.RoleStorage)
	d.createBackup() // The first node receives every note meanwhile.
	remount := d.unmountDataDirectories(nodes[0])
	harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	d.deleteObject(objectPath{d.userIDs[0], "note-0"})
	// The damage spans the first to the last storage ID with a record, and IDs are random. Without
	// another note the user could lie outside that range, where the backup proves the deletion.
	d.putObject(d.userIDs[0], "note-1", noteBytes)
	backup := d.createBackup("--full")
	d.wipeStorageNodes(len(nodes))
	d.restoreDamagedBackup(backup)
	d.remountInTurn(remount, nodes[0])

	d.expectReturnedFailure("shredstore: did not recover 4 objects that may have been changed or deleted later", "recover")
	d.expectReturnedFailure("discarded: cannot recover 4 objects that may have been changed or deleted later", "discard")
	d.expectLostObject(d.userIDs[1], "note-0")
	d.deleteLostSpans(d.userIDs...)
	clear(d.expected)
	d.checkObjects()
	d.RunCLI("partition", "returned", "discard", "--force", "--yes")
	d.waitForReturnedNodes(0)
}

func TestDiscardComparesAgainAfterARecovery(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	backup, nodes := d.createBackup(), d.ListNodes(wire.RoleStorage)
	nodes[0].Stop()
	harness.WaitUntil(t, "a write succeeds", func() error { return d.s3.Put(t.Context(), d.userIDs[0], "note-1", nil) })
	d.putObject(d.userIDs[0], "note-1", noteBytes)
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	d.remountInTurn(remount, nodes[0])
	d.RunCLI("partition", "returned", "recover", "--yes")
	remount(nodes[1])
	d.waitForReturnedNodes(2)

	d.expectReturnedFailure("1 objects", "discard")
	d.RunCLI("partition", "returned", "recover", "--yes")
	d.checkObjects()
	for _, flag := range []string{"--missing=false", "--missing"} {
		if output := d.RunCLI("status"); !strings.Contains(output, "Missing replicas") {
			t.Errorf("status before discard %s does not mention the missing replicas: %s", flag, output)
		}
		d.RunCLI("partition", "returned", "discard", flag, "--yes")
	}
	if output := d.RunCLI("status"); strings.Contains(output, "Missing replicas") || strings.Contains(output, "Returned replicas") {
		t.Errorf("status mentions discarded replicas: %s", output)
	}
}

func TestRecoveryOfReturnedReplicasUndoesNoConcurrentDeletion(t *testing.T) {
	t.Parallel()
	const objectCount = 2000
	d := startReturningDataset(t, 1)
	results := d.startRecoveryOfObjects(objectCount)
	d.runForNames(objectCount, func(name string) error {
		_, err := d.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &d.userIDs[0], Key: &name})
		return err
	})
	if result := <-results; result.ExitCode != 0 {
		t.Errorf("recover = %+v, expected exit code 0", result)
	}
	if count := d.countReturnedObjects(); count != 0 {
		t.Errorf("%d deleted objects exist again", count)
	}
}

func TestInterruptedRecoveryOfReturnedReplicasCountsEveryObject(t *testing.T) {
	t.Parallel()
	const objectCount = 4000
	d := startReturningDataset(t, 1)
	results := d.startRecoveryOfObjects(objectCount)
	harness.KillNodes(d.ListNodes(wire.RoleStorage))
	d.StartNodes(d.ListNodes(wire.RoleStorage)...)
	if result := <-results; !strings.Contains(result.Stdout, fmt.Sprintf("Recovered %d objects; kept 0", objectCount)) {
		t.Errorf("recover = %+v, expected %d objects", result, objectCount)
	}
}

func TestSweepSparesTheChunksOfMissingReplicas(t *testing.T) {
	t.Parallel()
	d := newDataset(t, startWithBlobDisks(t, ""), 4)
	backup, nodes := d.createBackup(), d.ListNodes(wire.RoleStorage)
	d.putPhotos(d.userIDs)
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	for deadline := time.Now().Add(5 * time.Minute); !d.hasLogMessage(wire.RoleKey, "swept the volumes"); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatal("no sweep has ended")
		}
	}
	d.remountInTurn(remount, nodes...)
	d.RunCLI("partition", "returned", "recover", "--yes")
	d.restartGateway()
	d.checkObjects()
}

func TestListingOfHeldVersionsSparesTheChunksOfMissingReplicas(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	userID, nodes := d.userIDs[0], d.ListNodes(wire.RoleStorage)
	// With one node stopped, each write reaches both of the others.
	nodes[2].Stop()
	harness.WaitUntil(t, "the photo is written", func() error { return d.s3.Put(t.Context(), userID, "photo", make([]byte, photoBytes)) })
	nodes[0].Stop()
	d.unmountDataDirectories(nodes[1:]...)
	d.recoverFromSurvivor(nodes[0])
	d.waitUntilServed(userID, d.expected)
	d.expirePhoto(userID)
	d.requireHeldKeys(userID)
	// A hold retains the expired photo only if the first listing has not deleted it.
	d.RunCLI("hold", "set", userID)
	d.requireHeldKeys(userID, "photo")
}

func TestRecoveredPartitionAwaitsItsHoldsAfterKeyServiceRecovery(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	userID, nodes := d.userIDs[0], d.ListNodes(wire.RoleStorage)
	d.createBackup() // The survivor receives the note meanwhile.
	nodes[0].Stop()
	d.RunCLI("hold", "set", userID)
	harness.KillNodes(nodes[1:])
	d.StartNodes(nodes[0])
	for _, node := range nodes[1:] {
		d.RunCLI("node", "remove", node.Name, "--force")
	}
	// The recovery cannot finish while the nodes for its new replicas are down.
	replacements := []*harness.Node{d.AddNode(wire.RoleStorage), d.AddNode(wire.RoleStorage)}
	d.StartNodes(replacements...)
	harness.KillNodes(replacements)
	plan, err := d.Client.RecoverPartitions(t.Context(), client.RecoveryRequest{})
	harness.RequireNoError(t, err)
	_, err = d.Client.RecoverPartitions(t.Context(), client.RecoveryRequest{Survivors: plan.Survivors})
	harness.RequireNoError(t, err)
	harness.WaitUntil(t, "the survivor has begun the recovery", func() error {
		if !d.hasLogMessage(wire.RoleStorage, "recovering a partition") {
			return fmt.Errorf("plan = %+v", plan)
		}
		return nil
	})
	d.recoverKeyService()

	deleteNote := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := d.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &userID, Key: new("note-0")})
		return err
	}
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if deleteNote() == nil {
			t.Fatal("the partition accepted a deletion before it had its holds")
		}
	}
	d.waitForPartitionStates(client.PartitionRecovering)
	d.StartNodes(replacements...)
	harness.WaitUntil(t, "the partition serves", deleteNote)
	d.requireHeldKeys(userID, "note-0")
}
