package schedules

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/test/harness"
)

func getError[Output any](_ Output, err error) error { return err }

// removeBucket does what 'aws s3 rb --force' does.
func (f *fixture) removeBucket(bucket string) {
	f.t.Helper()
	harness.RequireNoError(f.t, getError(f.gateways[0].DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: new(noteName)})))
	harness.RequireNoError(f.t, getError(f.gateways[0].DeleteBucket(f.t.Context(), &s3.DeleteBucketInput{Bucket: &bucket})))
}

func (f *fixture) isListed(bucket string) bool {
	listing, err := f.gateways[1].ListBuckets(f.t.Context(), &s3.ListBucketsInput{})
	harness.RequireNoError(f.t, err)
	return slices.ContainsFunc(listing.Buckets, func(listed types.Bucket) bool { return *listed.Name == bucket })
}

func TestDeletedBucketIsAbsentUntilItsErasureIsCancelled(t *testing.T) {
	f := startWithUsers(t, "halina")
	ctx, bucket, key := t.Context(), new("halina"), new(noteName)
	backupID := f.createBackup()
	other := f.gateways[1]
	requests := []func() error{
		func() error { return getError(other.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket})) },
		func() error { return getError(other.Get(ctx, *bucket, *key)) },
		func() error { return other.Put(ctx, *bucket, *key, nil) },
		func() error {
			return getError(other.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key}))
		},
		func() error {
			return getError(other.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: bucket}))
		},
		func() error { return getError(other.DeleteBucketCors(ctx, &s3.DeleteBucketCorsInput{Bucket: bucket})) },
		func() error {
			return getError(other.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: bucket}))
		},
		func() error {
			return getError(other.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key}))
		},
		func() error { return getError(other.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: bucket})) },
	}
	// Each request is the first that the other gateway serves after a deletion.
	for index, request := range requests {
		f.expectNote(*bucket, "")
		earliest := time.Now().Add(8*time.Hour - time.Minute)
		f.removeBucket(*bucket)
		for range 2 {
			if err := request(); harness.GetErrorCode(err) != "NoSuchBucket" {
				t.Fatalf("request %d: error = %v, expected NoSuchBucket", index, err)
			}
		}
		err := getError(other.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}))
		if dueAt := f.getSchedule(*bucket).DueAt; harness.GetErrorCode(err) != "BucketAlreadyExists" || f.isListed(*bucket) ||
			dueAt.Before(earliest) || time.Until(dueAt) > 8*time.Hour+time.Minute {
			t.Fatalf("CreateBucket error = %v, due at %s, expected a conflict, an unlisted bucket and 8 hours", err, dueAt)
		}
		f.expectCLI("erasure cancel halina", 0, "cancelled")
		if index == 0 {
			f.expectNote(*bucket, "NoSuchKey")
			f.RunCLI("backup", "restore", backupID, "--user", *bucket, "--yes")
		} else {
			harness.RequireNoError(t, f.gateways[index%2].Put(ctx, *bucket, *key, []byte(*bucket)))
		}
		if !f.isListed(*bucket) {
			t.Fatal("the reopened bucket is not listed")
		}
	}
	f.RunCLI("policy", "--minimum-erasure-delay", "2d")
	f.removeBucket(*bucket)
	if dueAt := f.getSchedule(*bucket).DueAt; time.Until(dueAt) < 47*time.Hour {
		t.Fatalf("due at %s, expected the minimum delay of 2 days", dueAt)
	}
}

func TestOpenUploadDoesNotBlockDeleteBucket(t *testing.T) {
	f := startWithUsers(t, "halina")
	ctx, bucket, key, gateway := t.Context(), new("halina"), new("video"), f.gateways[0]
	upload, err := gateway.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	harness.RequireNoError(t, err)
	if err := getError(gateway.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: bucket})); harness.GetErrorCode(err) != "BucketNotEmpty" {
		t.Fatalf("DeleteBucket error = %v, expected BucketNotEmpty", err)
	}
	// The refused request has left the upload open.
	part := &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("part")}
	harness.RequireNoError(t, getError(gateway.UploadPart(ctx, part)))
	f.removeBucket(*bucket)
	f.expectNote(*bucket, "NoSuchBucket")
}
