package simulation

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const quotaExceeded = "QuotaExceeded"

func (c *cluster) expectUsage(event string, expected client.Usage) {
	c.t.Helper()
	if actual, err := c.admin.GetUsage(c.t.Context(), expected.User); err != nil || actual != expected {
		c.t.Errorf("usage after %s = %+v, %v, expected %+v", event, actual, err, expected)
	}
}

// expectPut writes sizeBytes through the last gateway, and expects the error code, or success if that is empty.
func (c *cluster) expectPut(userID, name string, sizeBytes int, expectedCode string) {
	c.t.Helper()
	err := c.newS3Client(len(c.target.Gateways)-1).Put(c.t.Context(), userID, name, make([]byte, sizeBytes))
	if harness.GetErrorCode(err) != expectedCode || expectedCode == "" && err != nil {
		c.t.Errorf("a PUT of %d bytes to %s = %v, expected the code %q", sizeBytes, name, err, expectedCode)
	}
}

func TestQuotaCountsPartsAndOldVersionsAndRefusesNoDeletion(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, s3Client, userID := c.t.Context(), c.newS3Client(0), "limited"
		c.createVersionedUser(userID)
		c.expectPut(userID, "note", 1000, "")
		c.expectPut(userID, "note", 500, "")
		testutil.RequireNoError(c.t, c.admin.SetQuota(ctx, userID, client.Quota{Bytes: new(int64(200_000)), Objects: new(int64(4))}))
		upload := testutil.RequireValue(s3Client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &userID, Key: new("photo")}))
		putPart := func(number int32, sizeBytes int) (*s3.UploadPartOutput, error) {
			return s3Client.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: &userID, Key: upload.Key, UploadId: upload.UploadId, PartNumber: &number, Body: bytes.NewReader(make([]byte, sizeBytes)),
			})
		}
		testutil.RequireValue(putPart(1, 150_000))
		part := testutil.RequireValue(putPart(1, 198_500))
		if _, err := putPart(2, 1); harness.GetErrorCode(err) != quotaExceeded {
			c.t.Errorf("a part beyond the quota = %v", err)
		}
		c.expectPut(userID, "note", 1, quotaExceeded)
		c.expectPut(userID, "large", 100_000, quotaExceeded)
		_, err := s3Client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &userID, Key: new("copy"), CopySource: new(userID + "/note")})
		_, batchErr := c.admin.RunBatch(ctx, userID, client.BatchRequest{Operations: []client.BatchOperation{
			{Type: client.BatchDelete, Key: "note"}, {Type: client.BatchPut, Key: "index", Body: []byte("x")},
		}})
		if harness.GetErrorCode(err) != quotaExceeded || !errors.Is(batchErr, client.ErrQuota) {
			c.t.Errorf("beyond the quota, a copy = %v and a batch = %v", err, batchErr)
		}
		usage := client.Usage{
			User: userID, Objects: 1, Bytes: 500, NoncurrentVersions: 1, NoncurrentBytes: 1000,
			OpenUploads: 1, PartBytes: 198_500, QuotaBytes: 200_000, QuotaObjects: 4,
		}
		c.expectUsage("the refusals", usage)
		c.expectPut(userID, "empty", 0, "")
		c.expectPut(userID, "fifth", 0, quotaExceeded)

		// Above the quota, whatever does not add to the usage still works.
		testutil.RequireNoError(c.t, c.admin.SetQuota(ctx, userID, client.Quota{Bytes: new(int64(1)), Objects: new(int64(1))}))
		testutil.RequireValue(s3Client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &userID, Key: upload.Key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
		}))
		testutil.RequireValue(s3Client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{
			Bucket: &userID, Key: upload.Key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("album"), Value: new("sea")}}},
		}))
		c.deleteNote(userID, "note")
		testutil.RequireValue(c.admin.RunBatch(ctx, userID, client.BatchRequest{Operations: []client.BatchOperation{{Type: client.BatchDelete, Key: "empty"}}}))
		c.expectUsage("deletions", client.Usage{
			User: userID, Objects: 1, Bytes: 198_500, NoncurrentVersions: 3, NoncurrentBytes: 1500, DeleteMarkers: 2, QuotaBytes: 1, QuotaObjects: 1,
		})
		if err := c.admin.Call(ctx, client.Request{Method: "POST", Path: "quotas/" + userID, Body: map[string]int{"bytes": -1}}, nil); !errors.Is(err, client.ErrInvalid) {
			c.t.Errorf("a negative quota = %v, expected ErrInvalid", err)
		}
		testutil.RequireNoError(c.t, c.admin.SetQuota(ctx, userID, client.Quota{}))
		c.expectPut(userID, "large", 100_000, "")

		// With versioning suspended, a write replaces the null version even if that is noncurrent.
		for _, status := range []types.BucketVersioningStatus{"Suspended", "Enabled", "Suspended"} {
			testutil.RequireValue(s3Client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
				Bucket: &userID, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
			}))
			if status == "Enabled" {
				c.expectPut(userID, "large", 1, "")
				testutil.RequireNoError(c.t, c.admin.SetQuota(ctx, userID, client.Quota{Bytes: new(int64(1))}))
			} else {
				c.expectPut(userID, "large", 100_000, "")
			}
		}
		c.expectPut(userID, "large", 100_001, quotaExceeded)
	})
}

func TestDefaultQuotaHoldsForConcurrentWritersAndThroughFaults(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		const objectCount, userID = 10, "limited"
		ctx := c.t.Context()
		c.load.StopLoad()
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID, "exempt"))
		testutil.RequireValue(c.admin.SetBucketDefaults(ctx, json.RawMessage(`{"Quota": {"bytes": 1050}}`)))
		testutil.RequireNoError(c.t, c.admin.SetQuota(ctx, "exempt", client.Quota{Bytes: new(int64)}))
		time.Sleep(5 * time.Second)
		c.expectPut("exempt", "large", 2000, "")
		var writers sync.WaitGroup
		var storedName atomic.Value
		for index := range 4 * objectCount {
			writers.Go(func() {
				name := fmt.Sprint("note-", index)
				if err := c.newS3Client(index%len(c.target.Gateways)).Put(ctx, userID, name, make([]byte, 100)); err == nil {
					storedName.Store(name)
				} else if harness.GetErrorCode(err) != quotaExceeded {
					c.t.Errorf("PUT of %s: %v", name, err)
				}
			})
		}
		writers.Wait()
		name, usage := fmt.Sprint(storedName.Load()), client.Usage{User: userID, Objects: objectCount, Bytes: 1000, QuotaBytes: 1050}
		c.expectUsage("concurrent writes", usage)
		backupID := c.runJob(client.BackupRequest{Operation: client.BackupCreate}).ID
		// A deletion has no quota, so only the partition's own state tells a replica to count it.
		checkCounter := func(event string) {
			c.deleteNote(userID, name)
			c.expectUsage(event+" and a deletion", client.Usage{User: userID, Objects: objectCount - 1, Bytes: 900, QuotaBytes: usage.QuotaBytes})
			c.expectPut(userID, name, 150, "")
			c.expectPut(userID, name, 151, quotaExceeded)
			c.expectPut(userID, name, 100, "")
			c.expectUsage(event, usage)
		}
		parent := c.listPartitions()[0]
		c.waitUntil("the partition splits", func() error {
			_, err := c.admin.SplitPartition(ctx, client.SplitRequest{ID: parent.ID, Generation: parent.Generation})
			return err
		})
		checkCounter("a split")
		for _, m := range c.shuffleMachines(wire.RoleStorage) {
			c.waitForRepair()
			c.waitUntilSafeToStop([]*machine{m})
			m.wipeDataDirectory()
			c.endFaults()
			checkCounter("the loss of a disk")
		}
		c.deleteNote(userID, name)
		c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, Users: []string{userID}})
		c.expectUsage("a restore", usage)
		c.loseAndRestorePartitions(backupID)
		checkCounter("the loss of all partitions")
		testutil.RequireValue(c.admin.SetBucketDefaults(ctx, json.RawMessage(`{}`)))
		time.Sleep(5 * time.Second)
	})
}

// expectUsageOfListing compares the counters of userID with the sums of its versions.
func (c *cluster) expectUsageOfListing(userID string) {
	actual := testutil.RequireValue(c.admin.GetUsage(c.t.Context(), userID))
	expected := client.Usage{User: userID, OpenUploads: actual.OpenUploads, PartBytes: actual.PartBytes, QuotaBytes: actual.QuotaBytes}
	for pages := s3.NewListObjectVersionsPaginator(c.newS3Client(0), &s3.ListObjectVersionsInput{Bucket: &userID}); pages.HasMorePages(); {
		page := testutil.RequireValue(pages.NextPage(c.t.Context()))
		expected.DeleteMarkers += int64(len(page.DeleteMarkers))
		for _, version := range page.Versions {
			if *version.IsLatest {
				expected.Objects, expected.Bytes = expected.Objects+1, expected.Bytes+*version.Size
			} else {
				expected.NoncurrentVersions, expected.NoncurrentBytes = expected.NoncurrentVersions+1, expected.NoncurrentBytes+*version.Size
			}
		}
	}
	if actual != expected {
		c.t.Errorf("usage = %+v, but the listing has %+v", actual, expected)
	}
}

func TestFirstQuotaOfALargeUserIsCountedInSeveralCommits(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		const batchCount, batchSize = 42, 100 // These need three steps.
		for batchIndex := range batchCount {
			operations := make([]client.BatchOperation, batchSize)
			for index := range operations {
				operations[index] = client.BatchOperation{Type: client.BatchPut, Key: fmt.Sprint(batchIndex, "-", index)}
			}
			testutil.RequireValue(c.admin.RunBatch(c.t.Context(), affectedUserID, client.BatchRequest{Operations: operations}))
		}
		testutil.RequireNoError(c.t, c.admin.SetQuota(c.t.Context(), affectedUserID, client.Quota{Objects: new(int64(batchCount*batchSize + 2))}))
		time.Sleep(time.Second)
		checkCommits := c.watchCounter("shredstore_storage_applied_commands_total", 4, c.listMachines(wire.RoleStorage)[0])
		c.expectPut(affectedUserID, "last", 1, "")
		time.Sleep(time.Second)
		testutil.RequireNoError(c.t, checkCommits())
		c.expectPut(affectedUserID, "excess", 1, "QuotaExceeded")
	})
}
