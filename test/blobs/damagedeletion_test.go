package blobs

import (
	"fmt"
	"os"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestDeletionOfADamagedVersionPromotesTheNewestIntactOne(t *testing.T) {
	t.Parallel()
	a := startAlbum(t, harness.Options{}, func(*harness.Cluster) {})
	ctx, gateway, userID, key := t.Context(), a.NewS3Client(0), "versioned", "photo"
	a.CreateUsers(userID)
	testutil.RequireValue(gateway.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: &userID, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))
	// Only the two large versions are stored on the blob disks.
	for _, body := range [][]byte{[]byte("oldest"), []byte("intact"), make([]byte, 300_000), make([]byte, 300_000)} {
		harness.RequireNoError(t, gateway.Put(ctx, userID, key, body))
	}
	storageNodes := a.ListNodes(wire.RoleStorage)
	harness.KillNodes(storageNodes)
	for _, directory := range a.listDirectories(storageNodes...) {
		harness.RequireNoError(t, os.RemoveAll(directory))
	}
	a.StartNodes(storageNodes...)
	var report client.DamageReport
	harness.WaitUntil(t, "both large versions are damaged", func() (err error) {
		if report, err = a.Client.CheckForDamage(ctx, client.DamageCheckRequest{Users: []string{userID}}); err == nil && len(report.Damaged) != 2 {
			err = fmt.Errorf("report = %+v", report)
		}
		return err
	})
	deletion := testutil.RequireValue(a.Client.DeleteDamagedRecords(ctx, userID, report.Damaged[0].ObjectID))
	if body, err := gateway.Get(ctx, userID, key); err != nil || string(body) != "intact" || deletion.RecordCount != 2 {
		t.Errorf("after the deletion of %d records, the object is %q with error %v; expected 2, and the newest intact version", deletion.RecordCount, body, err)
	}
	if versions := testutil.RequireValue(gateway.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &userID})).Versions; len(versions) != 2 || !*versions[0].IsLatest {
		t.Errorf("versions = %+v, expected two, of which the first is the latest", versions)
	}
}
