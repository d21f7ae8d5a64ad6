package backup

import (
	"bytes"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRestoreAdoptsTheChunksThatRenamedVersionsShare(t *testing.T) {
	t.Parallel()
	d, _ := startBlobDataset(t, 1)
	userID, photo := d.userIDs[0], bytes.Repeat([]byte("x"), photoBytes)
	d.enableVersioning(userID)
	harness.RequireNoError(t, d.s3.Put(t.Context(), userID, "upload", photo))
	for _, rename := range [][2]string{{"upload", "photo"}, {"photo", "trash"}, {"trash", "photo"}} {
		operations := []client.BatchOperation{{Type: client.BatchRename, Source: rename[0], Key: rename[1]}}
		_, err := d.Client.RunBatch(t.Context(), userID, client.BatchRequest{IdempotencyToken: rename[0], Operations: operations})
		harness.RequireNoError(t, err)
	}
	backup := d.createBackup()
	d.wipeStorageNodes(3)
	d.runJob("restore", backup.ID, "--all", "--lost-only", "--yes")
	if writtenBytes := d.sumMetric("shredstore_blob_written_bytes_total"); writtenBytes > 0 {
		t.Errorf("the restore wrote %.0f bytes to volumes, expected 0", writtenBytes)
	}
	d.restartGateway()
	if content, err := d.s3.Get(t.Context(), userID, "photo"); err != nil || !bytes.Equal(content, photo) {
		t.Fatalf("the photo has %d bytes and error %v, expected %d bytes", len(content), err, len(photo))
	}
}
