package simulation

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestRestoredUploadKeepsItsAbortDate(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, s3Client, userID, key := c.t.Context(), c.newS3Client(0), "halina", "video"
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		rule := types.LifecycleRule{
			Status: types.ExpirationStatusEnabled, Filter: new(types.LifecycleRuleFilter),
			AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(30))},
		}
		testutil.RequireValue(s3Client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
			Bucket: &userID, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
		}))
		upload := testutil.RequireValue(s3Client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &userID, Key: &key}))
		backupID := c.createQuietBackup()
		testutil.RequireValue(s3Client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &userID, Key: &key, UploadId: upload.UploadId}))
		c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, Users: []string{userID}})
		restored := testutil.RequireValue(s3Client.ListParts(ctx, &s3.ListPartsInput{Bucket: &userID, Key: &key, UploadId: upload.UploadId}))
		if !restored.AbortDate.Equal(*upload.AbortDate) {
			c.t.Errorf("abort date = %s after the restore, expected %s", restored.AbortDate, upload.AbortDate)
		}
	})
}
