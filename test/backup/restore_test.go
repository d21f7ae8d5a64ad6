package backup

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRestoreOfOneUser(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 24)
	userID, erasedID := d.userIDs[0], d.userIDs[1]
	d.putPhotos([]string{userID})
	backup := d.createBackup()
	d.deleteAllObjects()
	d.putObject(userID, "note-0", noteBytes)
	d.eraseUsers(erasedID)

	d.expectFailure("erased", "restore", backup.ID, "--user", erasedID, "--yes")
	d.expectFailure("not found", "restore", backup.ID, "--user", "unknown", "--yes")
	d.expectFailure("not confirmed", "restore", backup.ID, "--user", userID)
	d.expectFailure("does not have the form", "restore", "../other", "--all", "--yes")
	if result := d.runJob("restore", backup.ID, "--user", userID, "--dry-run").Result; result.RestoredObjects != 1 || result.ExistingObjects != 1 {
		t.Fatalf("dry run result = %+v", result)
	}
	d.checkObjects()
	for _, step := range []struct{ option, restoredName string }{{"--overwrite=false", "photo"}, {"--overwrite", "note-0"}} {
		d.runJob("restore", backup.ID, "--user", userID, "--yes", step.option)
		path := objectPath{userID, step.restoredName}
		d.expectRestored(contents{path: backup.contents[path]})
		d.checkObjects()
	}
}

func TestRestoreThatRacesErasureBringsNothingBack(t *testing.T) {
	t.Parallel()
	for _, wipedCount := range []int{0, 3} {
		t.Run(fmt.Sprint(wipedCount, " disks wiped"), func(t *testing.T) {
			t.Parallel()
			d := startDataset(t, "", 16)
			d.putPhotos(d.userIDs)
			backup := d.createBackup()
			d.deleteAllObjects()
			d.eraseUsers(d.userIDs[:2]...)
			d.wipeStorageNodes(wipedCount)
			d.RunCLI("policy", "--backup-bytes-per-second", fmt.Sprint(2<<20))
			eraseUsers := sync.OnceFunc(func() { d.eraseUsers(d.userIDs[2:10]...) })
			request := client.BackupRequest{Operation: client.BackupRestore, BackupID: backup.ID, All: true}
			_, err := d.Client.RunBackupJob(t.Context(), request, func(job client.BackupJob) {
				if job.Progress.Phase == "import" {
					eraseUsers()
				}
			})
			if harness.RequireNoError(t, err); len(d.isErased) != 10 {
				t.Fatal("the erasures did not overlap with the restore")
			}
			d.expectRestored(backup.contents)
			d.checkObjects()
			// Storage nodes, and not only gateways, must refuse the erased users.
			d.RunCLI("policy", "--backup-bytes-per-second", fmt.Sprint(1<<30))
			if result := d.runJob("restore", backup.ID, "--all", "--dry-run").Result; result.ErasedObjects != 20 || result.ExistingObjects != 12 {
				t.Fatalf("dry run result = %+v", result)
			}
		})
	}
}

func TestRestoreOntoNewStorageTierOfAnotherSize(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 24)
	d.putPhotos(d.userIDs[:4])
	backup := d.createBackup()
	d.eraseUsers(d.userIDs[0])
	oldNodes := d.ListNodes(wire.RoleStorage)
	for _, node := range oldNodes {
		node.Kill()
	}
	for _, node := range oldNodes {
		d.RunCLI("node", "remove", node.Name, "--force")
	}
	for range 5 {
		d.StartNodes(d.AddNode(wire.RoleStorage))
	}
	d.runJob("restore", backup.ID, "--all", "--dry-run")
	if result := d.restoreAndCheck(backup); result.RecreatedPartitions != partitionCount || result.ErasedObjects != 2 {
		t.Fatalf("restore result = %+v", result)
	}
	d.putObject(d.userIDs[1], "note-1", noteBytes)
	next := d.createBackup()
	d.deleteAllObjects()
	d.restoreAndCheck(next)
}

func TestRestoreOfLostPartitionsKeepsDeletionsElsewhere(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 24)
	backup := d.createBackup()
	d.deleteAllObjects()
	d.runJob("restore", backup.ID, "--all", "--lost-only", "--yes")
	d.checkObjects()
	d.wipeStorageNodes(3)
	d.restoreAndCheck(backup, "--lost-only")
}

func TestSurvivingReplicaIsDiscardedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 24)
	backup := d.createBackup()
	d.wipeStorageNodes(2)
	d.expectFailure("--discard-minority", "restore", backup.ID, "--all", "--yes")
	d.restoreAndCheck(backup, "--discard-minority")
}

func TestRestoreAfterEveryDataDirectoryIsLost(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 24)
	backup := d.createBackup()
	d.eraseUsers(d.userIDs[0])
	d.recoverFromLossOfDataDirectories()
	d.restoreAndCheck(backup)
	d.eraseUsers(d.userIDs[1])
	d.checkObjects()
}

func TestPausedImportCannotOverwriteLaterWrites(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 16)
	d.putPhotos(d.userIDs)
	backup, paused := d.createBackup(), d.GetNode("storage-1")
	d.RunCLI("policy", "--backup-bytes-per-second", fmt.Sprint(2<<20))
	request := client.BackupRequest{Operation: client.BackupRestore, BackupID: backup.ID, All: true, Overwrite: true}
	_, err := d.Client.RunBackupJob(t.Context(), request, func(job client.BackupJob) {
		if job.Progress.Phase == "import" {
			paused.Pause()
		}
	})
	harness.RequireNoError(t, err)
	for path := range backup.contents {
		d.putObject(path.userID, path.name, noteBytes)
	}
	paused.Resume()
	// This job makes the resumed node read for longer than its import would need.
	d.runJob("verify", backup.ID)
	d.checkObjects()
}

func TestRestoreIncludesVersionsAndUnfinishedUploads(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 1)
	ctx, bucket := t.Context(), &d.userIDs[0]
	_, err := d.s3.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	harness.RequireNoError(t, err)
	d.putPhotos(d.userIDs)
	firstPhoto := d.createBackup().contents[objectPath{*bucket, "photo"}]
	d.putPhotos(d.userIDs)
	upload, err := d.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("video")})
	harness.RequireNoError(t, err)
	part, err := d.s3.UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(firstPhoto)})
	harness.RequireNoError(t, err)
	backup := d.createBackup()
	d.wipeStorageNodes(3)
	d.restoreAndCheck(backup)
	d.RunCLI("backup", "verify", "--decrypt")

	_, err = d.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}}},
	})
	harness.RequireNoError(t, err)
	if body, err := d.s3.Get(ctx, *bucket, "video"); !bytes.Equal(body, firstPhoto) {
		t.Fatalf("the completed upload has %d other bytes: %v", len(body), err)
	}
	d.putPhotos(d.userIDs)
	listing, err := d.s3.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: bucket, Prefix: new("photo")})
	if harness.RequireNoError(t, err); len(listing.Versions) != 3 {
		t.Fatalf("the photo has %d versions, expected 3", len(listing.Versions))
	}
	oldest, err := d.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("photo"), VersionId: listing.Versions[2].VersionId})
	harness.RequireNoError(t, err)
	defer oldest.Body.Close()
	if body, err := io.ReadAll(oldest.Body); !bytes.Equal(body, firstPhoto) {
		t.Fatalf("the oldest version has %d other bytes: %v", len(body), err)
	}
}
