package simulation

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// chunkDeletionDelay is how long a leader may take to find a dead upload, and to delete its chunks.
const chunkDeletionDelay = 45 * time.Second

var renamedPhoto = bytes.Repeat([]byte("photo"), 50_000)

func (c *cluster) renameObject(userID, source, key string) {
	testutil.RequireValue(c.newS3Client(0).RenameObject(c.t.Context(), &s3.RenameObjectInput{Bucket: &userID, Key: &key, RenameSource: &source}))
}

// requirePhoto reads through gateways without cached chunks.
func (c *cluster) requirePhoto(input s3.GetObjectInput) {
	c.t.Helper()
	c.restartGateways()
	output := testutil.RequireValue(c.newS3Client(0).GetObject(c.t.Context(), &input))
	defer output.Body.Close()
	if body, err := io.ReadAll(output.Body); err != nil || !bytes.Equal(body, renamedPhoto) {
		c.t.Fatalf("%s: read %d bytes with error %v, expected the photo", *input.Key, len(body), err)
	}
}

func TestBatchesUnderFaults(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.load.StartBatches()
		c.injectFaults(slices.Concat(crashFaults, networkFaults))
	})
}

// Each batch is repeated through both gateways until one attempt is answered. A second effect would leave a version.
func TestRetriedBatchesApplyOnce(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		ctx, userID, roundCount := c.t.Context(), "halina", 6
		c.createVersionedUser(userID)
		for round := range roundCount {
			finished := make(chan error)
			go func() {
				_, err := c.admin.RunBatch(ctx, userID, client.BatchRequest{Operations: []client.BatchOperation{
					{Type: client.BatchPut, Key: "index"}, {Type: client.BatchPut, Key: fmt.Sprint("note-", round), IfNoneMatch: "*"},
				}})
				finished <- err
			}()
			c.sleepUpTo(5 * time.Millisecond)
			gateway := c.listMachines(wire.RoleGateway)[round%2]
			gateway.kill()
			gateway.start()
			testutil.RequireNoError(c.t, <-finished)
			c.waitUntil("the gateway is ready", func() error { return c.checkReady([]*machine{gateway}) })
		}
		if listing := testutil.RequireValue(c.newS3Client(0).ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &userID})); len(listing.Versions) != 2*roundCount {
			c.t.Errorf("the bucket has %d versions, expected %d", len(listing.Versions), 2*roundCount)
		}
	})
}

func (c *cluster) createVersionedUser(userID string) {
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), userID))
	testutil.RequireValue(c.newS3Client(0).PutBucketVersioning(c.t.Context(), &s3.PutBucketVersioningInput{
		Bucket: &userID, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))
}

func TestRenamedChunksLiveAsLongAsAnyVersion(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, gateway, userID := c.t.Context(), c.newS3Client(0), "halina"
		c.load.StopLoad()
		c.createVersionedUser(userID)
		var remaining []s3.GetObjectInput
		for deletedIndex := range 2 {
			keys := []string{fmt.Sprint("album/", deletedIndex), fmt.Sprint("trash/", deletedIndex)}
			testutil.RequireNoError(c.t, gateway.Put(ctx, userID, keys[0], renamedPhoto))
			c.renameObject(userID, keys[0], keys[1])
			for index, key := range keys {
				versionID := testutil.RequireValue(gateway.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &userID, Prefix: &key})).Versions[0].VersionId
				if index == deletedIndex {
					testutil.RequireValue(gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &userID, Key: &key, VersionId: versionID}))
				} else {
					remaining = append(remaining, s3.GetObjectInput{Bucket: &userID, Key: &key, VersionId: versionID})
				}
			}
		}
		time.Sleep(chunkDeletionDelay)
		for _, input := range remaining {
			c.requirePhoto(input)
		}
	})
}

// The restored partition knows the photo only under its old name, and a client deletes that before the lost replica returns.
func TestRenameOfAReturnedReplicaKeepsItsChunks(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		userID := "halina"
		c.loseAndRestoreRecords(c.renameAfterBackup(userID, "staged", "photo"))
		c.deleteNote(userID, "staged")
		time.Sleep(chunkDeletionDelay)
		c.remountDataDirectory(c.listMachines(wire.RoleStorage)[0])
		c.runJob(mergeRequest)
		c.requirePhoto(s3.GetObjectInput{Bucket: &userID, Key: new("photo")})
	})
}

// Each subtest changes the owner or the revision of the photo's upload in the restored partition before the photo is removed.
func TestRenameOfAReturnedReplicaSurvivesARewrittenSource(t *testing.T) {
	t.Parallel()
	const userID, source = "halina", "staged"
	for name, removeSource := range map[string]func(*cluster){
		"rename and delete": func(c *cluster) {
			c.renameObject(userID, source, "trash")
			c.deleteNote(userID, "trash")
		},
		"tag, split and overwrite": func(c *cluster) {
			testutil.RequireValue(c.newS3Client(0).PutObjectTagging(c.t.Context(), &s3.PutObjectTaggingInput{
				Bucket: new(userID), Key: new(source), Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("album"), Value: new("sea")}}},
			}))
			c.waitUntil("the partition is split", func() error {
				parent := testutil.RequireValue(c.admin.ListPartitions(c.t.Context())).Partitions[0]
				_, err := c.admin.SplitPartition(c.t.Context(), client.SplitRequest{ID: parent.ID, Generation: parent.Generation})
				return err
			})
			testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), userID, source, []byte("note")))
		},
		"rename and expire": func(c *cluster) {
			c.renameObject(userID, source, "trash")
			c.setExpirationYear(userID, pastYear)
			time.Sleep(chunkDeletionDelay / 2)
			c.setExpirationYear(userID, futureYear)
		},
		"delete under a hold": func(c *cluster) {
			hold := client.HoldsRequest{Users: []string{userID}, Reference: "case-A"}
			testutil.RequireValue(c.admin.SetHolds(c.t.Context(), hold))
			c.deleteNote(userID, source)
			testutil.RequireValue(c.admin.ReleaseHolds(c.t.Context(), hold))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{keyNodeCount: 3, storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
				c.loseAndRestoreRecords(c.renameAfterBackup(userID, source, "photo"))
				removeSource(c)
				time.Sleep(chunkDeletionDelay)
				c.remountDataDirectory(c.listMachines(wire.RoleStorage)[0])
				c.runJob(mergeRequest)
				c.requirePhoto(s3.GetObjectInput{Bucket: new(userID), Key: new("photo")})
			})
		})
	}
}

// renameAfterBackup creates userID with the photo at source, and renames it to key after a backup.
func (c *cluster) renameAfterBackup(userID, source, key string) (backupID string) {
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), userID))
	testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), userID, source, renamedPhoto))
	backupID = c.createQuietBackup()
	c.renameObject(userID, source, key)
	time.Sleep(time.Second) // The followers sync their logs meanwhile.
	return backupID
}

// loseAndRestoreRecords is loseAndRestorePartitions with surviving blob directories, so the restore adopts the chunks.
func (c *cluster) loseAndRestoreRecords(backupID string) {
	c.waitForRepair()
	nodes := c.listMachines(wire.RoleStorage)
	forEach(nodes, (*machine).losePower)
	time.Sleep(time.Millisecond)
	for _, m := range nodes {
		blobDirectory := m.config.DataDirectory + ".blobs"
		testutil.RequireNoError(c.t, os.Rename(filepath.Join(m.config.DataDirectory, node.DefaultBlobDirectory), blobDirectory))
		m.config.Storage.BlobDirectories = []string{blobDirectory}
	}
	c.restoreOnEmptyDirectories(backupID)
}

// Only the records return, so the only chunks of the photo are those that the restore has copied for its old name.
func TestRenameOfAReturnedReplicaUsesTheRestoredChunks(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		userID, returning := "halina", c.listMachines(wire.RoleStorage)[0]
		c.loseAndRestorePartitions(c.renameAfterBackup(userID, "staged", "photo"))
		c.remountWithoutChunks(returning)
		c.runJob(mergeRequest)
		c.requirePhoto(s3.GetObjectInput{Bucket: &userID, Key: new("photo")})
	})
}

// remountWithoutChunks is remountDataDirectory for a machine whose blob disk stays lost.
func (c *cluster) remountWithoutChunks(m *machine) {
	testutil.RequireNoError(c.t, os.RemoveAll(filepath.Join(m.config.DataDirectory+".unmounted", node.DefaultBlobDirectory)))
	c.remountDataDirectory(m)
}

// No record that the merge replaces refers to the restored chunks.
func TestRenameOfAReturnedReplicaUsesTheRestoredChunksOfARemovedSource(t *testing.T) {
	t.Parallel()
	const userID, source = "halina", "staged"
	for name, removeSource := range map[string]func(*cluster){
		"delete": func(c *cluster) { c.deleteNote(userID, source) },
		"rename": func(c *cluster) { c.renameObject(userID, source, "trash") },
		"repair and delete": func(c *cluster) {
			c.loseBlobDisks()
			backups := testutil.RequireValue(c.admin.ListBackups(c.t.Context()))
			c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: backups[0].ID, All: true, LostOnly: true})
			c.deleteNote(userID, source)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{keyNodeCount: 3, storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
				c.loseAndRestorePartitions(c.renameAfterBackup(userID, source, "photo"))
				removeSource(c)
				time.Sleep(chunkDeletionDelay)
				c.remountWithoutChunks(c.listMachines(wire.RoleStorage)[0])
				c.runJob(mergeRequest)
				c.requirePhoto(s3.GetObjectInput{Bucket: new(userID), Key: new("photo")})
			})
		})
	}
}

// Each name takes the photo of the next one, so each merged object replaces the only record of another's chunks.
func TestInterruptedMergeCompletesACycleOfRenames(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		const userID, photoCount = "halina", 300
		ctx, nodes := c.t.Context(), c.listMachines(wire.RoleStorage)
		c.putNumberedPhotos(userID, photoCount)
		backupID := c.createQuietBackup()
		c.renameObject(userID, "0", fmt.Sprint(photoCount))
		for index := range photoCount {
			c.renameObject(userID, fmt.Sprint(index+1), fmt.Sprint(index))
		}
		time.Sleep(time.Second) // The followers sync their logs meanwhile.
		c.loseAndRestorePartitions(backupID)
		c.remountWithoutChunks(nodes[0])
		c.waitForRepair()
		c.runJobWithPowerLoss(mergeRequest, nodes)
		c.restartGateways()
		for index := range photoCount {
			expected := newNumberedPhoto((index + 1) % photoCount)
			if body, err := c.newS3Client(0).Get(ctx, userID, fmt.Sprint(index)); err != nil || !bytes.Equal(body, expected) {
				c.t.Errorf("GET of %d = %d bytes, %v, expected %d bytes", index, len(body), err, len(expected))
			}
		}
	})
}

// During each round trip of the reading gateway, the other one changes the index and writes more than a page of other objects.
func TestReadingBatchIgnoresWritesOfOtherObjects(t *testing.T) {
	checkReadingBatchUnderWrites(t, false, []client.BatchOperation{{Type: client.BatchGet, Key: "index"}, {Type: client.BatchGet, Key: "note"}})
}

func TestReadingBatchEndsWhileAllOfItsObjectsChange(t *testing.T) {
	t.Parallel()
	reads := []client.BatchOperation{{Type: client.BatchGet, Key: "index"}}
	for index := range 2 * writesPerBatch {
		key := fmt.Sprint(index/writesPerBatch, "/", index%writesPerBatch)
		reads = append(reads, client.BatchOperation{Type: client.BatchCheck, Key: key, IfNoneMatch: `"0"`})
	}
	for _, isVersioned := range []bool{false, true} {
		t.Run(fmt.Sprint("versioned=", isVersioned), func(t *testing.T) { checkReadingBatchUnderWrites(t, isVersioned, reads) })
	}
}

const writesPerBatch = 45

// checkReadingBatchUnderWrites rewrites "index" and 5 MB of keys such as "1/44" in each round trip of a batch with operations.
func checkReadingBatchUnderWrites(t *testing.T, isVersioned bool, operations []client.BatchOperation) {
	simulate(t, layout{keyNodeCount: 3, storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		const userID, roundTripTime, maxRoundCount = "halina", 400 * time.Millisecond, 12
		c.load.StopLoad()
		ctx, reader, writer := c.t.Context(), c.newAdminClient(c.target.Gateways[0].URL), c.newAdminClient(c.target.Gateways[1].URL)
		if isVersioned {
			c.createVersionedUser(userID)
		} else {
			testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		}
		reads := client.BatchRequest{Operations: operations}
		testutil.RequireValue(reader.RunBatch(ctx, userID, reads))
		c.degradeLinks(c.listMachines(wire.RoleGateway)[:1], c.listMachines(wire.RoleStorage), newDelayedLink(roundTripTime))
		finished := make(chan error, 1)
		go func() {
			_, err := reader.RunBatch(ctx, userID, reads)
			finished <- err
		}()
		for round := 0; len(finished) == 0; round++ {
			if round == maxRoundCount {
				c.t.Errorf("the reading batch is unanswered after %d round trips, expected 3", round)
				break
			}
			for half := range 2 {
				writes := []client.BatchOperation{{Type: client.BatchPut, Key: "index"}}
				for index := range writesPerBatch {
					writes = append(writes, client.BatchOperation{Type: client.BatchPut, Key: fmt.Sprint(half, "/", index), Body: make([]byte, 60_000)})
				}
				testutil.RequireValue(writer.RunBatch(ctx, userID, client.BatchRequest{Operations: writes}))
			}
			time.Sleep(roundTripTime)
		}
		testutil.RequireNoError(c.t, <-finished)
		c.endFaults()
	})
}
