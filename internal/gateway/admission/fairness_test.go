package admission

import (
	"fmt"
	"testing"
)

func TestFloodOfOneBucketLeavesSlotsForOthers(t *testing.T) {
	const limit = 1024
	var limiter Requests
	limiter.limit.Store(limit)
	admitRequest := func(bucket string) bool {
		if limiter.RefuseIfFull(bucket) || !limiter.TryAcquire() {
			return false
		}
		limiter.GetBucketCount(bucket).Add(1)
		return true
	}
	for range 10 * limit {
		admitRequest("abusive")
	}
	if count := limiter.CountInFlight(); count != limit/2 {
		t.Errorf("one bucket holds %d slots, expected %d", count, limit/2)
	}
	for index := range limit / 4 {
		bucket := fmt.Sprint("user-", index)
		if !admitRequest(bucket) && limiter.GetBucketCount(bucket) != limiter.GetBucketCount("abusive") {
			t.Fatalf("%s was refused with %d requests in flight", bucket, limiter.CountInFlight())
		}
	}
}
