package gateway_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func testListingContinuesAfterNullVersion(t *bucketTest) {
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	for key, removeNullVersion := range map[string]func(key string){
		"deleted":  func(key string) { t.deleteVersion(key, new("null")) },
		"replaced": func(key string) { t.putBody(key, nil) },
	} {
		oldestID := *t.putBody(key, nil).VersionId
		t.setVersioning(t.gateways[0], types.BucketVersioningStatusSuspended)
		t.putBody(key, nil)
		t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
		t.putBody(key, nil)
		first, err := t.gateways[0].ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: t.bucket, Prefix: &key, MaxKeys: new(int32(2))})
		harness.RequireNoError(t, err)
		t.setVersioning(t.gateways[0], types.BucketVersioningStatusSuspended)
		removeNullVersion(key)
		t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
		second, err := t.gateways[1].ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{
			Bucket: t.bucket, Prefix: &key, KeyMarker: first.NextKeyMarker, VersionIdMarker: first.NextVersionIdMarker,
		})
		harness.RequireNoError(t, err)
		if len(second.Versions) != 1 || *second.Versions[0].VersionId != oldestID {
			t.Errorf("%s: the second page has %d versions, expected only the oldest", key, len(second.Versions))
		}
	}
	input := &s3.ListObjectVersionsInput{Bucket: t.bucket, KeyMarker: new("deleted"), VersionIdMarker: new("null")}
	_, err := t.gateways[1].ListObjectVersions(t.Context(), input)
	t.requireErrorCode(err, "InvalidArgument")
	input.KeyMarker = new("absent")
	t.requireSuccess(t.gateways[1].ListObjectVersions(t.Context(), input))
}

func TestVersionListingCrossesWindows(t *testing.T) {
	t.Parallel()
	testVersionListingWithSmallCache(t, 300, 5000) // Not even a directory fits.
}

// TestVersionListingThroughDirectory has so many keys that the usage needs several scans for key prefixes.
func TestVersionListingThroughDirectory(t *testing.T) {
	t.Parallel()
	testVersionListingWithSmallCache(t, storageapi.MaxScanKeyPrefixes+100, 100_000)
}

func testVersionListingWithSmallCache(t *testing.T, keyCount, cacheBytes int) {
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3})
	gateway := cluster.ListNodes(wire.RoleGateway)[1]
	gateway.Stop()
	gateway.Command = append(gateway.Command, "--listing-cache-bytes", strconv.Itoa(cacheBytes))
	cluster.StartNodes(gateway)
	test := newBucketTest(t, cluster)
	for _, status := range []types.BucketVersioningStatus{types.BucketVersioningStatusEnabled, types.BucketVersioningStatusSuspended} {
		test.setVersioning(test.gateways[0], status)
		// Names of different lengths make the windows end at both kinds of record.
		test.runConcurrently(keyCount, func(index int) error {
			return test.gateways[0].Put(t.Context(), *test.bucket, fmt.Sprintf("%03d-%0*d", index, index%50, 0), nil)
		})
	}
	test.setRules(newPrefixRule("", expiresNow))
	if count := len(test.listVersions(test.gateways[1])); count != 2*keyCount {
		t.Errorf("the listing has %d entries, expected a version and a marker for each of %d keys", count, keyCount)
	}
	test.requireUsage(client.Usage{NoncurrentVersions: int64(keyCount), DeleteMarkers: int64(keyCount)})
}
