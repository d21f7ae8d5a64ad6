package simulation

// These scenarios show the open bugs of docs/reference/known-issues.md. Each is expected to fail.

import (
	"net/http"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const affectedUserID = "halina"

// simulateWithUser runs scenario without load, on one partition, after affectedUserID has written "note".
func simulateWithUser(t *testing.T, scenario func(*cluster)) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		c.load.StopLoad()
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), affectedUserID))
		c.putNotes(affectedUserID, "note")
		scenario(c)
	})
}

// signPost signs a request without a log position or an idempotency key, as curl does.
func (c *cluster) signPost(gatewayIndex int, path, body string, signedAt time.Time) func() int {
	return c.signRequest(testutil.RequireValue(http.NewRequest(http.MethodPost, c.target.Gateways[gatewayIndex].URL+path, nil)), body, signedAt)
}

func (c *cluster) isObjectMissing(name string) (isMissing bool) {
	c.waitUntil(name+" is answered", func() error {
		_, err := c.newS3Client(1).Get(c.t.Context(), affectedUserID, name)
		if isMissing = harness.GetErrorCode(err) == "NoSuchKey"; isMissing {
			return nil
		}
		return err
	})
	return isMissing
}

func (c *cluster) holdAffectedUser() {
	testutil.RequireValue(c.admin.SetHolds(c.t.Context(), client.HoldsRequest{Users: []string{affectedUserID}}))
}

func (c *cluster) isAffectedUserHeld() bool {
	return len(testutil.RequireValue(c.admin.GetSchedules(c.t.Context(), affectedUserID))[0].ListOpenHolds()) > 0
}

func (c *cluster) countHeldVersions() (count int) {
	for _, err := range c.admin.ListHeldVersions(c.t.Context(), affectedUserID) {
		testutil.RequireNoError(c.t, err)
		count++
	}
	return count
}

func TestKnownIssueDelayedReleaseUndoesALaterHold(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		c.holdAffectedUser()
		// The client's clock is ahead, and a proxy delays its release by that much.
		sendRelease := c.signPost(0, client.PathPrefix+"hold-releases", `{"users": ["halina"]}`, time.Now().Add(2*time.Minute))
		time.Sleep(5 * time.Second)
		c.holdAffectedUser()
		time.Sleep(2 * time.Minute)
		status := sendRelease()
		testutil.ExpectKnownIssue(c.t, "ERASE-25", !c.isAffectedUserHeld(), "the delayed release got %d", status)
	})
}

func TestKnownIssueMergeAppliesABatchWithoutItsLostPhoto(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		backupID, returning := c.createQuietBackup(), c.listMachines(wire.RoleStorage)
		testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), affectedUserID, "staged", renamedPhoto))
		c.runBatchOperations("rename:staged:photo put:index")
		time.Sleep(time.Second) // The followers sync their logs meanwhile.
		c.loseAndRestorePartitions(backupID)
		c.remountWithoutChunks(returning[0])
		job, err := c.admin.RunBackupJob(c.t.Context(), mergeRequest, nil)
		if result := job.Result; err == nil || result.DamagedObjects != 1 {
			c.t.Fatalf("the merge has the result %+v and the error %v, expected one unreadable object", result, err)
		}
		testutil.ExpectKnownIssue(c.t, "RESTORE-66", c.isObjectMissing("photo") && !c.isObjectMissing("index"), "expected both objects of the batch, or neither")
	})
}

func TestKnownIssueWriteDuringARestoreSplitsAnEarlierBatch(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		c.putNotes(affectedUserID, "index", "other")
		request := client.BackupRequest{Operation: client.BackupRestore, BackupID: c.createQuietBackup(), User: affectedUserID, Overwrite: true}
		c.runBatchOperations("delete:note put:index")
		finished := make(chan error, 1)
		go func() {
			_, err := c.admin.RunBackupJob(c.t.Context(), request, nil)
			finished <- err
		}()
		for len(finished) == 0 {
			c.runBatchOperations("put:other put:index")
		}
		err := <-finished
		testutil.ExpectKnownIssue(c.t, "RESTORE-66", err == nil && !c.isObjectMissing("note"), "the restore has succeeded with the old note and the new index")
	})
}
