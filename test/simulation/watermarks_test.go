package simulation

// These scenarios lose a partition with a change of lifecycle rules, or with the release of a hold.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// expectExpiration expects the x-amz-expiration of the object name to contain expected, or to be absent if that is empty.
func (c *cluster) expectExpiration(userID, name, expected string) {
	c.t.Helper()
	var expiration string
	c.waitUntil(name+" of "+userID+" is readable", func() error {
		head, err := c.newS3Client(1).HeadObject(c.t.Context(), &s3.HeadObjectInput{Bucket: &userID, Key: &name})
		if err == nil && head.Expiration != nil {
			expiration = *head.Expiration
		}
		return err
	})
	if !strings.Contains(expiration, expected) || expected == "" && expiration != "" {
		c.t.Errorf("%s of %s has the expiration %q, expected %q", name, userID, expiration, expected)
	}
}

func (c *cluster) recoverKeyServiceFromArchive() {
	keyNodes := c.listMachines(wire.RoleKey)
	forEach(keyNodes, (*machine).wipeDataDirectory)
	for _, m := range keyNodes {
		c.recoverKeyNode(m)
	}
	forEach(keyNodes, (*machine).start)
	c.waitForRepair()
}

func TestReplacedRuleOfABackupExpiresNothing(t *testing.T) {
	// The backup has no settings of "first-rule", whose lost rule had replaced the default.
	lostUserIDs := []string{affectedUserID, "deleted-rule", "first-rule"}
	const unchangedUserID, name = "unchanged-rule", "thesis"
	simulateWithUser(t, func(c *cluster) {
		ctx, s3Client := c.t.Context(), c.newS3Client(0)
		testutil.RequireValue(c.admin.CreateUsers(ctx, "deleted-rule", "first-rule", unchangedUserID))
		testutil.RequireValue(c.admin.SetBucketDefaults(ctx, fmt.Appendf(nil,
			`{"Rules": [{"Status": "Enabled", "Filter": {"Prefix": %q}, "Expiration": {"Date": "%d-01-01T00:00:00Z"}}]}`, name, pastYear)))
		for _, userID := range []string{affectedUserID, "deleted-rule", unchangedUserID} {
			c.setExpirationYear(userID, pastYear)
		}
		backupID := c.createQuietBackup()
		c.setExpirationYear(affectedUserID, futureYear)
		c.setExpirationYear("first-rule", futureYear)
		testutil.RequireValue(s3Client.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: new("deleted-rule")}))
		newerID := c.createQuietBackup()
		c.recoverKeyServiceFromArchive()
		c.loseAndRestorePartitions(backupID)
		for _, userID := range append(lostUserIDs, unchangedUserID) {
			c.putNotes(userID, name)
		}
		// Another setting starts a generation too, but says nothing about the rules.
		testutil.RequireValue(s3Client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
			Bucket: new(affectedUserID), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusSuspended},
		}))
		c.passGracePeriod(unchangedUserID, name)
		for _, userID := range lostUserIDs {
			c.expectExpiration(userID, name, "")
			_, err := s3Client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &userID})
			if harness.GetErrorCode(err) != "NoSuchLifecycleConfiguration" {
				c.t.Errorf("GetBucketLifecycleConfiguration of %s = %v, expected NoSuchLifecycleConfiguration", userID, err)
			}
		}

		c.setExpirationYear(affectedUserID, futureYear)
		c.expectExpiration(affectedUserID, name, fmt.Sprint(futureYear))
		c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: newerID, Users: []string{"first-rule"}})
		c.expectExpiration("first-rule", name, fmt.Sprint(futureYear))
		testutil.RequireValue(s3Client.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: new("deleted-rule")}))
		c.expectExpiration("deleted-rule", name, "Jan 2000") // The default applies after the grace period.
	})
}

func TestMergeEndsTheSuspensionOfLostRules(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), "first-rule"))
		c.putNotes("first-rule", "note")
		c.setExpirationYear(affectedUserID, futureYear-1)
		backupID := c.createQuietBackup()
		userIDs := []string{affectedUserID, "first-rule"}
		for _, userID := range userIDs {
			c.setExpirationYear(userID, futureYear)
		}
		c.loseAndRestorePartitions(backupID)
		for _, userID := range userIDs {
			c.expectExpiration(userID, "note", "")
		}
		for _, m := range c.listMachines(wire.RoleStorage)[:2] {
			c.remountDataDirectory(m)
		}
		c.runJob(mergeRequest)
		for _, userID := range userIDs {
			c.expectExpiration(userID, "note", fmt.Sprint(futureYear))
		}
	})
}

func TestReplacedRuleOfASurvivingReplicaExpiresNothing(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		c.setExpirationDate(affectedUserID, firstMidnight)
		c.waitForRepair()
		nodes := c.listMachines(wire.RoleStorage)
		if nodes[0].name == c.listPartitions()[0].PreferredLeader {
			slices.Reverse(nodes)
		}
		time.Sleep(time.Second) // The follower syncs its log meanwhile.
		nodes[0].kill()
		c.setExpirationYear(affectedUserID, futureYear)
		forEach(nodes[1:], (*machine).wipeDataDirectory)
		forEach(nodes, (*machine).start)
		c.waitUntil("the partition is recovered", func() error {
			plan, err := c.admin.RecoverPartitions(c.t.Context(), client.RecoveryRequest{})
			if err == nil && len(plan.Survivors) == 0 {
				return fmt.Errorf("plan = %+v, expected a survivor", plan)
			} else if err == nil {
				_, err = c.admin.RecoverPartitions(c.t.Context(), client.RecoveryRequest{Survivors: plan.Survivors})
			}
			return err
		})
		c.waitForRepair()
		c.passGracePeriod(affectedUserID)
		c.expectExpiration(affectedUserID, "note", "")
	})
}

func (c *cluster) expectHeldVersionCount(event string, expectedCount int) {
	c.t.Helper()
	if count := c.countHeldVersions(); count != expectedCount {
		c.t.Errorf("after %s the hold keeps %d versions, expected %d", event, count, expectedCount)
	}
}

func TestRestoreOfALostPartitionRevivesNoReleasedVersion(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		restoreUser := func(backupID string) {
			c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, Users: []string{affectedUserID}})
		}
		emptyID, releasedID := c.createQuietBackup(), c.releaseHoldAfterBackup()
		c.holdAffectedUser()
		c.putNotes(affectedUserID, "draft")
		c.deleteNote(affectedUserID, "draft")
		heldID := c.createQuietBackup()
		c.loseAndRestorePartitions(releasedID)
		c.expectHeldVersionCount("the restore of the partition", 0)
		c.recoverKeyServiceFromArchive()
		restoreUser(releasedID)
		c.expectHeldVersionCount("a restore from before a recovery of the key service", 0)
		restoreUser(heldID)
		c.expectHeldVersionCount("a restore from a backup of the current hold", 1)

		testutil.RequireValue(c.admin.ReleaseHolds(c.t.Context(), client.HoldsRequest{Users: []string{affectedUserID}}))
		c.holdAffectedUser()
		restoreUser(heldID)
		restoreUser(emptyID)
		c.expectHeldVersionCount("a release in the new incarnation", 0)
		for _, m := range c.listMachines(wire.RoleStorage)[:2] {
			c.remountDataDirectory(m)
		}
		_, _ = c.admin.RunBackupJob(c.t.Context(), mergeRequest, nil) // It may leave "note", which both sides have changed.
		c.expectHeldVersionCount("the merge", 0)
	})
}
