package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// restartWithoutTransferMemory leaves the gateway 50 KiB for transfers, which admits none.
func restartWithoutTransferMemory(t *testing.T, cluster *harness.Cluster) {
	t.Setenv("GOMEMLIMIT", "200KiB")
	gateway := cluster.ListNodes(wire.RoleGateway)[0]
	gateway.Stop()
	cluster.StartNodes(gateway)
}

func TestVersioningNeedsNoTransferMemory(t *testing.T) {
	const objectCount = 300 // This exceeds the first page of the scan.
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	cluster.CreateUsers("user")
	client := cluster.NewS3Client(0, disableRetries)
	var writes errgroup.Group
	writes.SetLimit(16)
	writer := cluster.NewS3Client(0)
	for index := range objectCount {
		writes.Go(func() error { return writer.Put(t.Context(), "user", fmt.Sprint("note-", index), nil) })
	}
	harness.RequireNoError(t, writes.Wait())
	restartWithoutTransferMemory(t, cluster)
	_, err := client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: new("user"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	harness.RequireNoError(t, err)
}

func TestSmallRangeAndPartNeedNoTransferMemory(t *testing.T) {
	const smallBytes = 60_000
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	cluster.CreateUsers("user")
	client, photo, bucket, key := cluster.NewS3Client(0, disableRetries), generateBody(1<<20), new("user"), new("photo")
	harness.RequireNoError(t, client.Put(t.Context(), *bucket, *key, photo))
	restartWithoutTransferMemory(t, cluster)

	if _, err := client.Get(t.Context(), *bucket, *key); harness.GetErrorCode(err) != "SlowDown" {
		t.Fatalf("error of a whole download = %v, expected SlowDown", err)
	}
	output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: key, Range: new("bytes=60000-119999")})
	harness.RequireNoError(t, err)
	defer output.Body.Close()
	if actual, err := io.ReadAll(output.Body); err != nil || !bytes.Equal(actual, photo[smallBytes:2*smallBytes]) {
		t.Fatalf("read %d bytes with error %v, expected the range's %d", len(actual), err, smallBytes)
	}
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	harness.RequireNoError(t, err)
	_, err = client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(photo[:smallBytes]),
	})
	harness.RequireNoError(t, err)
}
