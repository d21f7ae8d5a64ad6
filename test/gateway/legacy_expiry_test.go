package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func waitForDefaultsState(t testing.TB, cluster *harness.Cluster, condition string, isReached func(client.Policy) bool) {
	t.Helper()
	harness.WaitUntil(t, condition, func() error {
		policy, err := cluster.Client.UpdatePolicy(t.Context(), map[string]int64{})
		if err == nil && !isReached(policy) {
			return fmt.Errorf("defaults = %+v", policy.BucketDefaults)
		}
		return err
	})
}

// startHidingBucket returns a bucket with one object that rules select, and one that stays. With hasOwnRule, a removed rule has expired the former.
func startHidingBucket(t *testing.T, cluster *harness.Cluster, versioning types.BucketVersioningStatus, hasOwnRule bool) *bucketTest {
	test := newBucketTest(t, cluster)
	if versioning != "" {
		test.setVersioning(test.gateways[0], types.BucketVersioningStatusEnabled)
		test.putBody("trash/note", []byte("older"))
		test.setVersioning(test.gateways[0], versioning)
	}
	test.putBody("kept", []byte("kept"))
	harness.WaitUntil(t, "the gateway writes under the defaults", func() error {
		if test.putBody("trash/note", generateBody(100_000)).Expiration == nil {
			return fmt.Errorf("the object of %s does not expire", *test.bucket)
		}
		return nil
	})
	if hasOwnRule {
		test.setRules(newPrefixRule("trash/", expiresNow))
		test.deleteRules()
	}
	return test
}

func (t *bucketTest) waitUntilServed() {
	t.Helper()
	for _, gateway := range t.gateways {
		harness.WaitUntil(t, "the gateway serves the bucket", func() error {
			_, err := gateway.Get(t.Context(), *t.bucket, "kept")
			return err
		})
	}
}

// Release 0.5.0 hides objects by a removed rule of their bucket, and by a default rule that no sweep has applied.
func TestUpgradeKeepsHiddenObjectsExpired(t *testing.T) {
	t.Parallel()
	const trashPrefix = `"Prefix": "trash/"`
	cluster := harness.Version4Release.Start(t, harness.Options{KeyNodeCount: 3, PartitionCount: 2})
	admin := newBucketTest(t, cluster)
	admin.setDefaultRule(trashPrefix, `"Days": 3650`)
	// The first half of the buckets is read in the mixed cluster, and the second only after the removal of the rule.
	var buckets []*bucketTest
	for range 2 {
		for _, versioning := range []types.BucketVersioningStatus{"", types.BucketVersioningStatusEnabled, types.BucketVersioningStatusSuspended} {
			buckets = append(buckets, startHidingBucket(t, cluster, versioning, false), startHidingBucket(t, cluster, versioning, true))
		}
	}
	storageNodes := cluster.ListNodes(wire.RoleStorage)
	harness.KillNodes(storageNodes)
	admin.setDefaultRule(trashPrefix, pastDate)
	waitForDefaultsState(t, cluster, "the first pass of the sweep has failed", func(policy client.Policy) bool {
		return policy.BucketDefaults.Sweep.ClaimedUntil == policy.BucketDefaults.Sweep.RestartAt
	})
	cluster.StartNodes(storageNodes...)
	expected := make([][]string, len(buckets))
	for index, test := range buckets {
		test.waitUntilServed()
		test.requireTexts("keys on 0.5.0", test.listKeys(), "kept")
		expected[index] = test.listVersions(test.gateways[1])
	}
	requireUnchanged := func(stage string, index int) {
		test := buckets[index]
		test.waitUntilServed()
		for _, gateway := range test.gateways {
			_, err := gateway.Get(t.Context(), *test.bucket, "trash/note")
			test.requireErrorCode(err, "NoSuchKey")
			test.requireTexts(fmt.Sprintf("versions of bucket %d %s", index, stage), test.listVersions(gateway), expected[index]...)
		}
	}

	upgraded := cluster.ListNodes(wire.RoleGateway)[0]
	upgraded.Kill()
	upgraded.UseCurrentRelease()
	cluster.StartNodes(upgraded)
	for index := range len(buckets) / 2 {
		requireUnchanged("in the mixed cluster", index)
	}
	admin.requireSuccess(admin.gateways[0].PutObject(t.Context(), &s3.PutObjectInput{Bucket: admin.bucket, Key: new("trash/new")}))
	admin.requireTexts("keys that 0.5.0 lists after a due write", admin.listKeys())

	cluster.RestartAll((*harness.Node).UseCurrentRelease)
	harness.WaitUntil(t, "the cluster is at version 5", func() error {
		status, err := cluster.Client.GetStatus(t.Context())
		if err == nil {
			err = wire.ClusterVersion(status.ClusterVersion).Require(wire.ClusterVersion5, "the test")
		}
		return err
	})
	for _, days := range []string{`"Days": 30`, `"Days": 31`} {
		admin.setDefaultRule(trashPrefix, days)
	}
	for index := range slices.Backward(buckets) {
		requireUnchanged("after the upgrade", index)
	}
	admin.requireTexts("keys after a due write in the mixed cluster", admin.listKeys())
}
