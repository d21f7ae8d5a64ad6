package backup

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

var lostSpansObjectID = strings.Repeat("0", 32)

// waitUntilLost repeats request during an election, and fails if it gets anything but 503.
func (d *dataset) waitUntilLost(description string, request func() error) {
	d.t.Helper()
	harness.WaitUntil(d.t, description+" reports the damaged backup", func() error {
		err := request()
		if code := harness.GetErrorCode(err); code != "ServiceUnavailable" && code != "SlowDown" {
			d.t.Fatalf("%s = %v, expected 503", description, err)
		} else if strings.Contains(err.Error(), "damaged part of a backup") {
			return nil
		}
		return err
	})
}

func (d *dataset) expectLostObject(userID, name string) {
	d.t.Helper()
	d.waitUntilLost("GET "+userID+"/"+name, func() error {
		_, err := d.s3.GetObject(d.t.Context(), &s3.GetObjectInput{Bucket: &userID, Key: &name}, disableRetries)
		return err
	})
	d.expectLostListing(userID)
}

func (d *dataset) expectLostListing(userID string) {
	d.t.Helper()
	d.waitUntilLost("the listing of "+userID, func() error {
		_, err := d.s3.ListObjectVersions(d.t.Context(), &s3.ListObjectVersionsInput{Bucket: &userID}, disableRetries)
		return err
	})
}

func disableRetries(options *s3.Options) { options.RetryMaxAttempts = 1 }

// fillFromDamagedBackup loses all partitions, and returns the ranges that their restore from backupID reports.
func (d *dataset) fillFromDamagedBackup(backupID string) string {
	d.t.Helper()
	d.wipeStorageNodes(3)
	failed := d.TryCLI("backup", "restore", backupID, "--all", "--lost-only", "--yes")
	ranges := regexp.MustCompile(`--range ([0-9a-f,-]+)`).FindStringSubmatch(failed.Stderr)
	if failed.ExitCode != 1 || ranges == nil {
		d.t.Fatalf("restore = %+v, expected exit code 1 and ranges", failed)
	}
	d.waitForPartitionStates(client.PartitionHealthy)
	return ranges[1]
}

func (d *dataset) removeRecordFiles(backupID string) {
	for _, path := range d.listFiles("records/*/*/*" + backupID + "*.records") {
		harness.RequireNoError(d.t, os.Remove(path))
	}
}

func TestLostSettingsRefuseWritesUntilAnEarlierBackupRestoresThem(t *testing.T) {
	t.Parallel()
	const noteCount = 30
	d := startDataset(t, "", 1)
	userID := d.userIDs[0]
	d.enableVersioning(userID)
	for index := 1; index < noteCount; index++ {
		d.putObject(userID, fmt.Sprint("note-", index), 20*noteBytes)
	}
	earlier, damaged := d.createBackup(), d.createBackup("--full")
	harness.RequireNoError(t, harness.FlipBit(d.listFiles("records/*/*/*" + damaged.ID + "*.records")[0], 100))
	ranges := d.fillFromDamagedBackup(damaged.ID)

	var intactNames []string
	for path := range d.expected {
		if _, err := d.s3.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &userID, Key: &path.name}, disableRetries); err == nil {
			intactNames = append(intactNames, path.name)
		} else if harness.GetErrorCode(err) == "NotFound" {
			t.Fatalf("HEAD %s = %v, expected 200 or 503", path.name, err)
		}
	}
	if len(intactNames) == 0 || len(intactNames) == noteCount {
		t.Fatalf("%d of %d notes are readable, expected those outside the first block", len(intactNames), noteCount)
	}
	d.waitUntilLost("an overwrite", func() error {
		_, err := d.s3.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &userID, Key: &intactNames[0]}, disableRetries)
		return err
	})
	d.expectFailure("--range", "restore", damaged.ID, "--all", "--lost-only", "--yes")
	d.expectFailure("--range", "restore", damaged.ID, "--all", "--yes")
	d.expectLostListing(userID)

	d.runJob("restore", earlier.ID, "--range", ranges, "--yes")
	d.checkObjects()
	d.listVersions(userID)
	if status := testutil.RequireValue(d.s3.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: &userID})).Status; status != types.BucketVersioningStatusEnabled {
		t.Fatalf("versioning = %q, expected Enabled", status)
	}
	d.RunCLI("damage", "list")
}

func TestLostSpansSurviveBackupsSplitsAndRecoveriesUntilTheyAreDeleted(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 32)
	damaged := d.createBackup()
	d.removeRecordFiles(damaged.ID)
	d.fillFromDamagedBackup(damaged.ID)
	lostIDs := slices.Clone(d.userIDs)
	// The damaged spans covered most storage IDs, and so some of these.
	for index := range 16 {
		userID := fmt.Sprint("new-user-", index)
		d.CreateUsers(userID)
		d.putObject(userID, "note-0", noteBytes)
		d.listVersions(userID)
	}
	d.fillFromDamagedBackup(d.createIncompleteBackup(uint64(len(lostIDs)), uint64(len(lostIDs))).ID)
	d.splitPartitionsOnceMigrated()
	d.waitForPartitionStates(client.PartitionHealthy)
	harness.WaitUntil(t, "every node serves", d.CheckRepaired)
	d.wipeStorageNodes(2)
	d.RunCLI("partition", "recover", "--yes")
	for _, userID := range lostIDs {
		d.expectLostObject(userID, "note-0")
		delete(d.expected, objectPath{userID, "note-0"})
	}
	if result := d.TryCLI("damage", "list"); result.ExitCode != 1 || strings.Count(result.Stdout, lostSpansObjectID) != len(lostIDs) {
		t.Fatalf("damage list = %+v, expected exit code 1 and %d users", result, len(lostIDs))
	}
	d.createIncompleteBackup(uint64(len(lostIDs)), 0)
	d.eraseUsers(lostIDs[4:]...)
	for _, userID := range lostIDs[:4] {
		d.RunCLI("damage", "delete", userID, lostSpansObjectID, "--yes")
	}
	d.RunCLI("damage", "list")
	d.restoreAndCheck(d.createBackup())
}

func TestEarlierBackupAddsTheOlderVersionsThatDamageLeftOut(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 1)
	userID := d.userIDs[0]
	d.enableVersioning(userID)
	d.putObject(userID, "note-0", photoBytes)
	pruned := []*versionedObject{d.createVersionedObject(userID, "earlier-current", 2), d.createVersionedObject(userID, "earlier-noncurrent", 2)}
	earlier := d.createBackup()
	d.putObject(userID, "note-0", 1)
	for _, object := range pruned {
		object.putVersion()
	}
	damaged := d.createBackup()
	d.putObject(userID, "note-0", 2)
	// Each object loses one of the two versions of the earlier backup, which must add only the other.
	for index, object := range pruned {
		object.putVersion()
		object.deleteVersion(2 + index)
	}
	newest, expectedVersions := d.createBackup(), d.listVersions(userID)
	d.removeRecordFiles(damaged.ID)
	ranges := d.fillFromDamagedBackup(newest.ID)
	d.expectLostListing(userID)
	d.runJob("restore", earlier.ID, "--range", ranges, "--yes")
	d.checkObjects()
	if versions := d.listVersions(userID); versions != expectedVersions {
		t.Fatalf("versions = %s, expected %s", versions, expectedVersions)
	}
	d.RunCLI("backup", "verify", d.createBackup().ID, "--decrypt")
}

func TestEarlierBackupAddsNoVersionThatADamagedLayerDeleted(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 1)
	userID := d.userIDs[0]
	d.putObject(userID, "unversioned", noteBytes)
	d.enableVersioning(userID)
	written, hidden := d.createVersionedObject(userID, "written", 2), d.createVersionedObject(userID, "hidden", 2)
	earlier := d.createBackup()
	d.deleteVersion(userID, "unversioned", "null")
	delete(d.expected, objectPath{userID, "unversioned"})
	written.deleteVersion(0)
	hidden.deleteVersion(0)
	d.expected[hidden.objectPath] = hidden.bodies[hidden.versionIDs[0]]
	written.putVersion()
	damaged := d.createBackup()
	written.putVersion()
	newest := d.createBackup()
	d.removeRecordFiles(damaged.ID)
	ranges := d.fillFromDamagedBackup(newest.ID)

	result := d.TryCLI("backup", "restore", earlier.ID, "--range", ranges, "--yes")
	if expected := "1 older versions"; result.ExitCode != 0 || !strings.Contains(result.Stderr, expected) || !strings.Contains(result.Stderr, userID+" "+written.versionIDs[2]) {
		t.Errorf("restore = %+v, expected a warning of %s with ID %s", result, expected, written.versionIDs[2])
	}
	written.checkVersions(false)
	hidden.checkVersions(false)
	d.checkObjects()
}

func TestBackupThatPredatesAUserKeepsItsLostSpan(t *testing.T) {
	t.Parallel()
	const userID = "later-user"
	d := startDataset(t, "", 1)
	earlier := d.createBackup()
	d.CreateUsers(userID)
	d.putObject(userID, "note-0", noteBytes)
	damaged := d.createBackup("--full")
	d.removeRecordFiles(damaged.ID)
	d.expectFailure("--range", "restore", earlier.ID, "--range", d.fillFromDamagedBackup(damaged.ID), "--yes")
	d.expectLostObject(userID, "note-0")
	d.listVersions(d.userIDs[0])
}

// deleteLostSpans lets those of userIDs write again whose settings may have been in a damaged block.
func (d *dataset) deleteLostSpans(userIDs ...string) {
	d.t.Helper()
	for _, userID := range userIDs {
		if result := d.TryCLI("damage", "delete", userID, lostSpansObjectID, "--yes"); result.ExitCode != 0 && !strings.Contains(result.Stderr, "no damaged record") {
			d.t.Fatalf("damage delete for %s = %+v", userID, result)
		}
	}
}

func TestUserCreatedImmediatelyAfterADamagedBackupIsServed(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 32)
	damaged := d.createBackup()
	laterIDs := make([]string, 16)
	for index := range laterIDs {
		laterIDs[index] = fmt.Sprint("later-user-", index)
	}
	d.CreateUsers(laterIDs...)
	d.removeRecordFiles(damaged.ID)
	d.fillFromDamagedBackup(damaged.ID)
	for _, userID := range d.userIDs {
		d.expectLostListing(userID)
	}
	for _, userID := range laterIDs {
		harness.WaitUntil(t, userID+" is served", func() error {
			_, err := d.s3.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &userID}, disableRetries)
			if err != nil && strings.Contains(err.Error(), "damaged part of a backup") {
				t.Fatalf("the listing of %s = %v, expected no lost span", userID, err)
			}
			return err
		})
	}
}
