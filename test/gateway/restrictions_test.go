package gateway_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

func (t *bucketTest) suspendUser(erasureDelay time.Duration) {
	body := map[string]any{"users": []string{*t.bucket}, "not_before": time.Now().Add(erasureDelay), "suspend": true}
	harness.RequireNoError(t, t.cluster.Client.Call(t.Context(), client.Request{Method: http.MethodPost, Path: "erasures", Body: body}, nil))
}

func testSuspendedUserIsNeverCreated(t *bucketTest) {
	for range 20 {
		raced := newBucketTest(t.TB, t.cluster)
		raced.suspendUser(time.Hour)
		runRace(func() {
			t.runConcurrently(8, func(int) error {
				for {
					_, err := t.gateways[0].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: raced.bucket})
					if code := harness.GetErrorCode(err); code == "UserErased" {
						return nil
					} else if code != "UserSuspended" {
						return fmt.Errorf("CreateBucket has the error code %q, expected UserSuspended or UserErased", code)
					}
				}
			})
		}, func() { t.requireSuccess(t.cluster.Client.RequestErasures(t.Context(), *raced.bucket)) }, 10*time.Millisecond)
	}
}

func TestHeldVersionsOmitVisibleOnesAcrossZones(t *testing.T) {
	t.Parallel()
	test := newBucketTest(t, harness.Start(t, harness.Options{KeyNodeCount: 3, PartitionCount: 2, Partitionable: true, ZoneRoundTrip: 60 * time.Millisecond}))
	test.setVersioning(test.gateways[0], types.BucketVersioningStatusEnabled)
	test.requireSuccess(test.cluster.Client.SetHolds(t.Context(), client.HoldsRequest{Users: []string{*test.bucket}}))
	for range 2 {
		test.runConcurrently(250, func(index int) error { return test.gateways[0].Put(t.Context(), *test.bucket, fmt.Sprint(index), nil) })
	}
	for version, err := range test.cluster.Client.ListHeldVersions(t.Context(), *test.bucket) {
		t.Fatalf("held version = %+v with error %v, expected none, since nothing was deleted", version, err)
	}
}
