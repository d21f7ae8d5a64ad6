package admission

import (
	"testing"
	"time"
)

// The capacity stands for a gateway's CPU, of which a refusal takes half as much as a served request.
// A short excess of connections starts the overload, and the remaining ones send again 20 ms after a refusal.
func TestRefusalsOfAClosedLoopDoNotSustainThemselves(t *testing.T) {
	const connectionCount, capacity, retryDelay = 512, 5, 20 * time.Millisecond
	model := newLoadModel(1, 0)
	client := model.clients[0]
	client.queue.config.IsContended = func() bool { return client.pendingCount > connectionCount }
	if model.runLoad(5*time.Second, 2*capacity, capacity); !model.isOverloaded() {
		t.Fatal("isOverloaded = false at twice the capacity")
	}
	var cpuCredit, retryingCount int64
	retries := make([]int64, retryDelay.Milliseconds())
	runClosedLoop := func(duration time.Duration) (completedCount, refusedCount int64) {
		for step := range int(duration.Milliseconds()) {
			due := &retries[step%len(retries)]
			retryingCount -= *due
			cpuCredit = min(cpuCredit, 1) + 2*capacity
			completed, refused := model.runLoad(time.Millisecond, max(connectionCount-client.pendingCount-retryingCount, 0), max(cpuCredit/2, 2))
			cpuCredit = max(cpuCredit-2*completed-refused, -retryDelay.Milliseconds()*capacity)
			*due, retryingCount = refused, retryingCount+refused
			completedCount, refusedCount = completedCount+completed, refusedCount+refused
		}
		return completedCount, refusedCount
	}
	runClosedLoop(5 * time.Second)
	if completed, refused := runClosedLoop(time.Minute); refused > 0 || completed < 59_000*capacity {
		t.Errorf("completed %d and refused %d requests, expected at least %d and none", completed, refused, 59_000*capacity)
	}
	model.runLoad(2*time.Second, 2*capacity, capacity)
	requireControlledOverload(t, model, capacity)
}

func TestOpenLoopIsRarelyTakenForARetryLoop(t *testing.T) {
	const capacity, maxLatency, maxSlowSecondCount = 1, 250 * time.Millisecond, 4
	model := newLoadModel(1, 0)
	model.clients[0].queue.config.IsContended = func() bool { return model.clients[0].pendingCount > 512 }
	model.runLoad(10*time.Second, 5*capacity, capacity)
	slowSecondCount := 0
	for range 60 {
		if model.runLoad(time.Second, 5*capacity, capacity); model.getP99() > maxLatency {
			slowSecondCount++
		}
	}
	if slowSecondCount > maxSlowSecondCount {
		t.Errorf("the p99 exceeded %s in %d of 60 seconds, expected at most %d", maxLatency, slowSecondCount, maxSlowSecondCount)
	}
}

// Partitions that share a disk get unequal windows, so one may refuse far more than the whole load explains.
func TestOneQueueOfAModerateOverloadSuspectsNoRetryLoop(t *testing.T) {
	const capacity = 4
	model := newLoadModel(3, 0)
	model.runLoad(10*time.Second, 2*capacity, capacity)
	model.clients[0].weight, model.clients[1].weight, model.clients[2].weight = 1, 1, 1
	model.clients[0].queue.window.throughput /= 4
	for step := range 100 {
		model.runLoad(sampleInterval, 5*capacity/2, capacity)
		for index, client := range model.clients {
			if client.queue.retryLoop.isSuspected {
				t.Fatalf("queue %d suspects a retry loop after %d intervals at 2.5 times the capacity", index, step)
			}
		}
	}
}
