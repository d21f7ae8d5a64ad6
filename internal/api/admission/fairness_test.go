package admission

import (
	"fmt"
	"testing"
)

func TestFloodOfOneBucketLeavesSlotsForOthers(t *testing.T) {
	const limit = 1024
	queue, owners := NewFixedQueue(limit), new(OwnerTable)
	admitRequest := func(bucket string) bool {
		isRefused := queue.RefuseIfFull(owners.GetCounter(bucket))
		_, isAdmitted := queue.TryAdmit(owners.GetCounter(bucket), 1)
		if isAdmitted == isRefused {
			t.Fatalf("%s: RefuseIfFull and TryAdmit both returned %t", bucket, isRefused)
		}
		return isAdmitted
	}
	for range 10 * limit {
		admitRequest("abusive")
	}
	if count := queue.GetAdmittedCost(); count != limit/2 {
		t.Errorf("one bucket holds %d slots, expected %d", count, limit/2)
	}
	for index := range limit / 4 {
		bucket := fmt.Sprint("user-", index)
		if !admitRequest(bucket) && owners.GetCounter(bucket) != owners.GetCounter("abusive") {
			t.Fatalf("%s was refused with %d requests in flight", bucket, queue.GetAdmittedCost())
		}
	}
}
