package gateway_test

import (
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"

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

// delayingClient runs beforeSend between the signing and the sending of a request.
type delayingClient struct {
	next       s3.HTTPClient
	beforeSend func()
}

func (c delayingClient) Do(request *http.Request) (*http.Response, error) {
	c.beforeSend()
	return c.next.Do(request)
}

func TestLateDeleteBucketUndoesNoCancellation(t *testing.T) {
	t.Parallel()
	test := newBucketTest(t, harness.Start(t, harness.Options{KeyNodeCount: 3}))
	input := &s3.DeleteBucketInput{Bucket: test.bucket}
	var uploadID *string
	_, err := test.gateways[0].DeleteBucket(t.Context(), input, disableRetries, func(options *s3.Options) {
		options.HTTPClient = delayingClient{next: options.HTTPClient, beforeSend: func() {
			time.Sleep(2 * time.Second) // Signatures have whole seconds, and the SDK adjusts its clock by up to one.
			test.requireSuccess(test.gateways[1].DeleteBucket(t.Context(), input))
			test.cluster.RunCLI("erasure", "cancel", *test.bucket)
			uploadID = test.createUpload()
		}}
	})
	test.requireErrorCode(err, "ServiceUnavailable")
	test.requireTexts("uploads", test.listUploadIDs(), *uploadID)
	test.requireSuccess(test.gateways[1].PutObject(t.Context(), &s3.PutObjectInput{Bucket: test.bucket, Key: new("note")}, disableRetries))

	test.deleteVersion("note", nil)
	test.requireSuccess(test.gateways[1].DeleteBucket(t.Context(), input))
}

func TestPresignedDeleteBucketUndoesNoLaterCancellation(t *testing.T) {
	t.Parallel()
	test := newBucketTest(t, harness.Start(t, harness.Options{KeyNodeCount: 3}))
	test.cluster.RunCLI("erase", *test.bucket, "--after", "1d", "--yes")
	presigned, err := s3.NewPresignClient(test.gateways[0].Client).PresignDeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: test.bucket})
	harness.RequireNoError(t, err)
	time.Sleep(3 * time.Second) // Signatures have whole seconds, and a DeleteBucket may be signed one second early.
	test.cluster.RunCLI("erasure", "cancel", *test.bucket)
	request, err := http.NewRequestWithContext(t.Context(), presigned.Method, presigned.URL, nil)
	harness.RequireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("status = %d, expected 503", response.StatusCode)
	}
	harness.RequireNoError(t, test.gateways[1].Put(t.Context(), *test.bucket, "note", nil))
}

func TestResumedGatewayRefusesADeleteBucketThatWaited(t *testing.T) {
	t.Parallel()
	test := newBucketTest(t, harness.Start(t, harness.Options{KeyNodeCount: 3}))
	gateway := test.cluster.ListNodes(wire.RoleGateway)[0]
	gateway.Freeze()
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { time.AfterFunc(3*time.Second, gateway.Resume) }}
	_, err := test.gateways[0].DeleteBucket(httptrace.WithClientTrace(t.Context(), trace), &s3.DeleteBucketInput{Bucket: test.bucket}, disableRetries)
	test.requireErrorCode(err, "ServiceUnavailable")
	harness.RequireNoError(t, test.gateways[1].Put(t.Context(), *test.bucket, "note", nil))
}
