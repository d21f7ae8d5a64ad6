package s3clients

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func testReplyHeaders(t *testing.T, f *fixture) {
	ctx := t.Context()
	f.setVersioning(t, types.BucketVersioningStatusSuspended)
	written := checkCall(f.client.PutObject(ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: new("key"), Tagging: new("b=1&a=2")})).requireSuccess(t)
	requestID, _ := middleware.GetRequestIDMetadata(written.ResultMetadata)
	expectEqual(t, "length of the request ID", len(requestID), 16)
	expectEqual(t, "version ID of a write", written.VersionId, nil)
	expectEqual(t, "encryption", written.ServerSideEncryption, types.ServerSideEncryptionAes256)
	expectEqual(t, "version ID of a read", f.expectObject(t, "key", nil).VersionId, new("null"))
	f.expectTags(t, "key", "a=2", "b=1")
	deleted := checkCall(f.client.DeleteObject(ctx, &s3.DeleteObjectInput{
		Bucket: f.bucket, Key: new("key"), BypassGovernanceRetention: new(true), RequestPayer: types.RequestPayerRequester,
	})).requireSuccess(t)
	expectEqual(t, "version ID of a delete marker", deleted.VersionId, new("null"))
}

func testConditionalDeletes(t *testing.T, f *fixture) {
	ctx, key := t.Context(), new("key")
	f.putObject(t, *key, []byte("body"))
	modified := f.expectObject(t, *key, []byte("body")).LastModified
	earlier := new(modified.Add(-time.Second))
	for _, input := range []s3.DeleteObjectInput{{IfMatchSize: new(int64(0))}, {IfMatchLastModifiedTime: earlier}, {IfMatch: new(`"a", "b"`)}} {
		input.Bucket, input.Key = f.bucket, key
		checkCall(f.client.DeleteObject(ctx, &input)).expectCode(t, "PreconditionFailed")
	}
	checkCall(f.client.PutObject(ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: key, IfNoneMatch: new(computeETag([]byte("body")))})).expectCode(t, "PreconditionFailed")
	batch := checkCall(f.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{
		{Key: key, Size: new(int64(5))}, {Key: key, LastModifiedTime: earlier}, {Key: key, Size: new(int64(4)), LastModifiedTime: modified},
	}}})).requireSuccess(t)
	expectEqual(t, "refused and deleted entries", []int{len(batch.Errors), len(batch.Deleted)}, []int{2, 1})
	checkCall(f.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: key, IfMatchSize: new(int64(9))})).requireSuccess(t)

	created := checkCall(f.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: key})).requireSuccess(t)
	expectEqual(t, "days until the abort", time.Until(aws.ToTime(created.AbortDate)).Round(24*time.Hour), 7*24*time.Hour)
	abort := s3.AbortMultipartUploadInput{Bucket: f.bucket, Key: key, UploadId: created.UploadId, IfMatchInitiatedTime: earlier}
	checkCall(f.client.AbortMultipartUpload(ctx, &abort)).expectCode(t, "PreconditionFailed")
	abort.IfMatchInitiatedTime = checkCall(f.client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})).requireSuccess(t).Uploads[0].Initiated
	checkCall(f.client.AbortMultipartUpload(ctx, &abort)).requireSuccess(t)
}

func testObjectAttributes(t *testing.T, f *fixture) {
	written := f.putObject(t, "key", generateBytes(noteBytes))
	attributes := checkCall(f.reader.GetObjectAttributes(t.Context(), &s3.GetObjectAttributesInput{
		Bucket: f.bucket, Key: new("key"), ObjectAttributes: types.ObjectAttributes("").Values(),
	})).requireSuccess(t)
	expectEqual(t, "ETag", `"`+*attributes.ETag+`"`, *written.ETag)
	expectEqual(t, "checksum", attributes.Checksum.ChecksumCRC32, written.ChecksumCRC32)
	expectEqual(t, "size", *attributes.ObjectSize, noteBytes)
	expectEqual(t, "parts", attributes.ObjectParts, nil)
}
