package s3api

import (
	"fmt"
	"testing"
)

func TestFloodOfOneBucketLeavesSlotsForOthers(t *testing.T) {
	const limit = 1024
	var limiter adaptiveLimiter
	limiter.limit.Store(limit)
	admitRequest := func(bucket string) bool {
		if limiter.refuseIfFull(bucket) || !limiter.tryAcquire() {
			return false
		}
		limiter.byBucket.getCount(bucket).Add(1)
		return true
	}
	for range 10 * limit {
		admitRequest("abusive")
	}
	if count := limiter.countInFlight(); count != limit/2 {
		t.Errorf("one bucket holds %d slots, expected %d", count, limit/2)
	}
	for index := range limit / 4 {
		bucket := fmt.Sprint("user-", index)
		if !admitRequest(bucket) && limiter.byBucket.getCount(bucket) != limiter.byBucket.getCount("abusive") {
			t.Fatalf("%s was refused with %d requests in flight", bucket, limiter.countInFlight())
		}
	}
}
