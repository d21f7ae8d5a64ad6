package schedules

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestSuspendedUserIsRefusedUntilTheCancellation(t *testing.T) {
	f := startWithUsers(t, "halina", "marek")
	ctx, bucket, key, gateway := t.Context(), new("halina"), new(noteName), f.gateways[1]
	photo := bytes.Repeat([]byte("photo"), 8<<20)
	f.RunCLI("hold", "set", "halina")
	for _, body := range [][]byte{[]byte("overwritten"), photo} {
		harness.RequireNoError(t, gateway.Put(ctx, "halina", "photo", body))
	}
	_, err := f.Client.ScheduleErasures(ctx, client.ErasuresRequest{Users: []string{"marek"}, Suspend: true})
	if !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a suspension without a time: error = %v, expected ErrInvalid", err)
	}
	f.expectNote("halina", "")
	shared, err := s3.NewPresignClient(gateway.Client).PresignGetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("photo")})
	harness.RequireNoError(t, err)
	download, err := http.Get(shared.URL)
	harness.RequireNoError(t, err)
	defer download.Body.Close()

	f.expectCLI("erase halina --after 30d --suspend --yes", 0, "suspended")
	f.expectNote("halina", "UserSuspended")
	refused, err := http.Get(shared.URL)
	harness.RequireNoError(t, err)
	defer refused.Body.Close()
	if refused.StatusCode != http.StatusForbidden {
		t.Errorf("presigned URL: status = %d, expected 403", refused.StatusCode)
	}
	if _, err := io.Copy(io.Discard, download.Body); err == nil {
		t.Error("a download that began before the suspension was completed")
	}
	deletion := &types.Delete{Objects: []types.ObjectIdentifier{{Key: key}}}
	for name, err := range map[string]error{
		"PutObject":             gateway.Put(ctx, *bucket, *key, nil),
		"ListObjectsV2":         getError(gateway.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket})),
		"DeleteObjects":         getError(gateway.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: deletion})),
		"CopyObject":            getError(gateway.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new("marek"), Key: key, CopySource: new("halina/photo")})),
		"CreateMultipartUpload": getError(gateway.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})),
		"GetBucketVersioning":   getError(gateway.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: bucket})),
		"CreateBucket":          getError(gateway.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})),
		"DeleteBucket":          getError(gateway.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: bucket})),
	} {
		if harness.GetErrorCode(err) != "UserSuspended" {
			t.Errorf("%s: error = %v, expected UserSuspended", name, err)
		}
	}
	f.expectNote("marek", "")
	f.expectKeptVersions("halina", []byte("overwritten"), []byte("halina"), photo)
	f.RunCLI("backup", "verify", f.createBackup(), "--decrypt")

	// Neither a later request nor the cancellation of another key's request ends it.
	f.expectCLI("erase halina --after 20d --yes", 0, "suspended")
	otherKey := f.scheduleWithNewKey("halina")
	f.expectCLI("erasure cancel halina --access-key "+otherKey, 0, "suspended")
	f.expectNote("halina", "UserSuspended")
	for range 2 {
		f.expectCLI("erasure cancel halina", 0, "cancelled")
		f.expectNote("halina", "")
		f.expectCLI("erase halina --after 1s --suspend --yes", 0, "erasure held")
		f.expectNote("halina", "UserSuspended")
	}
	f.RunCLI("hold", "release", "halina", "--yes")
	f.WaitForReceipts("halina")
	f.expectNote("halina", "UserErased")
}

func TestSuspensionWaitsForAPausedGateway(t *testing.T) {
	f := startWithUsers(t, "halina")
	f.expectNote("halina", "")
	_, application := f.newKey("erase")
	paused := f.ListNodes(wire.RoleGateway)[1]
	paused.Pause()
	acknowledged := make(chan error, 1)
	go func() {
		acknowledged <- getError(application.ScheduleErasures(t.Context(), newScheduledRequest("halina", true)))
	}()
	select {
	case err := <-acknowledged:
		t.Fatalf("the request returned %v while a gateway with a lease had not confirmed it", err)
	case <-time.After(2 * time.Second):
	}
	paused.Resume()
	harness.RequireNoError(t, <-acknowledged)
	f.expectNote("halina", "UserSuspended")
}

func TestRestoreKeepsSuspensionsAndClosures(t *testing.T) {
	f := startWithUsers(t, "halina", "marek", "olga")
	f.expectNote("halina", "")
	f.expectNote("marek", "")
	backupID := f.createBackup()
	f.expectCLI("erase halina --after 30d --suspend --yes", 0, "suspended")
	f.removeBucket("marek")
	storageNodes := f.ListNodes(wire.RoleStorage)
	for _, node := range storageNodes {
		node.Kill()
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	f.StartNodes(storageNodes...)
	f.RunCLI("backup", "restore", backupID, "--all", "--yes")
	f.expectNote("olga", "")
	f.expectNote("marek", "NoSuchBucket")
	f.expectNote("halina", "UserSuspended")
	f.RunCLI("erasure", "cancel", "halina", "marek")
	f.expectNote("halina", "")
	f.expectNote("marek", "")
}
