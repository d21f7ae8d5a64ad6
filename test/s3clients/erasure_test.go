package s3clients

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/test/harness"
)

func testErasureEndsAllAccess(t *testing.T, f *fixture) {
	const erased = "UserErased"
	ctx, key, photo := t.Context(), new(specialKey), generateBytes(photoBytes)
	f.setVersioning(t, types.BucketVersioningStatusEnabled)
	oldVersion := &s3.GetObjectInput{Bucket: f.bucket, Key: key, VersionId: f.putObject(t, *key, photo).VersionId}
	unfinished := f.createUpload(t, s3.CreateMultipartUploadInput{Key: key})
	unfinished.putPart(t, 1, photo).requireSuccess(t)
	parts := unfinished.listParts(t)

	presigner := s3.NewPresignClient(f.reader.Client)
	putURL := checkCall(presigner.PresignPutObject(ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: key})).requireSuccess(t).URL
	getURL := checkCall(presigner.PresignGetObject(ctx, oldVersion)).requireSuccess(t).URL
	f.sendRequest(t, "PUT", putURL, []byte("current"), http.StatusOK)
	f.expectObject(t, *key, []byte("current"))
	expectEqual(t, "presigned download", f.sendRequest(t, "GET", getURL, nil, http.StatusOK), photo)
	f.sendRequest(t, "DELETE", getURL, nil, http.StatusForbidden)
	expectEqual(t, "version count", len(f.listVersions(t)), 2)

	f.cluster.EraseUsers(*f.bucket)

	f.sendRequest(t, "PUT", putURL, photo, http.StatusGone)
	f.sendRequest(t, "GET", getURL, nil, http.StatusGone)
	for _, client := range []harness.S3Client{f.client, f.reader} {
		checkCall(client.Get(ctx, *f.bucket, *key)).expectCode(t, erased)
		checkCall(client.GetObject(ctx, oldVersion)).expectCode(t, erased)
		checkCall(client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: key})).expectCode(t, "Gone")
		checkCall(client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: key})).expectCode(t, erased)
		checkCall(client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: f.bucket})).expectCode(t, erased)
		checkCall(client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: f.bucket})).expectCode(t, erased)
		checkCall(client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})).expectCode(t, erased)
		checkCall(client.ListParts(ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: key, UploadId: unfinished.UploadId})).expectCode(t, erased)
		checkCall(client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: key}}}})).expectCode(t, erased)
		checkCall(client.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: f.bucket, Key: key})).expectCode(t, erased)
		checkCall(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket})).expectCode(t, erased)
		checkCall(client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})).expectCode(t, erased)
		unfinished.client = client.Client
		unfinished.putPart(t, 2, photo).expectCode(t, erased)
		unfinished.completeParts(t, parts).expectCode(t, erased)
		expectEqual(t, "bucket count", len(checkCall(client.ListBuckets(ctx, &s3.ListBucketsInput{Prefix: f.bucket})).requireSuccess(t).Buckets), 0)
	}
}
