package gateway_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestInterruptedDeleteBucketReopens(t *testing.T) {
	t.Parallel()
	test := newBucketTest(t, harness.Start(t, harness.Options{KeyNodeCount: 3}))
	uploadID := test.createUpload()
	keyNodes := test.cluster.ListNodes(wire.RoleKey)
	harness.KillNodes(keyNodes)
	_, err := test.gateways[0].DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: test.bucket})
	test.requireErrorCode(err, "ServiceUnavailable")
	test.cluster.StartNodes(keyNodes...)
	harness.WaitUntil(t, "the bucket accepts a write", func() error { return test.gateways[1].Put(t.Context(), *test.bucket, "note", nil) })
	test.requireTexts("uploads", test.listUploadIDs(), *uploadID)

	test.deleteVersion("note", nil)
	test.requireSuccess(test.gateways[1].DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: test.bucket}))
}
