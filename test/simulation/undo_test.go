package simulation

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRunningRollbackReportsItsUndoPoint(t *testing.T) {
	simulate(t, layout{gatewayCount: 1, partitionCount: 1}, func(c *cluster) {
		c.load.StopLoad()
		u, ctx := c.createArchivedUsers(1), c.t.Context()
		testutil.RequireNoError(c.t, c.newS3Client(0).Put(ctx, u.userIDs[0], "0", make([]byte, 4<<20)))
		backupID := c.createQuietBackup()
		testutil.RequireNoError(c.t, c.newS3Client(0).Put(ctx, u.userIDs[0], "0", []byte("later")))
		testutil.RequireValue(c.admin.UpdatePolicy(ctx, map[string]int64{"backup_bytes_per_second": 1 << 20}))
		var reportedID string
		request := client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, Users: u.userIDs, Rollback: true}
		job := testutil.RequireValue(c.admin.RunBackupJob(ctx, request, func(running client.BackupJob) { reportedID = running.Result.UndoID }))
		if reportedID == "" || reportedID != job.Result.UndoID {
			c.t.Fatalf("the running job reported undo point %q, expected %q", reportedID, job.Result.UndoID)
		}
		u.contents = u.readObjects()
	})
}

func TestRestoredVersionIsModifiedSinceTheDateOfTheOneThatItReplaces(t *testing.T) {
	simulate(t, layout{gatewayCount: 1, partitionCount: 1}, func(c *cluster) {
		c.load.StopLoad()
		u, ctx, s3Client := c.createArchivedUsers(2), c.t.Context(), c.newS3Client(0)
		userID, key := u.userIDs[1], "0"
		putAndGetDate := func(content string) *time.Time {
			time.Sleep(2 * time.Second)
			testutil.RequireNoError(c.t, s3Client.Put(ctx, userID, key, []byte(content)))
			return testutil.RequireValue(s3Client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &userID, Key: &key})).LastModified
		}
		restoredDate := putAndGetDate("backup")
		backupID := c.createQuietBackup()
		for name, request := range map[string]client.BackupRequest{"rollback": {Rollback: true}, "overwrite": {Overwrite: true}, "missing": {}} {
			replacedDate := putAndGetDate(name)
			if name == "missing" {
				testutil.RequireValue(s3Client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &userID, Key: &key}))
			}
			request.Operation, request.BackupID, request.Users = client.BackupRestore, backupID, u.userIDs
			c.runJob(request)
			if _, err := s3Client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &userID, Key: &key, IfModifiedSince: replacedDate}); err != nil {
				c.t.Errorf("%s: the replaced version's date gave %v, expected 200", name, err)
			}
			if _, err := s3Client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &userID, Key: &key, IfModifiedSince: restoredDate}); harness.GetErrorCode(err) != "NotModified" {
				c.t.Errorf("%s: the restored version's date gave %v, expected 304", name, err)
			}
		}
		u.contents = u.readObjects()
	})
}

// The rollback begins before the leader has committed the expiry.
func TestRollbackRestoresAnObjectThatHasJustBecomeDue(t *testing.T) {
	const userID, name = "halina", "thesis"
	simulate(t, laggingLayout, func(c *cluster) {
		ctx, s3Client := c.t.Context(), c.newS3Client(0)
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		c.setExpirationDate(userID, firstMidnight)
		testutil.RequireNoError(c.t, s3Client.Put(ctx, userID, name, []byte("text")))
		backupID := c.createQuietBackup()
		time.Sleep(time.Until(firstMidnight))
		c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, User: userID, Rollback: true})
		time.Sleep(40 * time.Second) // The leader frees what is due meanwhile.
		testutil.RequireValue(s3Client.Get(ctx, userID, name))
	})
}
