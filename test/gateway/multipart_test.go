package gateway_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

var uploadKey = new("video")

func (t *bucketTest) createUpload() *string {
	t.Helper()
	output, err := t.gateways[0].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: t.bucket, Key: uploadKey, Metadata: map[string]string{"camera": "front"},
	})
	harness.RequireNoError(t, err)
	return output.UploadId
}

func (t *bucketTest) uploadPart(uploadID *string, number int32, body []byte) (types.CompletedPart, error) {
	output, err := t.gateways[number%2].UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: t.bucket, Key: uploadKey, UploadId: uploadID, PartNumber: &number, Body: bytes.NewReader(body),
	})
	if err != nil {
		return types.CompletedPart{}, err
	}
	return types.CompletedPart{PartNumber: &number, ETag: output.ETag}, nil
}

// listUploadIDs lists one upload per page.
func (t *bucketTest) listUploadIDs() (uploadIDs []string) {
	t.Helper()
	pages := s3.NewListMultipartUploadsPaginator(t.gateways[1], &s3.ListMultipartUploadsInput{Bucket: t.bucket, MaxUploads: new(int32(1))})
	for pages.HasMorePages() {
		page, err := pages.NextPage(t.Context())
		harness.RequireNoError(t, err)
		for _, upload := range page.Uploads {
			uploadIDs = append(uploadIDs, *upload.UploadId)
		}
	}
	return uploadIDs
}

func testMultipart(t *bucketTest) {
	uploadID := t.createUpload()
	t.requireSuccess(t.uploadPart(uploadID, 1, []byte("replaced")))
	t.requireSuccess(t.uploadPart(uploadID, 2, []byte("unused")))
	bodies := [][]byte{generateBody(5<<20 + 1), generateBody(5 << 20), {}}
	var parts []types.CompletedPart
	for index, number := range []int32{1, 256, 10_000} {
		part, err := t.uploadPart(uploadID, number, bodies[index])
		harness.RequireNoError(t, err)
		parts = append(parts, part)
	}
	_, err := t.gateways[1].Get(t.Context(), *t.bucket, *uploadKey)
	t.requireErrorCode(err, "NoSuchKey")

	for _, gateway := range t.gateways { // The second request is a retry.
		t.requireSuccess(gateway.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: t.bucket, Key: uploadKey, UploadId: uploadID, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		}))
	}
	t.requireRanges(*uploadKey, slices.Concat(bodies...), len(bodies[0]))
	t.requireBody(0, s3.GetObjectInput{Key: uploadKey, PartNumber: new(int32(2))}, bodies[1])
	head, err := t.gateways[0].HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: t.bucket, Key: uploadKey})
	if err != nil || head.Metadata["camera"] != "front" {
		t.Fatalf("HeadObject = %+v, %v; expected the upload's metadata", head, err)
	}
	// DeleteBucket succeeds only if no upload or part record remains.
	t.requireSuccess(t.gateways[0].DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: t.bucket, Key: uploadKey}))
	t.requireSuccess(t.gateways[0].DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: t.bucket}))
}

func testAbortedUpload(t *bucketTest) {
	first, aborted, last := t.createUpload(), t.createUpload(), t.createUpload()
	t.requireSuccess(t.uploadPart(aborted, 1, []byte("part")))
	t.requireSuccess(t.gateways[0].AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: t.bucket, Key: uploadKey, UploadId: aborted}))
	_, err := t.uploadPart(aborted, 1, []byte("part"))
	t.requireErrorCode(err, "NoSuchUpload")
	if actual, expected := t.listUploadIDs(), []string{*first, *last}; !slices.Equal(actual, expected) {
		t.Fatalf("uploads = %v, expected %v", actual, expected)
	}
}

func TestAbandonedUploadExpires(t *testing.T) {
	test := newBucketTest(t, harness.Start(t, harness.Options{
		KeyNodeCount: 3, ExtraArguments: map[wire.Role][]string{wire.RoleGateway: {"--upload-expiry=2s"}},
	}))
	uploadID := test.createUpload()
	harness.WaitUntil(t, "the upload has expired", func() error {
		if _, err := test.uploadPart(uploadID, 1, []byte("part")); harness.GetErrorCode(err) != "NoSuchUpload" {
			return errors.Join(err, errors.New("the upload is open"))
		}
		return nil
	})
	if uploadIDs := test.listUploadIDs(); len(uploadIDs) != 0 {
		t.Fatalf("uploads = %v, expected none", uploadIDs)
	}
	test.requireSuccess(test.gateways[0].DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: test.bucket}))
}
