package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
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

var mergeRequest = client.BackupRequest{Operation: client.BackupRestore, FromReturned: true}

// loseAndRestorePartitions restarts all storage nodes on empty directories, and restores the backup with backupID.
func (c *cluster) loseAndRestorePartitions(backupID string) {
	c.waitForRepair()
	forEach(c.listMachines(wire.RoleStorage), (*machine).losePower)
	c.restoreOnEmptyDirectories(backupID)
}

// restoreOnEmptyDirectories is loseAndRestorePartitions for storage nodes that are down.
func (c *cluster) restoreOnEmptyDirectories(backupID string) {
	nodes := c.listMachines(wire.RoleStorage)
	for _, m := range nodes {
		testutil.RequireNoError(c.t, os.Rename(m.config.DataDirectory, m.config.DataDirectory+".unmounted"))
	}
	forEach(nodes, (*machine).start)
	c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: backupID, All: true, LostOnly: true})
}

// remountDataDirectory restarts m on its directory with the suffix ".unmounted", and waits for its returned replicas.
func (c *cluster) remountDataDirectory(m *machine) {
	c.waitUntilSafeToStop([]*machine{m})
	m.wipeDataDirectory()
	testutil.RequireNoError(c.t, os.Rename(m.config.DataDirectory+".unmounted", m.config.DataDirectory))
	m.start()
	c.waitUntil(m.name+" has returned replicas", func() error {
		listed, err := c.admin.ListReturnedReplicas(c.t.Context())
		for _, replica := range listed.Replicas {
			if replica.Node == m.name {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("returned replicas = %+v", listed))
	})
}

// setExpirationYear gives userID one rule, which expires all objects on 1 January of year.
func (c *cluster) setExpirationYear(userID string, year int) {
	c.setExpirationDate(userID, time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC))
}

func (c *cluster) setExpirationDate(userID string, date time.Time) {
	testutil.RequireNoError(c.t, c.putExpirationDate(c.t.Context(), userID, date))
}

// postponeExpirationUnrecorded sets a rule for futureYear of which the key service has no record, as of any rule
// from before cluster version 6. The request is not acknowledged, but takes effect.
func (c *cluster) postponeExpirationUnrecorded(userID string) {
	s3Client, gateways, keyNodes := c.newS3Client(0), c.listMachines(wire.RoleGateway), c.listMachines(wire.RoleKey)
	testutil.RequireValue(s3Client.GetBucketVersioning(c.t.Context(), &s3.GetBucketVersioningInput{Bucket: &userID})) // The gateway caches the key.
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	c.cutLinks(gateways, keyNodes)
	if c.putExpirationDate(ctx, userID, time.Date(futureYear, time.January, 1, 0, 0, 0, 0, time.UTC)) == nil {
		c.t.Fatal("the rule was acknowledged without the key service")
	}
	forEach(gateways, (*machine).kill) // Their connections would deliver the call later.
	c.network.Heal()
	forEach(gateways, (*machine).start)
	c.waitUntil("the rule is in force", func() error {
		stored, err := c.newS3Client(0).GetBucketLifecycleConfiguration(c.t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: &userID})
		if err == nil && stored.Rules[0].Expiration.Date.Year() != futureYear {
			return fmt.Errorf("expiration date = %v, expected one in %d", stored.Rules[0].Expiration.Date, futureYear)
		}
		return err
	})
}

func (c *cluster) putExpirationDate(ctx context.Context, userID string, date time.Time) error {
	_, err := c.newS3Client(0).PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &userID, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("")},
			Expiration: &types.LifecycleExpiration{Date: &date},
		}}},
	})
	return err
}

// The simulation begins in 2000, so a rule for pastYear is due at once, and one for futureYear never is.
const pastYear, futureYear = 1990, 2030

func TestMergedVersionOutlivesARuleThatItsReplicaHadReplaced(t *testing.T) {
	const userID, name = "halina", "thesis"
	simulate(t, layout{storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		ctx, s3Client := c.t.Context(), c.newS3Client(0)
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		c.setExpirationYear(userID, pastYear)
		backupID := c.createQuietBackup()
		c.postponeExpirationUnrecorded(userID)
		testutil.RequireNoError(c.t, s3Client.Put(ctx, userID, name, []byte("text")))
		c.loseAndRestorePartitions(backupID)
		testutil.RequireValue(s3Client.PutBucketTagging(ctx, &s3.PutBucketTaggingInput{
			Bucket: new(userID), Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("plan"), Value: new("paid")}}},
		}))
		c.remountDataDirectory(c.listMachines(wire.RoleStorage)[0])
		if job, _ := c.admin.RunBackupJob(ctx, mergeRequest, nil); job.Result.RestoredObjects != 1 || len(job.Result.LeftSpans) != 1 {
			c.t.Fatalf("merge = %+v, expected 1 recovered object and unmerged settings", job)
		}
		time.Sleep(30 * time.Second) // The leader frees what is due meanwhile.
		head, err := s3Client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(userID), Key: new(name)})
		if expected := "08 Jan 2000"; err != nil || head.Expiration == nil || !strings.Contains(*head.Expiration, expected) {
			c.t.Errorf("HEAD of the merged object = %+v, %v, expected an expiration on %s", head, err, expected)
		}
	})
}

func TestRuleOfOneSideOfAMergeExpiresTheObjectsOfTheOther(t *testing.T) {
	simulate(t, layout{storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		ctx, s3Client := c.t.Context(), c.newS3Client(0)
		// Each user is checked by one kind of request, because any of them commits the expiry.
		earlyWriters, lateWriters := []string{"early-get", "early-list"}, []string{"late-get", "late-list"}
		testutil.RequireValue(c.admin.CreateUsers(ctx, slices.Concat(earlyWriters, lateWriters)...))
		backupID := c.createQuietBackup()
		putObjectsAndRules := func(writers, ruleOwners []string) {
			for index, writer := range writers {
				testutil.RequireNoError(c.t, s3Client.Put(ctx, writer, "note", []byte("text")))
				c.setExpirationYear(ruleOwners[index], pastYear)
			}
		}
		putObjectsAndRules(earlyWriters, lateWriters)
		c.loseAndRestorePartitions(backupID)
		putObjectsAndRules(lateWriters, earlyWriters)
		for _, m := range c.listMachines(wire.RoleStorage)[:2] { // Only a majority proves that no newer rule is missing.
			c.remountDataDirectory(m)
		}
		c.runJob(mergeRequest)
		for _, userIDs := range [][]string{earlyWriters, lateWriters} {
			if _, err := s3Client.Get(ctx, userIDs[0], "note"); harness.GetErrorCode(err) != "NoSuchKey" {
				c.t.Errorf("GET of the due object of %s = %v, expected NoSuchKey", userIDs[0], err)
			}
			if listing := testutil.RequireValue(s3Client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &userIDs[1]})); len(listing.Contents) > 0 {
				c.t.Errorf("%s has %d listed objects, expected none", userIDs[1], len(listing.Contents))
			}
		}
		// These requests make the gateway finish the passes, which must not look like changes of the settings.
		for range 2 {
			time.Sleep(35 * time.Second)
			for _, userID := range lateWriters {
				testutil.RequireValue(s3Client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &userID}))
			}
		}
		if result := c.runJob(mergeRequest).Result; result.RestoredObjects > 0 || len(result.LeftSpans) > 0 {
			c.t.Errorf("second merge = %+v, expected nothing to recover or to export", result)
		}
	})
}

// No restored object refers to the lost volumes, so the controller retires them. It relearns them after the disk has returned.
func TestMergeWaitsForTheVolumesOfAReturnedDisk(t *testing.T) {
	const userID, name = "halina", "photo"
	simulate(t, layout{storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		ctx, s3Client, body := c.t.Context(), c.newS3Client(0), bytes.Repeat([]byte("photo"), 100_000)
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		backupID := c.createQuietBackup()
		testutil.RequireNoError(c.t, s3Client.Put(ctx, userID, name, body))
		c.loseAndRestorePartitions(backupID)
		c.waitForRepair()
		time.Sleep(30 * time.Second)
		c.remountDataDirectory(c.listMachines(wire.RoleStorage)[0])
		if job, err := c.admin.RunBackupJob(ctx, mergeRequest, nil); err != nil || job.Error != "" {
			c.t.Fatalf("merge = %+v, %v, expected no error", job, err)
		}
		if merged, err := s3Client.Get(ctx, userID, name); err != nil || !bytes.Equal(merged, body) {
			c.t.Errorf("GET of the merged object = %d bytes, %v, expected %d bytes", len(merged), err, len(body))
		}
	})
}

// A cluster with laggingLayout reaches firstMidnight one minute after its start.
var (
	laggingLayout = layout{storageNodeCount: 3, partitionCount: 1, startDelay: 24*time.Hour - time.Minute}
	firstMidnight = time.Date(2000, time.January, 2, 0, 0, 0, 0, time.UTC)
)

// checkMergeOfALaggingReplica lets one replica miss the request that postpones the rule of userID for firstMidnight, and loses all partitions.
// It merges that replica before a newer one, and expects the object name, which either callback writes, after each merge.
// isRecorded means that the key service has a record of that request, so the merge must suspend the lagging replica's rule.
func (c *cluster) checkMergeOfALaggingReplica(backupID, userID, name string, isRecorded bool, runBeforeLag, runAfterRestore func()) {
	c.waitForRepair()
	nodes := c.listMachines(wire.RoleStorage)
	if nodes[0].name == c.listPartitions()[0].PreferredLeader {
		slices.Reverse(nodes)
	}
	runBeforeLag()
	time.Sleep(time.Second) // The follower syncs its log meanwhile.
	nodes[0].kill()
	if isRecorded {
		c.setExpirationYear(userID, futureYear)
	} else {
		c.postponeExpirationUnrecorded(userID)
	}
	forEach(nodes[1:], (*machine).losePower)
	c.restoreOnEmptyDirectories(backupID)
	runAfterRestore()
	time.Sleep(time.Until(firstMidnight))
	for _, m := range nodes[:2] {
		c.remountDataDirectory(m)
		c.runJob(mergeRequest)
		time.Sleep(40 * time.Second) // The leader frees what is due meanwhile.
		if _, err := c.newS3Client(0).Get(c.t.Context(), userID, name); err != nil {
			c.t.Fatalf("GET after the merge of the replica of %s = %v, expected the object", m.name, err)
		}
		if isRecorded && m == nodes[0] {
			if head := testutil.RequireValue(c.newS3Client(0).HeadObject(c.t.Context(), &s3.HeadObjectInput{Bucket: &userID, Key: &name})); head.Expiration != nil {
				c.t.Errorf("expiration after the merge of the lagging replica = %s, expected none", *head.Expiration)
			}
		}
	}
	head, err := c.newS3Client(0).HeadObject(c.t.Context(), &s3.HeadObjectInput{Bucket: &userID, Key: &name})
	if expected := fmt.Sprint(futureYear); err != nil || head.Expiration == nil || !strings.Contains(*head.Expiration, expected) {
		c.t.Errorf("HEAD after both merges = %+v, %v, expected an expiration in %s", head, err, expected)
	}
}

// simulateLaggingReplica runs scenario with each value of checkMergeOfALaggingReplica's isRecorded.
func simulateLaggingReplica(t *testing.T, scenario func(c *cluster, isRecorded bool)) {
	for _, isRecorded := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRecorded=%t", isRecorded), func(t *testing.T) {
			simulate(t, laggingLayout, func(c *cluster) { scenario(c, isRecorded) })
		})
	}
}

func TestVersionOfALaggingReplicaOutlivesTheRuleOfTheBackup(t *testing.T) {
	const userID, name = "halina", "thesis"
	simulateLaggingReplica(t, func(c *cluster, isRecorded bool) {
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), userID))
		c.setExpirationDate(userID, firstMidnight)
		putObject := func() {
			testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), userID, name, []byte("text")))
		}
		c.checkMergeOfALaggingReplica(c.createQuietBackup(), userID, name, isRecorded, putObject, func() {})
	})
}

func TestWriteAfterARestoreOutlivesTheRuleOfALaggingReplica(t *testing.T) {
	const userID, name = "halina", "thesis"
	simulateLaggingReplica(t, func(c *cluster, isRecorded bool) {
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), userID))
		putObject := func() {
			testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), userID, name, []byte("text")))
		}
		c.checkMergeOfALaggingReplica(c.createQuietBackup(), userID, name, isRecorded, func() { c.setExpirationDate(userID, firstMidnight) }, putObject)
	})
}

// expectExpirationAfterMerge merges two of the directories with suffix, and expects the object name to expire at a date that contains expected.
func (c *cluster) expectExpirationAfterMerge(suffix, userID, name, expected string) {
	for _, m := range c.listMachines(wire.RoleStorage)[:2] {
		testutil.RequireNoError(c.t, os.Rename(m.config.DataDirectory+suffix, m.config.DataDirectory+".unmounted"))
		c.remountDataDirectory(m)
	}
	c.runJob(mergeRequest)
	time.Sleep(40 * time.Second) // The leader frees what is due meanwhile.
	head, err := c.newS3Client(0).HeadObject(c.t.Context(), &s3.HeadObjectInput{Bucket: &userID, Key: &name})
	if err != nil || head.Expiration == nil || !strings.Contains(*head.Expiration, expected) {
		c.t.Fatalf("HEAD after the merge of the directories %q = %+v, %v, expected an expiration containing %q", suffix, head, err, expected)
	}
}

// The first incarnation has an object and a rule that becomes due. The second, whose disks return last, has relaxed that rule.
func TestVersionOfAMajorityOutlivesARuleThatALaterLostIncarnationHadReplaced(t *testing.T) {
	t.Parallel()
	const userID, name = "halina", "thesis"
	const lateCase = "rule of the backup, and a return after the grace period"
	for caseName, isRuleInBackup := range map[string]bool{"rule of the backup": true, "rule of the majority": false, lateCase: true} {
		t.Run(caseName, func(t *testing.T) {
			simulate(t, laggingLayout, func(c *cluster) {
				ctx, s3Client, nodes := c.t.Context(), c.newS3Client(0), c.listMachines(wire.RoleStorage)
				renameDirectories := func(oldSuffix, newSuffix string) {
					for _, m := range nodes {
						testutil.RequireNoError(c.t, os.Rename(m.config.DataDirectory+oldSuffix, m.config.DataDirectory+newSuffix))
					}
				}
				putObject := func() { testutil.RequireNoError(c.t, s3Client.Put(ctx, userID, name, []byte("text"))) }
				testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
				if isRuleInBackup {
					c.setExpirationDate(userID, firstMidnight)
				}
				backupID := c.createQuietBackup()
				if isRuleInBackup {
					putObject()
				} else {
					c.setExpirationDate(userID, firstMidnight)
				}
				c.loseAndRestorePartitions(backupID)
				renameDirectories(".unmounted", ".first")
				c.postponeExpirationUnrecorded(userID)
				c.loseAndRestorePartitions(backupID)
				renameDirectories(".unmounted", ".second")
				if !isRuleInBackup {
					putObject()
				}
				time.Sleep(time.Until(firstMidnight))
				c.expectExpirationAfterMerge(".first", userID, name, "09 Jan 2000")
				if caseName == lateCase {
					c.passGracePeriod(userID, name)
				}
				if isRuleInBackup { // Otherwise both incarnations have changed the settings, which a merge leaves to the operator.
					c.expectExpirationAfterMerge(".second", userID, name, fmt.Sprint(futureYear))
				}
			})
		})
	}
}

func TestRestoreAfterADeletionKeepsTheReturnedDeletionOfAnotherVersion(t *testing.T) {
	const userID, name = "halina", "thesis"
	simulate(t, layout{storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		ctx, s3Client := c.t.Context(), c.newS3Client(0)
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		testutil.RequireValue(s3Client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
			Bucket: new(userID), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
		}))
		emptyBackupID, versionIDs := c.createQuietBackup(), make([]string, 4)
		for index := range versionIDs {
			input := &s3.PutObjectInput{Bucket: new(userID), Key: new(name), Body: strings.NewReader("text")}
			versionIDs[index] = *testutil.RequireValue(s3Client.PutObject(ctx, input)).VersionId
		}
		deleteVersions := func(indexes ...int) {
			for _, index := range indexes {
				testutil.RequireValue(s3Client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(userID), Key: new(name), VersionId: &versionIDs[index]}))
			}
		}
		fullBackupID := c.createQuietBackup()
		deleteVersions(0, 2)
		c.loseAndRestorePartitions(emptyBackupID)
		deleteVersions(1, 2) // The restore undoes both, and so also the earlier deletion of version 2.
		c.runJob(client.BackupRequest{Operation: client.BackupRestore, BackupID: fullBackupID, Users: []string{userID}})
		c.remountDataDirectory(c.listMachines(wire.RoleStorage)[0])
		c.runJob(mergeRequest)
		var listedIDs []string
		for _, version := range testutil.RequireValue(s3Client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: new(userID)})).Versions {
			listedIDs = append(listedIDs, *version.VersionId)
		}
		if slices.Reverse(listedIDs); !slices.Equal(listedIDs, versionIDs[1:]) {
			c.t.Errorf("versions after the merge = %v, expected %v", listedIDs, versionIDs[1:])
		}
	})
}

// The client has relaxed the rule after the backup, so it expects no expiry of what it writes after the restore.
func TestWriteAfterARestoreOutlivesTheRuleOfTheBackup(t *testing.T) {
	const userID, name = "halina", "thesis"
	simulate(t, layout{storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		ctx, s3Client := c.t.Context(), c.newS3Client(0)
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		c.setExpirationYear(userID, pastYear)
		backupID := c.createQuietBackup()
		c.postponeExpirationUnrecorded(userID)
		c.loseAndRestorePartitions(backupID)
		testutil.RequireNoError(c.t, s3Client.Put(ctx, userID, name, []byte("text")))
		time.Sleep(40 * time.Second) // The leader frees what is due meanwhile.
		head, err := s3Client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(userID), Key: new(name)})
		if expected := "08 Jan 2000"; err != nil || head.Expiration == nil || !strings.Contains(*head.Expiration, expected) {
			c.t.Fatalf("HEAD of the new object = %+v, %v, expected an expiration on %s", head, err, expected)
		}
		c.passGracePeriod(userID, name)
	})
}
