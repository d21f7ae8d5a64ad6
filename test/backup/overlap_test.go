package backup

import (
	"bytes"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// openUpload is a multipart upload with one part.
type openUpload struct {
	path     objectPath
	id, etag *string
	body     []byte
}

func (d *dataset) beginUpload(userID, name string) openUpload {
	d.t.Helper()
	created, err := d.s3.CreateMultipartUpload(d.t.Context(), &s3.CreateMultipartUploadInput{Bucket: &userID, Key: &name})
	harness.RequireNoError(d.t, err)
	upload := openUpload{path: objectPath{userID, name}, id: created.UploadId, body: make([]byte, photoBytes)}
	_, _ = d.random.Read(upload.body)
	part, err := d.s3.UploadPart(d.t.Context(), &s3.UploadPartInput{Bucket: &userID, Key: &name, UploadId: upload.id, PartNumber: new(int32(1)), Body: bytes.NewReader(upload.body)})
	harness.RequireNoError(d.t, err)
	upload.etag = part.ETag
	return upload
}

func (d *dataset) completeUpload(upload openUpload) {
	d.t.Helper()
	_, err := d.s3.CompleteMultipartUpload(d.t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: &upload.path.userID, Key: &upload.path.name, UploadId: upload.id,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: upload.etag, PartNumber: new(int32(1))}}},
	})
	harness.RequireNoError(d.t, err)
	d.expected[upload.path], d.everWritten[upload.path] = upload.body, true
}

func (d *dataset) abortUpload(upload openUpload) error {
	_, err := d.s3.AbortMultipartUpload(d.t.Context(), &s3.AbortMultipartUploadInput{Bucket: &upload.path.userID, Key: &upload.path.name, UploadId: upload.id})
	return err
}

// listVersionIDs returns the newest first.
func (d *dataset) listVersionIDs(userID, name string) (ids []string) {
	listing, err := d.s3.ListObjectVersions(d.t.Context(), &s3.ListObjectVersionsInput{Bucket: &userID, Prefix: &name})
	harness.RequireNoError(d.t, err)
	for _, version := range listing.Versions {
		ids = append(ids, *version.VersionId)
	}
	return ids
}

func (d *dataset) deleteVersion(userID, name, versionID string) {
	_, err := d.s3.DeleteObject(d.t.Context(), &s3.DeleteObjectInput{Bucket: &userID, Key: &name, VersionId: &versionID})
	harness.RequireNoError(d.t, err)
}

// startStalledRestore returns once a restore of all users reads records from the repository. The reads wait until finish, which requires exit code 0.
func (d *interruptibleDataset) startStalledRestore(backup savedBackup, arguments ...string) (finish func()) {
	t := d.t
	stalled, resumed, results := make(chan struct{}), make(chan struct{}), make(chan harness.Result, 1)
	reportStall := sync.OnceFunc(func() { close(stalled) })
	d.proxy.injectFaults(func(request *http.Request) s3Fault {
		if strings.HasSuffix(request.URL.Path, ".records") {
			reportStall()
			select {
			case <-resumed:
			case <-t.Context().Done():
			}
		}
		return faultNone
	})
	go func() {
		results <- d.TryCLI(append([]string{"backup", "restore", backup.ID, "--all", "--yes"}, arguments...)...)
	}()
	select {
	case <-stalled:
	case result := <-results:
		t.Fatalf("the restore read no records: %+v", result)
	}
	return func() {
		close(resumed)
		if result := <-results; result.ExitCode != 0 {
			t.Fatalf("restore %s = %+v, expected exit code 0", arguments, result)
		}
	}
}

func TestRestoreUndoesNoRequestThatFollowsItsStart(t *testing.T) {
	t.Parallel()
	d := startInterruptibleDataset(t, 2)
	userID, versionedID := d.userIDs[0], d.userIDs[1]
	d.enableVersioning(versionedID)
	for _, mode := range []string{"--overwrite=false", "--overwrite"} {
		for _, name := range []string{"lost", "deleted", "deleted-twice", "overwritten"} {
			d.putObject(userID, name, noteBytes)
		}
		d.putObject(versionedID, "diary", noteBytes)
		backup, versionID := d.createBackup(), d.listVersionIDs(versionedID, "diary")[0]
		d.deleteObject(objectPath{userID, "lost"})
		d.deleteObject(objectPath{userID, "deleted-twice"})
		d.deleteVersion(versionedID, "diary", versionID)

		finishRestore := d.startStalledRestore(backup, mode)
		d.putObject(userID, "overwritten", noteBytes)
		d.deleteObject(objectPath{userID, "deleted"})
		d.deleteObject(objectPath{userID, "deleted-twice"})
		d.deleteVersion(versionedID, "diary", versionID)
		harness.KillNodes(d.ListNodes(wire.RoleStorage))
		d.StartNodes(d.ListNodes(wire.RoleStorage)...)
		finishRestore()
		d.expected[objectPath{userID, "lost"}] = backup.contents[objectPath{userID, "lost"}]
		delete(d.expected, objectPath{versionedID, "diary"})
		d.checkObjects()
	}
}

func TestRestoreDoesNotTakeUploadsForObjects(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 1)
	userID := d.userIDs[0]
	abandoned, completed := d.beginUpload(userID, "note-0"), d.beginUpload(userID, "video")
	backup := d.createBackup()
	d.completeUpload(completed)
	d.deleteObject(abandoned.path)
	for _, mode := range []string{"--dry-run", "--yes"} {
		if job := d.runJob("restore", backup.ID, "--user", userID, mode); job.Result.RestoredObjects != 1 {
			t.Errorf("restore %s = %+v, expected 1 restored object", mode, job.Result)
		}
	}
	d.expectRestored(backup.contents)
	d.checkObjects()

	later := d.beginUpload(userID, "note-0")
	d.restoreAndCheck(backup)
	if err := d.abortUpload(completed); harness.GetErrorCode(err) != "NoSuchUpload" {
		t.Errorf("abort of the completed upload: error = %v, expected NoSuchUpload", err)
	}
	d.completeUpload(later)
	d.checkObjects()
}
