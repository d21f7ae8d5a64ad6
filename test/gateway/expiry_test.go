package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func testUndeletedVersionKeepsItsDay(t *bucketTest) {
	t.putBody("trash/note", []byte("body"))
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	t.setRules(newPrefixRule("trash/", expiresNow))
	t.deleteVersion("trash/note", new(t.findMarkerID("trash/note")))
	expected := t.getExpiration("trash/note")
	t.setTags("trash/note", types.Tag{Key: new("state"), Value: new("seen")})
	t.requireTexts("expiration after tagging", []string{t.getExpiration("trash/note")}, expected)
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusSuspended)
	t.requireTexts("expiration after the suspension", []string{t.getExpiration("trash/note")}, expected)
}

func testSuspendedExportOmitsExpiredVersion(t *bucketTest) {
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	keptID := *t.putBody("note", []byte("kept")).VersionId
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusSuspended)
	t.putBody("note", []byte("expired"))
	t.setRules(newPrefixRule("", expiresNow))
	listHeldIDs := func() (versionIDs []string) {
		for version, err := range t.cluster.Client.ListHeldVersions(t.Context(), *t.bucket) {
			harness.RequireNoError(t, err)
			versionIDs = append(versionIDs, version.VersionID)
		}
		return versionIDs
	}
	t.requireTexts("held versions", listHeldIDs())
	t.suspendUser(time.Hour)
	t.requireTexts("live versions", listHeldIDs(), keptID)
}

func TestRuleAppliesAfterItsGatewayDies(t *testing.T) {
	t.Parallel()
	test := newBucketTest(t, harness.Start(t, harness.Options{KeyNodeCount: 3}))
	test.runConcurrently(3000, func(index int) error {
		_, err := test.gateways[index%2].PutObject(t.Context(), &s3.PutObjectInput{Bucket: test.bucket, Key: new(fmt.Sprint(index)), Tagging: new("state=trash")})
		return err
	})
	test.putBody("kept", nil)
	rules := []types.LifecycleRule{{
		Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Tag: &types.Tag{Key: new("state"), Value: new("trash")}}, Expiration: expiresNow,
	}}
	runRace(func() {
		input := &s3.PutBucketLifecycleConfigurationInput{Bucket: test.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules}}
		_, _ = test.gateways[0].PutBucketLifecycleConfiguration(t.Context(), input) // Its gateway is killed.
	}, func() {
		for deadline := time.Now().Add(harness.Timeout); time.Now().Before(deadline); {
			if _, err := test.gateways[1].GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: test.bucket}); err == nil {
				break
			}
		}
		test.cluster.ListNodes(wire.RoleGateway)[0].Kill()
	}, 0)
	if keyCount := len(test.listKeys()); keyCount != 1 {
		t.Fatalf("%d keys remain under the rule, expected 1", keyCount)
	}
	test.requireSuccess(test.gateways[1].DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: test.bucket}))
	if keyCount := len(test.listKeys()); keyCount != 1 {
		t.Fatalf("%d keys exist after the removal of the rule, expected 1", keyCount)
	}
}

// clockTest has one wall clock for the second gateway, and one for all other nodes and the client.
type clockTest struct {
	*bucketTest
	clusterClock, gatewayClock harness.WallClock
}

func (c *clockTest) SignHTTP(
	ctx context.Context, key aws.Credentials, request *http.Request, payloadHash, service, region string, _ time.Time, options ...func(*v4.SignerOptions),
) error {
	return v4.NewSigner().SignHTTP(ctx, key, request, payloadHash, service, region, c.clusterClock.GetTime(), options...)
}

func startClockTest(t *testing.T, isPartitionable bool) *clockTest {
	executable := filepath.Join(t.TempDir(), "shredstore")
	harness.BuildWithWallClock(t, "../..", executable)
	c := &clockTest{clusterClock: harness.NewWallClock(t), gatewayClock: harness.NewWallClock(t)}
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, PartitionCount: 4, Partitionable: isPartitionable})
	for _, node := range cluster.ListNodes(wire.AllRoles) {
		clock := c.clusterClock
		if node == cluster.ListNodes(wire.RoleGateway)[1] {
			clock = c.gatewayClock
		}
		node.Command = append([]string{"env", clock.GetEnvironmentEntry(), executable}, node.Command[1:]...)
	}
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	c.bucketTest = &bucketTest{TB: t, cluster: cluster, bucket: new("halina")}
	for index := range c.gateways {
		c.gateways[index] = cluster.NewS3Client(index, func(options *s3.Options) { options.HTTPSignerV4 = c })
		harness.WaitUntil(t, "the gateway serves the bucket", func() error {
			_, createErr := c.gateways[index].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: c.bucket})
			_, headErr := c.gateways[index].HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: c.bucket})
			return errors.Join(createErr, headErr)
		})
	}
	return c
}

// setTime returns once the gateways know that the cluster time is at least now, which must be in the future.
// The second one's clock is then off by gatewayOffset.
func (c *clockTest) setTime(now time.Time, gatewayOffset time.Duration) {
	c.clusterClock.SetOffset(time.Until(now))
	c.gatewayClock.SetOffset(time.Until(now) - 10*time.Minute)
	harness.WaitUntil(c, "a gateway that is behind uses the cluster time", func() error {
		if err := c.gateways[1].Put(c.Context(), *c.bucket, "probe", nil); err != nil {
			return err
		}
		partTime, err := c.getPartTime(1)
		if err == nil && partTime.Before(now) {
			return fmt.Errorf("a part has the time %s, expected %s", partTime, now)
		}
		return err
	})
	c.gatewayClock.AdvanceTime(10*time.Minute + gatewayOffset)
}

func TestExpiryOverDays(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	c, midnight := startClockTest(t, false), time.Now().UTC().Truncate(day).Add(2*day)
	c.setRules(newPrefixRule("note", &types.LifecycleExpiration{Days: new(int32(1))}))
	c.setTime(midnight.Add(2*time.Minute), -10*time.Minute)
	c.putBody("note-kept", nil)
	c.putBody("note-expired", nil)

	c.setTime(midnight.Add(2*day-8*time.Minute), 10*time.Minute)
	c.requireBody(1, s3.GetObjectInput{Key: new("note-kept")}, nil)
	c.requireTexts("keys on a gateway that is ahead", c.listKeys(), "note-expired", "note-kept", "probe")
	c.requireSuccess(c.gateways[1].DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: c.bucket}))
	c.setRules(newPrefixRule("note-expired", &types.LifecycleExpiration{Days: new(int32(1))}))

	c.setTime(midnight.Add(2*day+2*time.Minute), -10*time.Minute)
	c.requireSuccess(c.gateways[1].DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: c.bucket}))
	c.requireTexts("keys after both removals", c.listKeys(), "note-kept", "probe")

	// A marker must outlast a version that no longer expires.
	tag := types.Tag{Key: new("state"), Value: new("trash")}
	tagRule := types.LifecycleRule{
		Filter: &types.LifecycleRuleFilter{Tag: &tag}, NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(1))},
	}
	c.setVersioning(c.gateways[0], types.BucketVersioningStatusEnabled)
	keptID := c.putBody("draft", nil).VersionId
	c.setTags("draft", tag)
	c.putBody("draft", nil)
	c.setTags("draft", tag)
	c.setRules(tagRule, newPrefixRule("draft", expiresNow))
	c.setRules(tagRule)
	markerID := c.findMarkerID("draft")
	c.requireSuccess(c.gateways[0].DeleteObjectTagging(t.Context(), &s3.DeleteObjectTaggingInput{Bucket: c.bucket, Key: new("draft"), VersionId: keptID}))
	c.setTime(midnight.Add(4*day), 0)
	c.requireTexts("marker", []string{c.findMarkerID("draft")}, markerID)

	// What has expired stays expired after more changes than a history keeps.
	const changeCount = 65
	c.bucket = new("marek")
	c.requireSuccess(c.gateways[0].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: c.bucket}))
	c.setRules(newPrefixRule("note", &types.LifecycleExpiration{Days: new(int32(1))}))
	c.putBody("note", nil)
	c.setTime(midnight.Add(7*day), 0)
	for index := range changeCount {
		c.setRules(newPrefixRule(fmt.Sprint("other-", index), expiresNow))
	}
	c.requireTexts("keys after many changes", c.listKeys(), "probe")
}

// The object is live throughout: it has the tag only before midnight.
func TestDelayedReadDoesNotExpireAnUntaggedObject(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	c, midnight := startClockTest(t, true), time.Now().UTC().Truncate(day).Add(2*day)
	tag, key := types.Tag{Key: new("state"), Value: new("trash")}, new("note")
	c.setRules(types.LifecycleRule{Filter: &types.LifecycleRuleFilter{Tag: &tag}, Expiration: &types.LifecycleExpiration{Date: &midnight}})
	c.putBody(*key, nil)
	c.setTags(*key, tag)
	c.setTime(midnight.Add(-10*time.Minute), 0)
	c.requireBody(0, s3.GetObjectInput{Key: key}, nil)

	// The replies of storage reach the first gateway while it is paused.
	const readCount = 32
	gateway, readErrors := c.cluster.ListNodes(wire.RoleGateway)[0], make(chan error, readCount)
	c.cluster.Network.Block(c.cluster.ListNodes(wire.RoleStorage), []*harness.Node{gateway})
	for range readCount {
		go func() {
			_, err := c.gateways[0].HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: c.bucket, Key: key})
			readErrors <- err
		}()
	}
	time.Sleep(100 * time.Millisecond) // A read that storage serves later sees no tag.
	gateway.Pause()
	c.cluster.Network.Heal()
	c.requireSuccess(c.gateways[1].DeleteObjectTagging(t.Context(), &s3.DeleteObjectTaggingInput{Bucket: c.bucket, Key: key}))
	c.setTime(midnight, 0)
	gateway.Resume()
	for range readCount {
		if err := <-readErrors; err != nil && harness.GetErrorCode(err) != "ServiceUnavailable" {
			t.Errorf("a delayed read failed with %v, expected success or 503", err)
		}
	}
}
