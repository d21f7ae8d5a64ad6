package admission

import (
	"testing"
	"time"
)

// The jitter raises the lowest delay of one window in three, before and after the step.
func TestLatencyStepWithJitterRefusesNothing(t *testing.T) {
	const offeredRate, capacity, jitter = 20, 40, 30 * time.Millisecond
	model := loadModel{queue: NewQueue(Config{MinLimit: 64})}
	for second := range 60 {
		if model.minLatency = 5 * time.Millisecond; second >= 12 {
			model.minLatency += 100 * time.Millisecond
		}
		if second%3 == 0 {
			model.minLatency += jitter
		}
		if _, refusedCount := model.runLoad(time.Second, offeredRate, capacity); refusedCount > 0 {
			t.Fatalf("refused %d requests in second %d, expected none", refusedCount, second)
		}
	}
}

// newLinkModel returns a model whose minLatency is the round-trip time of its network.
func newLinkModel() *loadModel {
	model := &loadModel{minLatency: 5 * time.Millisecond}
	model.queue = NewQueue(Config{MinLimit: 64, OutageLimit: 1, GetRoundTripTime: func() time.Duration { return model.minLatency }})
	return model
}

func TestRisingRoundTripTimeRefusesNothing(t *testing.T) {
	const offeredRate, capacity = 5, 10
	model := newLinkModel()
	model.runLoad(10*time.Second, offeredRate, capacity)
	for range 2 * maxStandingTime / sampleInterval {
		model.minLatency += 2 * time.Millisecond
		if _, refusedCount := model.runLoad(sampleInterval, offeredRate, capacity); refusedCount > 0 {
			t.Fatalf("refused %d requests at a round-trip time of %s, expected none", refusedCount, model.minLatency)
		}
	}
	if model.runLoad(5*time.Second, 4*capacity, capacity); !model.queue.isOverloaded() {
		t.Error("isOverloaded = false at four times the capacity")
	}
}

// A step of 700 ms exceeds the ping timeout, so it begins with the stall of a reconnection.
func TestRefusalsEndAfterAStallThatLeavesTheLinkDelayed(t *testing.T) {
	const offeredRate, capacity = 1, 10
	model := newLinkModel()
	model.runLoad(10*time.Second, offeredRate, capacity)
	model.minLatency = 700 * time.Millisecond
	if model.runLoad(2700*time.Millisecond, offeredRate, 0); !model.queue.isOverloaded() {
		t.Fatal("isOverloaded = false after the stall")
	}
	model.runLoad(5*time.Second, offeredRate, capacity)
	if _, refusedCount := model.runLoad(2*maxStandingTime, offeredRate, capacity); refusedCount > 0 {
		t.Errorf("refused %d requests over 5 s after the stall, expected none", refusedCount)
	}
}
