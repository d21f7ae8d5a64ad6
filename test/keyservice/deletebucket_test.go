package keyservice

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/test/harness"
)

func TestRepeatedDeleteBucketIsRefusedUntilTheRequestIsArchived(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "halina")
	cluster.CreateUsers("marek")
	s3Client := cluster.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	checkDeletion := func(ctx context.Context, bucket, expectedCode string) error {
		if _, err := s3Client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &bucket}); harness.GetErrorCode(err) != expectedCode {
			return fmt.Errorf("DeleteBucket of %s, expected %s: %w", bucket, expectedCode, err)
		}
		return nil
	}
	remount := mountRepository(t, cluster, t.TempDir())
	ctx, cancel := context.WithCancel(t.Context())
	var firstRequest sync.WaitGroup
	firstRequest.Go(func() {
		for ctx.Err() == nil { // An election can fail an attempt before it takes effect.
			_, _ = s3Client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: new("marek")})
		}
	})
	harness.WaitUntil(t, "the deletion is in force", func() error {
		if _, err := s3Client.Get(t.Context(), "marek", noteName); harness.GetErrorCode(err) != "NoSuchBucket" {
			return fmt.Errorf("expected NoSuchBucket: %w", err)
		}
		return nil
	})
	cancel()
	firstRequest.Wait()
	harness.RequireNoError(t, checkDeletion(t.Context(), "marek", "ServiceUnavailable"))
	harness.WaitUntil(t, "an unknown bucket is absent", func() error { return checkDeletion(t.Context(), "unknown", "NoSuchBucket") })
	remount()
	harness.WaitUntil(t, "the archive has the request", func() error { return checkDeletion(t.Context(), "marek", "NoSuchBucket") })
}
