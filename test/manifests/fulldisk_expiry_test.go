package manifests

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestDueVersionStaysReadableUntilItsMarkerHasRoom(t *testing.T) {
	const freeBytes = 100 << 20 // Nodes refuse delete markers below 128 MiB.
	f, ctx, bucket := newFixture(t), t.Context(), aws.String("versioned")
	nodes := f.ListNodes(wire.RoleStorage)
	harness.ApplyToNodes(nodes, (*harness.Node).MountMemoryDisk)
	f.start(*bucket)
	_, err := f.s3.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	harness.RequireNoError(t, err)
	f.put(*bucket, "note", []byte("note"))
	var restoreDisks []func()
	for _, node := range nodes {
		restoreDisks = append(restoreDisks, node.FillDisk(freeBytes))
	}
	withoutRetries := func(options *s3.Options) { options.RetryMaxAttempts = 1 }
	harness.WaitUntil(t, "the disks refuse a delete marker", func() error {
		_, err := f.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: aws.String("probe")}, withoutRetries)
		if harness.GetErrorCode(err) != "SlowDown" {
			return errors.Join(errors.New("expected SlowDown"), err)
		}
		return nil
	})
	_, err = f.s3.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: aws.String("")},
			Expiration: &types.LifecycleExpiration{Date: aws.Time(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))},
		}}},
	})
	harness.RequireNoError(t, err)
	_, err = f.s3.Get(ctx, *bucket, "note")
	harness.RequireNoError(t, err)
	if output, err := f.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket}); err != nil || len(output.Contents) != 1 {
		t.Fatalf("listing = %+v, error = %v, expected the note", output, err)
	}

	for _, restoreDisk := range restoreDisks {
		restoreDisk()
	}
	harness.WaitUntil(t, "the note expires", func() error {
		if _, err := f.s3.Get(ctx, *bucket, "note"); harness.GetErrorCode(err) != "NoSuchKey" {
			return fmt.Errorf("error = %w, expected NoSuchKey", err)
		}
		return nil
	})
}
