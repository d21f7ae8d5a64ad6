package backup

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestAbortOfARestoredUploadSparesThePhotoThatAReturnedReplicaCompleted(t *testing.T) {
	t.Parallel()
	d := newDataset(t, startWithBlobDisks(t, ""), 1)
	userID, nodes := d.userIDs[0], d.ListNodes(wire.RoleStorage)
	upload := d.beginUpload(userID, "completed")
	backup := d.createBackup()
	d.completeUpload(upload)
	remount := d.unmountDataDirectories(nodes...)
	d.restoreLostPartitions(backup)
	harness.WaitUntil(t, "the upload is aborted", func() error {
		if err := d.abortUpload(upload); harness.GetErrorCode(err) != "NoSuchUpload" {
			return errors.Join(err, errors.New("the upload existed"))
		}
		return nil
	})
	// The chunks of the part would be deleted no later than those of this photo.
	d.putObject(userID, "later", photoBytes)
	d.deleteObject(objectPath{userID, "later"})
	harness.WaitUntil(t, "chunks are deleted", func() error {
		if d.sumMetric("shredstore_storage_deleted_uploads_total") == 0 {
			return errors.New("no upload was deleted")
		}
		return nil
	})
	d.remountInTurn(remount, nodes[:2]...)
	d.RunCLI("partition", "returned", "recover", "--yes")
	d.restartGateway()
	d.checkObjects()
}
