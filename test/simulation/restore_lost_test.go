package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestWriteAfterARestoreOutlivesTheDefaultRuleThatItsLostRuleHadReplaced(t *testing.T) {
	const userID, name = "halina", "thesis"
	simulate(t, layout{storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		ctx, s3Client := c.t.Context(), c.newS3Client(0)
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		testutil.RequireValue(c.admin.SetBucketDefaults(ctx, fmt.Appendf(nil,
			`{"Rules": [{"Status": "Enabled", "Filter": {"Prefix": %q}, "Expiration": {"Date": "%d-01-01T00:00:00Z"}}]}`, name, pastYear)))
		backupID := c.createQuietBackup()
		c.postponeExpirationUnrecorded(userID)
		c.loseAndRestorePartitions(backupID)
		testutil.RequireNoError(c.t, s3Client.Put(ctx, userID, name, []byte("text")))
		time.Sleep(40 * time.Second) // The leader frees what is due meanwhile.
		testutil.RequireValue(s3Client.Get(ctx, userID, name))
		c.passGracePeriod(userID, name)
	})
}

// releaseHoldAfterBackup returns a backup in which only a hold keeps "note". That hold has been released since.
func (c *cluster) releaseHoldAfterBackup() (backupID string) {
	c.holdAffectedUser()
	c.deleteNote(affectedUserID, "note")
	backupID = c.createQuietBackup()
	testutil.RequireValue(c.admin.ReleaseHolds(c.t.Context(), client.HoldsRequest{Users: []string{affectedUserID}}))
	return backupID
}

func TestRestoreAfterALossAddsOnlyTheHeldVersionsThatThePartitionNeverHad(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		restoreAndCount := func(backupID string, expectedCount int) {
			c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, Users: []string{affectedUserID}})
			if count := c.countHeldVersions(); count != expectedCount {
				c.t.Errorf("after the restore of %s the hold keeps %d versions, expected %d", backupID, count, expectedCount)
			}
		}
		releasedID := c.releaseHoldAfterBackup()
		c.holdAffectedUser()
		filledID := c.createQuietBackup()
		c.putNotes(affectedUserID, "draft")
		c.deleteNote(affectedUserID, "draft")
		laterID := c.createQuietBackup()
		c.loseAndRestorePartitions(filledID)
		restoreAndCount(releasedID, 0)
		restoreAndCount(laterID, 1)
	})
}
