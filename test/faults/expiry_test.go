package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestFullDisksServeNoDueVersion(t *testing.T) {
	t.Parallel()
	const userID, freeBytes = "halina", 100 << 20 // A delete marker needs 128 MiB.
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 1})
	storageNodes := cluster.ListNodes(wire.RoleStorage)
	harness.ApplyToNodes(storageNodes, (*harness.Node).MountMemoryDisk)
	startCluster(t, cluster)
	cluster.CreateUsers(userID)
	ctx, target := t.Context(), cluster.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	harness.WaitUntil(t, "versioning is enabled", func() error {
		_, err := target.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
			Bucket: new(userID), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
		})
		return err
	})
	for _, name := range []string{"kept", "trash/note"} {
		harness.RequireNoError(t, target.Put(ctx, userID, name, []byte(name)))
	}
	var restoreFunctions []func()
	for _, node := range storageNodes {
		restoreFunctions = append(restoreFunctions, node.FillDisk(freeBytes))
	}
	harness.WaitUntil(t, "delete markers are refused", func() error {
		if _, err := target.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(userID), Key: new("probe")}); !isFullDiskError(err) {
			return fmt.Errorf("the deletion ended with %v", err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	const ruleID = "trash"
	putRule := func() error {
		_, err := target.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
			Bucket: new(userID), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
				ID: new(ruleID), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("trash/")},
				Expiration: &types.LifecycleExpiration{Date: new(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))},
			}}},
		})
		return err
	}
	// The request stores the rule, but must not report success, because it cannot expire the due version.
	if err := putRule(); !isFullDiskError(err) || harness.GetErrorCode(err) != "SlowDown" {
		t.Fatalf("the lifecycle PUT ended with %v, expected SlowDown for full disks", err)
	}
	stored, err := target.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: new(userID)})
	harness.RequireNoError(t, err)
	if len(stored.Rules) != 1 || *stored.Rules[0].ID != ruleID {
		t.Fatalf("rules = %+v, expected only rule %q", stored.Rules, ruleID)
	}

	if _, err := target.Get(ctx, userID, "trash/note"); !isFullDiskError(err) {
		t.Errorf("the read of a due version ended with %v, expected SlowDown", err)
	}
	if _, err := target.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: new(userID)}); !isFullDiskError(err) {
		t.Errorf("the listing of a due version ended with %v, expected SlowDown", err)
	}
	_, err = target.Get(ctx, userID, "kept")
	harness.RequireNoError(t, err)
	for _, restore := range restoreFunctions {
		restore()
	}
	harness.WaitUntil(t, "the version has expired", func() error {
		if _, err := target.Get(ctx, userID, "trash/note"); harness.GetErrorCode(err) != "NoSuchKey" {
			return fmt.Errorf("the read ended with %v", err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	harness.WaitUntil(t, "a retry of the lifecycle PUT succeeds", putRule)
}
