package simulation

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// runOperations runs a batch of operations such as "put:KEY", "delete:KEY" and "rename:SOURCE:KEY". A put writes "new".
func (c *cluster) runOperations(userID, operations string) {
	var request client.BatchRequest
	for text := range strings.FieldsSeq(operations) {
		fields := strings.Split(text, ":")
		operation := client.BatchOperation{Type: client.BatchDelete, Key: fields[len(fields)-1]}
		switch fields[0] {
		case "put":
			operation.Type, operation.Body = client.BatchPut, []byte("new")
		case "rename":
			operation.Type, operation.Source = client.BatchRename, fields[1]
		}
		request.Operations = append(request.Operations, operation)
	}
	testutil.RequireValue(c.admin.RunBatch(c.t.Context(), userID, request))
}

// requireBucket takes fields such as "KEY=BODY", with the first three bytes of each body.
func (c *cluster) requireBucket(userID, expectedFields string) {
	c.t.Helper()
	gateway, actual, expected := c.newS3Client(0), map[string]string{}, map[string]string{}
	for _, object := range testutil.RequireValue(gateway.ListObjectsV2(c.t.Context(), &s3.ListObjectsV2Input{Bucket: &userID})).Contents {
		actual[*object.Key] = string(testutil.RequireValue(gateway.Get(c.t.Context(), userID, *object.Key))[:3])
	}
	for field := range strings.FieldsSeq(expectedFields) {
		key, body, _ := strings.Cut(field, "=")
		expected[key] = body
	}
	if !maps.Equal(actual, expected) {
		c.t.Errorf("bucket %s = %v, expected %v", userID, actual, expected)
	}
}

// requireRestore runs a restore, which must fail exactly if it omits objects.
func (c *cluster) requireRestore(request client.BackupRequest, expectedBatchedCount uint64) {
	c.t.Helper()
	request.Operation = client.BackupRestore
	job, err := c.admin.RunBackupJob(c.t.Context(), request, nil)
	if job.Result.BatchedObjects != expectedBatchedCount || (err != nil) != (expectedBatchedCount > 0) {
		c.t.Errorf("restore %+v: %d batched objects and error %v, expected %d", request, job.Result.BatchedObjects, err, expectedBatchedCount)
	}
}

func (c *cluster) createBatchUser(userID string) {
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), userID))
	for key, body := range map[string][]byte{"note": []byte("old"), "index": []byte("old"), "photo": renamedPhoto} {
		testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), userID, key, body))
	}
}

func TestRestoreUndoesWholeBatchesOrNone(t *testing.T) {
	const original = "note=old index=old photo=pho"
	overwrite := client.BackupRequest{Overwrite: true}
	cases := map[string]struct {
		// earlier precedes the backup. A batch of one operation is a plain request.
		earlier, later []string
		request        client.BackupRequest
		batchedCount   uint64
		expected       string
	}{
		"index":             {later: []string{"delete:note put:index", "delete:photo"}, batchedCount: 1, expected: "index=new photo=pho"},
		"index-replaced":    {later: []string{"delete:note put:index", "put:index"}, batchedCount: 1, expected: "index=new photo=pho"},
		"index-overwrite":   {later: []string{"delete:note put:index"}, request: overwrite, expected: original},
		"index-split":       {later: []string{"delete:note put:index"}, request: client.BackupRequest{SplitBatches: true}, expected: "note=old index=new photo=pho"},
		"added-overwrite":   {later: []string{"put:added put:index", "put:note"}, request: overwrite, batchedCount: 1, expected: "added=new index=new note=old photo=pho"},
		"rename":            {later: []string{"rename:photo:trash"}, batchedCount: 1, expected: "note=old index=old trash=pho"},
		"rename-overwrite":  {later: []string{"rename:photo:trash"}, request: overwrite, batchedCount: 1, expected: "note=old index=old trash=pho"},
		"rename-rollback":   {later: []string{"rename:photo:trash"}, request: client.BackupRequest{Rollback: true}, expected: original},
		"rename-twice":      {later: []string{"rename:note:b", "rename:b:c"}, batchedCount: 1, expected: "c=old index=old photo=pho"},
		"rename-deleted":    {later: []string{"rename:photo:trash", "delete:trash"}, expected: original},
		"rename-unrelated":  {later: []string{"rename:photo:trash", "delete:note"}, batchedCount: 1, expected: "note=old index=old trash=pho"},
		"deletions":         {later: []string{"delete:note delete:photo"}, expected: original},
		"deletions-prefix":  {later: []string{"delete:note delete:photo"}, request: client.BackupRequest{Prefix: "note"}, batchedCount: 1, expected: "index=old"},
		"deletions-chained": {later: []string{"put:note put:index", "delete:note delete:photo"}, batchedCount: 2, expected: "index=new"},
		"earlier":           {earlier: []string{"put:note put:index"}, later: []string{"delete:note", "put:index"}, expected: "note=new index=new photo=pho"},
		"earlier-repeated":  {earlier: []string{"put:note put:index"}, later: []string{"delete:note put:index"}, batchedCount: 1, expected: "index=new photo=pho"},
	}
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		c.load.StopLoad()
		for userID, testCase := range cases {
			c.createBatchUser(userID)
			for _, operations := range testCase.earlier {
				c.runOperations(userID, operations)
			}
		}
		backupID := c.createQuietBackup()
		var defaultBatchedCount uint64
		var defaultUserIDs []string
		for userID, testCase := range cases {
			for _, operations := range testCase.later {
				c.runOperations(userID, operations)
			}
			if request := testCase.request; !request.Overwrite && !request.Rollback && !request.SplitBatches && request.Prefix == "" {
				defaultBatchedCount, defaultUserIDs = defaultBatchedCount+testCase.batchedCount, append(defaultUserIDs, userID)
			}
		}
		c.createQuietBackup() // Tombstones may be purged from now on.
		time.Sleep(time.Minute)
		c.requireRestore(client.BackupRequest{BackupID: backupID, Users: defaultUserIDs, DryRun: true}, defaultBatchedCount)
		for userID, testCase := range cases {
			testCase.request.BackupID, testCase.request.User = backupID, userID
			for range 2 {
				c.requireRestore(testCase.request, testCase.batchedCount)
				c.requireBucket(userID, testCase.expected)
			}
		}
	})
}

// The partition comes from the earlier backup, so only the later one has the records of the rename.
func TestRestoreAppliesNoPartOfALostBatch(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		c.load.StopLoad()
		c.createBatchUser(affectedUserID)
		earlierID := c.createQuietBackup()
		c.runOperations(affectedUserID, "rename:photo:trash")
		laterID := c.createQuietBackup()
		c.loseAndRestorePartitions(earlierID)
		for range 2 {
			c.requireRestore(client.BackupRequest{BackupID: laterID, All: true}, 1)
			c.requireBucket(affectedUserID, "note=old index=old photo=pho")
		}
	})
}
