package backup

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func (d *dataset) recoverAndDiscardReturned() {
	d.t.Helper()
	d.RunCLI("partition", "returned", "recover", "--yes")
	d.RunCLI("partition", "returned", "discard", "--missing", "--yes")
	d.checkObjects()
}

func (d *dataset) tagBucket(userID string) {
	tagging := &types.Tagging{TagSet: []types.Tag{{Key: new("plan"), Value: new("free")}}}
	_, err := d.s3.PutBucketTagging(d.t.Context(), &s3.PutBucketTaggingInput{Bucket: &userID, Tagging: tagging})
	harness.RequireNoError(d.t, err)
}

func TestOnlyAClientsChangeOfAVersionHidesAReturnedOne(t *testing.T) {
	t.Parallel()
	const largeVersionCount, largeVersionBytes = 150, 60_000
	d := startReturningDataset(t, 2)
	userID, versionedID, nodes := d.userIDs[0], d.userIDs[1], d.ListNodes(wire.RoleStorage)
	d.enableVersioning(versionedID)
	d.putObject(userID, "recreated", noteBytes)
	earlier := d.createBackup()
	d.deleteObject(objectPath{userID, "recreated"})
	d.putObject(versionedID, "note-0", noteBytes)
	completed := d.beginUpload(userID, "completed")
	backup := d.createBackup()
	d.completeUpload(completed)
	for _, name := range []string{"recreated", "aborted", "open"} {
		d.putObject(userID, name, noteBytes)
	}
	d.putObject(versionedID, "note-0", noteBytes)
	d.putObject(versionedID, "large", photoBytes)
	for range largeVersionCount {
		d.putObject(versionedID, "large", largeVersionBytes)
	}
	noteIDs, largeIDs := d.listVersionIDs(versionedID, "note-0"), d.listVersionIDs(versionedID, "large")
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)

	d.runJob("restore", earlier.ID, "--user", userID, "--yes")
	harness.RequireNoError(t, d.abortUpload(d.beginUpload(userID, "aborted")))
	open := d.beginUpload(userID, "open")
	d.deleteVersion(versionedID, "note-0", noteIDs[2])
	d.remountInTurn(remount, nodes[:2]...)
	d.recoverAndDiscardReturned()
	for name, expected := range map[string][]string{"note-0": noteIDs[:2], "large": largeIDs} {
		if ids := d.listVersionIDs(versionedID, name); !slices.Equal(ids, expected) {
			t.Errorf("versions of %s = %v, expected %v", name, ids, expected)
		}
	}
	d.completeUpload(open)
	d.checkObjects()
	d.RunCLI("damage", "list")
}

func TestReturnedCopyOfUnknownOrderIsKeptAndReported(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 3)
	deletingID, taggingID, laterTaggingID, nodes := d.userIDs[0], d.userIDs[1], d.userIDs[2], d.ListNodes(wire.RoleStorage)
	d.enableVersioning(deletingID)
	backup := d.createBackup()
	d.putObject(deletingID, "secret", noteBytes)
	versionID := d.listVersionIDs(deletingID, "secret")[0]
	d.enableVersioning(taggingID)
	d.enableVersioning(laterTaggingID)
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	d.deleteVersion(deletingID, "secret", versionID)
	delete(d.expected, objectPath{deletingID, "secret"})
	d.tagBucket(taggingID)
	d.remountInTurn(remount, nodes[:2]...)

	d.expectReturnedFailure("recovered 1 object; did not recover 1 object ", "recover")
	d.tagBucket(laterTaggingID)
	d.expectReturnedFailure("discarded: cannot recover 1 object ", "discard")
	d.checkObjects()
}

func TestNewerReturnedReplicaReplacesWhatAnOlderOneRecovered(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	backup, nodes := d.createBackup(), d.ListNodes(wire.RoleStorage)
	// With one node stopped, each write reaches both of the others.
	for _, stopped := range []*harness.Node{nodes[2], nodes[0]} {
		harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
		stopped.Stop()
		harness.WaitUntil(t, "a write succeeds", func() error { return d.s3.Put(t.Context(), d.userIDs[0], "note-0", nil) })
		d.putObject(d.userIDs[0], "note-0", noteBytes)
		if stopped == nodes[2] {
			d.StartNodes(stopped)
		}
	}
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	d.remountInTurn(remount, nodes[0])
	d.RunCLI("partition", "returned", "recover", "--yes")
	remount(nodes[1])
	d.waitForReturnedNodes(2)
	d.recoverAndDiscardReturned()
}

func TestReturnedReplicaOfAnOlderRestoreRevertsNothing(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	userID, nodes := d.userIDs[0], d.ListNodes(wire.RoleStorage)
	older := d.createBackup()
	d.putObject(userID, "note-0", noteBytes)
	newer := d.createBackup()
	d.wipeStorageNodes(len(nodes))
	d.restoreLostPartitions(older)
	d.putObject(userID, "between-restores", noteBytes)
	harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	d.createBackup() // Every node receives the notes meanwhile.
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(newer)
	d.remountInTurn(remount, nodes[:2]...)
	d.recoverAndDiscardReturned()
}

func TestDisksThatReturnTogetherAreMergedWithALaterBackup(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	userID, nodes, backup := d.userIDs[0], d.ListNodes(wire.RoleStorage), d.createBackup()
	for _, name := range []string{"note-0", "returned", "deleted", "overwritten"} {
		d.putObject(userID, name, noteBytes)
	}
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	d.putObject(userID, "created", noteBytes)
	d.putObject(userID, "overwritten", noteBytes)
	d.deleteObject(objectPath{userID, "deleted"})
	later := d.createBackup()
	remount(nodes...)
	d.waitForReturnedNodes(len(nodes))
	d.restoreOverDisplacedStores(later)
	d.recoverAndDiscardReturned()
}

func TestDataDirectoryOfARemovedNodeReturnsUnderANewName(t *testing.T) {
	t.Parallel()
	d := newDataset(t, harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 1}), 1)
	backup, oldNodes := d.createBackup(), d.ListNodes(wire.RoleStorage)
	d.putPhotos(d.userIDs)
	d.createBackup() // Every node receives the photo meanwhile.
	harness.KillNodes(oldNodes)
	successors := []*harness.Node{d.AddNode(wire.RoleStorage), d.AddNode(wire.RoleStorage)}
	for index, node := range successors {
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		harness.RequireNoError(t, os.Rename(oldNodes[index].DataDirectory, node.DataDirectory))
	}
	successors[0].Start()
	harness.WaitUntil(t, "the directory of a member is refused", func() error {
		if !d.hasLogMessage(wire.RoleStorage, "check its mount") {
			return fmt.Errorf("log = %s", successors[0].ReadLogTail())
		}
		return nil
	})
	successors[0].Kill()

	d.StartNodes(d.AddNode(wire.RoleStorage), d.AddNode(wire.RoleStorage), d.AddNode(wire.RoleStorage))
	for _, node := range oldNodes {
		d.RunCLI("node", "remove", node.Name, "--force")
	}
	d.restoreLostPartitions(backup)
	d.StartNodes(successors...)
	d.waitForReturnedNodes(len(successors))
	// A node reports its volumes and its returned replicas separately.
	harness.WaitUntil(t, "the returned chunks are available", func() error {
		result := d.TryCLI("partition", "returned", "recover", "--yes")
		if strings.Contains(result.Stderr, "lost or unavailable") {
			return fmt.Errorf("partition returned recover = %+v", result)
		} else if result.ExitCode != 0 {
			t.Fatalf("partition returned recover = %+v, expected exit code 0", result)
		}
		return nil
	})
	d.recoverAndDiscardReturned()
}

// recoverFromSurvivor starts survivor, which has the only replica of the partition.
func (d *dataset) recoverFromSurvivor(survivor *harness.Node) {
	d.StartNodes(survivor)
	harness.WaitUntil(d.t, "the partition is recovered", func() error {
		if result := d.TryCLI("partition", "recover", "--yes"); result.ExitCode != 0 || !d.hasLogMessage(wire.RoleStorage, "recovering a partition") {
			return fmt.Errorf("partition recover = %+v", result)
		}
		return nil
	})
	harness.WaitUntil(d.t, "the cluster is healthy", d.CheckRepaired)
}

// deposeLeader kills the leader of the only partition after it has logged requests that never commit, and lets the others elect a new one.
func (d *dataset) deposeLeader(requestCount int, sendRequest func(ctx context.Context, index int)) (deposed *harness.Node, others []*harness.Node) {
	d.createBackup() // Every node receives the earlier writes meanwhile.
	partitions, err := d.Client.ListPartitions(d.t.Context())
	harness.RequireNoError(d.t, err)
	deposed = d.GetNode(partitions.Partitions[0].PreferredLeader)
	others = slices.DeleteFunc(d.ListNodes(wire.RoleStorage), func(node *harness.Node) bool { return node == deposed })

	harness.KillNodes(others)
	ctx, cancel := context.WithTimeout(d.t.Context(), time.Second)
	defer cancel()
	var senders sync.WaitGroup
	for index := range requestCount {
		senders.Go(func() { sendRequest(ctx, index) })
		time.Sleep(10 * time.Millisecond)
	}
	senders.Wait()
	deposed.Kill()
	d.GetNode("gateway-1").Kill() // It would repeat its batches.
	d.StartNodes(append(slices.Clone(others), d.GetNode("gateway-1"))...)
	return deposed, others
}

func TestUncommittedDeletionsOfADeposedLeaderYieldToAMajority(t *testing.T) {
	t.Parallel()
	const objectCount = 24
	d := startReturningDataset(t, 1)
	userID, backup := d.userIDs[0], d.createBackup()
	for index := range objectCount {
		d.putObject(userID, fmt.Sprint("acknowledged-", index), noteBytes)
	}
	deposed, others := d.deposeLeader(objectCount, func(ctx context.Context, index int) {
		_, _ = d.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &userID, Key: new(fmt.Sprint("acknowledged-", index))})
	})
	d.waitUntilServed(userID, d.expected)
	remount := d.unmountDataDirectories(append(others, deposed)...)
	d.restoreLostPartitions(backup)
	d.remountInTurn(remount, deposed)
	d.RunCLI("partition", "returned", "recover", "--yes")
	for index, node := range others {
		remount(node)
		d.waitForReturnedNodes(index + 2)
		harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	}
	d.recoverAndDiscardReturned()
}

func TestUncommittedEntriesOfASurvivorHideNoReturnedWrite(t *testing.T) {
	t.Parallel()
	d := startReturningDataset(t, 1)
	userID := d.userIDs[0]
	d.tagBucket(userID)
	survivor, others := d.deposeLeader(32, func(ctx context.Context, index int) {
		_ = d.s3.Put(ctx, userID, fmt.Sprint("unacknowledged-", index), nil)
	})
	d.waitUntilServed(userID, d.expected)
	for index := range 8 {
		d.putObject(userID, fmt.Sprint("acknowledged-", index), noteBytes)
	}

	remount := d.unmountDataDirectories(others...)
	d.recoverFromSurvivor(survivor)
	d.waitUntilServed(userID, d.expected)
	d.tagBucket(userID) // Only this side changes the settings.
	d.remountInTurn(remount, others[0])
	d.recoverAndDiscardReturned()
}
