package backup

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// expirePhoto expires the user's photo at once. Storage frees it seconds later.
func (d *dataset) expirePhoto(userID string) {
	rule := types.LifecycleRule{
		Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("photo")},
		Expiration: &types.LifecycleExpiration{Date: new(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))},
	}
	_, err := d.s3.PutBucketLifecycleConfiguration(d.t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &userID, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
	})
	harness.RequireNoError(d.t, err)
	delete(d.expected, objectPath{userID, "photo"})
}

func (d *dataset) requireHeldKeys(userID string, expected ...string) {
	d.t.Helper()
	var keys []string
	for version, err := range d.Client.ListHeldVersions(d.t.Context(), userID) {
		harness.RequireNoError(d.t, err)
		keys = append(keys, version.Key)
	}
	if !slices.Equal(keys, expected) {
		d.t.Fatalf("held keys = %q, expected %q", keys, expected)
	}
}

func TestHeldVersionThatExpiredJustBeforeTheBackupIsRestored(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 1)
	userID := d.userIDs[0]
	d.putPhotos(d.userIDs)
	d.RunCLI("hold", "set", userID)
	d.expirePhoto(userID)
	backup := d.createBackup()
	d.wipeStorageNodes(3)
	d.restoreLostPartitions(backup)
	d.checkObjects()
	d.requireHeldKeys(userID, "photo")
	d.RunCLI("hold", "export", userID, "--output", t.TempDir()+"/export")
}

func TestHoldExportLeavesOutNoncurrentVersions(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 1)
	userID := d.userIDs[0]
	d.enableVersioning(userID)
	d.RunCLI("hold", "set", userID)
	d.putObject(userID, "note-0", noteBytes)
	d.requireHeldKeys(userID)

	_, err := d.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &userID, Key: new("note-0"), VersionId: new("null")})
	harness.RequireNoError(t, err)
	if output := d.RunCLI("hold", "export", userID, "--kept-only", "--output", t.TempDir()+"/export"); !strings.Contains(output, "Saved 1 versions") {
		t.Fatalf("hold export printed %q, expected one version", output)
	}
}

func TestExpiredObjectIsNoDamage(t *testing.T) {
	t.Parallel()
	d, _ := startBlobDataset(t, 1)
	d.putPhotos(d.userIDs)
	d.wipeBlobDisks()
	d.expirePhoto(d.userIDs[0])
	d.RunCLI("damage", "list")
}

func TestLostNoncurrentVersionCostsABackupNoOtherVersion(t *testing.T) {
	t.Parallel()
	d, _ := startBlobDataset(t, 1)
	d.enableVersioning(d.userIDs[0])
	d.putPhotos(d.userIDs)
	d.wipeBlobDisks()
	d.putPhotos(d.userIDs)
	backup := d.createIncompleteBackup(1, 1)
	d.wipeStorageNodes(3)
	d.expectFailure("damaged for some users", "restore", backup.ID, "--all", "--lost-only", "--yes")
	d.checkObjects()
	d.expectLostListing(d.userIDs[0])
}

// The rebuilt controller cannot tell these disks from ones that are only down.
func TestBackupWithoutTheDisksOfAVolumeIsPartial(t *testing.T) {
	t.Parallel()
	d, _ := startBlobDataset(t, 1)
	d.putPhotos(d.userIDs)
	d.wipeBlobDisks()
	d.RunCLI("policy", "--repair-delay", "1s")
	d.recoverKeyService()
	job, err := d.Client.RunBackupJob(t.Context(), client.BackupRequest{Operation: client.BackupCreate}, nil)
	if err == nil || job.Result.Partial == nil || job.Result.Partial.UnavailableObjects != 1 {
		t.Fatalf("job = %+v, error = %v, expected a partial backup without 1 object", job, err)
	}
	d.RunCLI("backup", "verify", job.ID)
}

func TestHoldExportDoesNotRetryLostVersion(t *testing.T) {
	t.Parallel()
	d, _ := startBlobDataset(t, 1)
	userID := d.userIDs[0]
	d.putPhotos(d.userIDs)
	d.wipeBlobDisks()
	d.RunCLI("hold", "set", userID)
	d.deleteObject(objectPath{userID, "photo"})
	d.requireHeldKeys(userID, "photo")
	for version, err := range d.Client.ListHeldVersions(t.Context(), userID) {
		harness.RequireNoError(t, err)
		if err := d.Client.WriteHeldVersion(t.Context(), userID, version, io.Discard); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("error = %v, expected %v", err, client.ErrNotFound)
		}
	}
}

func TestEmptyReplicasAreNoSurvivorsAfterKeyServiceRecovery(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 4)
	backup := d.createBackup()
	d.wipeStorageNodes(3)
	d.recoverKeyService()
	d.StartNodes(d.ListNodes(wire.AllRoles)...)
	d.restoreAndCheck(backup)
}

// The restored partition owns the upload of the held copy, so that cannot be adopted.
func TestReturnedHeldCopyOfARestoredPhotoIsRecovered(t *testing.T) {
	t.Parallel()
	d, _ := startBlobDataset(t, 1)
	userID, nodes := d.userIDs[0], d.ListNodes(wire.RoleStorage)
	d.putPhotos(d.userIDs)
	d.RunCLI("hold", "set", userID)
	backup := d.createBackup()
	d.runJob("restore", backup.ID, "--all", "--overwrite", "--yes")
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	remount(nodes...)
	d.waitForReturnedNodes(len(nodes))
	d.restoreOverDisplacedStores(backup)
	d.RunCLI("partition", "returned", "recover", "--yes")
	d.checkObjects()
	d.RunCLI("damage", "list")
}

func TestReadOfAReopenedBucketIsNoWriteDuringARestore(t *testing.T) {
	t.Parallel()
	d := startAlbumDataset(t)
	userID := d.userIDs[31]
	d.deleteObject(objectPath{userID, "note-0"})
	_, err := d.s3.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &userID})
	harness.RequireNoError(t, err)
	wrong := d.createBackup()
	d.RunCLI("erasure", "cancel", userID)
	d.putObject(userID, "note-0", noteBytes)
	newest := d.createBackup()
	d.wipeStorageNodes(3)

	job := d.startSlowRestore(wrong)
	harness.WaitUntil(t, "the user is served", func() error {
		_, err := d.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &userID})
		return err
	})
	d.RunCLI("backup", "cancel", job.ID)
	d.restoreLostPartitions(newest)
	d.checkObjects()
}
