package admission

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"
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

// Nothing limits a flood before the overload is detected, so it then holds far more than the limit.
func TestFloodThatPrecedesTheLimitCausesNoRefusalOfOthers(t *testing.T) {
	const limit, floodCount = 1024, 4096
	queue, abusive := NewFixedQueue(math.MaxInt64), new(atomic.Int32)
	for range floodCount {
		queue.TryAdmit(abusive, 1)
	}
	queue.limit.Store(limit)
	admittedCount := 0
	for range floodCount {
		if _, isAdmitted := queue.TryAdmit(abusive, 1); isAdmitted {
			t.Fatal("the flooding owner was admitted above the limit")
		}
		if _, isAdmitted := queue.TryAdmit(new(atomic.Int32), 1); isAdmitted {
			admittedCount++
		}
	}
	if admittedCount != limit/2 {
		t.Errorf("admitted %d other owners, expected %d", admittedCount, limit/2)
	}
}

// In a pause, the owner with most requests reaches its share before the queue is full.
func TestOverloadEndsForAPopularOwnerDespitePauses(t *testing.T) {
	const offeredRate = 50
	cycle := pauseCycle{50 * time.Millisecond, 160 * time.Millisecond, 75}
	model := loadModel{queue: NewQueue(Config{MinLimit: minLimit}), ownerCost: new(atomic.Int32)}
	if model.runLoad(5*time.Second, offeredRate, offeredRate/2); !model.queue.isOverloaded() {
		t.Fatal("isOverloaded = false at twice the capacity")
	}
	model.runCycles(15*time.Second, offeredRate, cycle)
	if _, refused := model.runCycles(time.Minute, offeredRate, cycle); refused > 0 {
		t.Errorf("refused %d requests after the capacity had returned, expected none", refused)
	}
}

func TestOwnerWhoStoppedSendingCausesNoRefusalOfOthers(t *testing.T) {
	model := loadModel{queue: NewQueue(Config{MinLimit: minLimit}), ownerCost: new(atomic.Int32)}
	model.runLoad(time.Millisecond, 2*minLimit, 0)
	if model.runLoad(4*time.Second, 0, 0); !model.queue.isOverloaded() {
		t.Fatal("isOverloaded = false after a stall of 4 s")
	}
	if _, isAdmitted := model.queue.tryAdmitAt(model.elapsed, new(atomic.Int32), 1); !isAdmitted {
		t.Error("another owner was refused")
	}
}
