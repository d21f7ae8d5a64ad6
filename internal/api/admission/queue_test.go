package admission

import (
	"testing"
	"time"
)

func TestOverloadKeepsThroughputAndBoundsTheQueue(t *testing.T) {
	const capacity = 50
	model := newLoadModel(1, 0)
	model.runLoad(10*time.Second, 2*capacity, capacity)
	completed, refused := model.runLoad(time.Second, 2*capacity, capacity)
	if completed != 1000*capacity || refused < 990*capacity {
		t.Errorf("completed %d and refused %d in a second, expected about %d of each", completed, refused, 1000*capacity)
	}
	if queued, limit := model.clients[0].pendingCount, capacity*(80*time.Millisecond).Milliseconds(); queued > limit {
		t.Errorf("requests in flight = %d, expected at most %d", queued, limit)
	}
	if _, refused := model.runLoad(2*time.Second, capacity/2, capacity); refused > 0 || model.isOverloaded() {
		t.Errorf("after the overload: refused %d, isOverloaded = %t", refused, model.isOverloaded())
	}
}

// A busy disk pauses for longer than minAllowedWait, although its mean capacity suffices.
func TestOverloadEndsDespitePauses(t *testing.T) {
	t.Parallel()
	const offeredRate = 50
	for cycle, maxRecoveryTime := range map[pauseCycle]time.Duration{
		{50 * time.Millisecond, 160 * time.Millisecond, 75}:   5 * time.Second,
		{150 * time.Millisecond, 360 * time.Millisecond, 75}:  10 * time.Second,
		{150 * time.Millisecond, 360 * time.Millisecond, 125}: 10 * time.Second,
		{400 * time.Millisecond, 730 * time.Millisecond, 100}: 30 * time.Second,
	} {
		model := newLoadModel(1, 0)
		if model.runLoad(5*time.Second, offeredRate, offeredRate/2); !model.isOverloaded() {
			t.Fatal("isOverloaded = false at twice the capacity")
		}
		model.runCycles(maxRecoveryTime, offeredRate, cycle)
		if _, refused := model.runCycles(5*time.Minute, offeredRate, cycle); refused > 0 {
			t.Errorf("cycle %+v: refused %d requests after the capacity had returned, expected none", cycle, refused)
		}
	}
}

// A backend whose latency is near minAllowedWait never drains its queue.
func TestOverloadEndsDespiteJitterOfASlowBackend(t *testing.T) {
	const offeredRate, latencyMillis = 50, 25
	cycle := pauseCycle{20 * time.Millisecond, 190 * time.Millisecond, 75}
	model := newLoadModel(1, 0)
	model.minLatency = latencyMillis * time.Millisecond
	if model.runLoad(5*time.Second, 2*offeredRate, offeredRate); !model.isOverloaded() {
		t.Fatal("isOverloaded = false at twice the capacity")
	}
	model.runCycles(5*time.Second, offeredRate, cycle)
	if _, refused := model.runCycles(time.Minute, offeredRate, cycle); refused > 0 {
		t.Errorf("refused %d requests after the demand had fallen, expected none", refused)
	}
}

func TestOverloadWithPausesKeepsThroughputAndBoundsTheQueue(t *testing.T) {
	const offeredRate, cycleCount = 60, 100
	cycle := pauseCycle{150 * time.Millisecond, 360 * time.Millisecond, 75}
	duration := cycleCount * (cycle.pause + cycle.burst)
	model := newLoadModel(1, 0)
	model.runCycles(duration, offeredRate, cycle)
	completed, _ := model.runCycles(duration, offeredRate, cycle)
	if capacity := cycleCount * cycle.burst.Milliseconds() * cycle.burstCapacity; completed < capacity*99/100 {
		t.Errorf("completed %d requests, expected at least 99%% of %d", completed, capacity)
	}
	model.runLoad(cycle.pause, offeredRate, 0) // The queue is longest at the end of a pause.
	if pendingCount, maxCount := model.clients[0].pendingCount, offeredRate*cycle.pause.Milliseconds(); pendingCount > maxCount {
		t.Errorf("requests in flight = %d, expected at most %d", pendingCount, maxCount)
	}
}

func TestSlightOverloadBoundsTheQueue(t *testing.T) {
	const capacity = 50
	model := newLoadModel(1, 0)
	model.runLoad(time.Minute, capacity+2, capacity)
	if queued, limit := model.clients[0].pendingCount, capacity*(100*time.Millisecond).Milliseconds(); queued > limit {
		t.Errorf("requests in flight = %d, expected at most %d", queued, limit)
	}
}

func TestFailoverStallRefusesNothing(t *testing.T) {
	const capacity, offeredRate = 50, 35
	model := newLoadModel(1, 0)
	_, before := model.runLoad(2*time.Second, offeredRate, capacity)
	_, during := model.runLoad(time.Second, offeredRate, 0)
	_, after := model.runLoad(5*time.Second, offeredRate, capacity)
	if before+during+after > 0 {
		t.Errorf("refused %d before, %d during and %d after the stall, expected none", before, during, after)
	}
}

// After a failover the new leader's caches are cold, so the queue drains slowly.
// Clients with a bounded connection pool hold the rest of it.
func TestSlowCatchUpRefusesNothing(t *testing.T) {
	const offeredRate = 35
	for _, connectionCount := range []int64{0, 8192} {
		model := newLoadModel(1, connectionCount)
		model.runLoad(5*time.Second, offeredRate, 50)
		_, during := model.runLoad(time.Second, offeredRate, 0)
		_, cold := model.runLoad(4*time.Second, offeredRate, offeredRate-2)
		_, after := model.runLoad(20*time.Second, offeredRate, offeredRate+3)
		if during+cold+after > 0 {
			t.Errorf("connectionCount %d: refused %d during the stall, %d while cold and %d later, expected none", connectionCount, during, cold, after)
		}
	}
}

func TestLastingChangeIsAnOverload(t *testing.T) {
	for name, change := range map[string]struct{ offeredRate, capacity int64 }{
		"higher demand": {100, 50}, "lower capacity": {35, 15}, "outage": {35, 0},
	} {
		model := newLoadModel(1, 8192)
		model.runLoad(5*time.Second, 35, 50)
		if model.runLoad(4*time.Second, change.offeredRate, change.capacity); !model.isOverloaded() {
			t.Errorf("%s: isOverloaded = false after 4 s", name)
		}
	}
}

// With a bounded connection pool, arrivals level off at the capacity.
func TestRisingDemandIsAnOverload(t *testing.T) {
	const capacity = 50
	for stepDuration, maxDelay := range map[time.Duration]time.Duration{sampleInterval: 8 * time.Second, time.Second: 10 * time.Second} {
		model := newLoadModel(1, 8192)
		for offeredRate := range capacity + int64(maxDelay/stepDuration) {
			model.runLoad(stepDuration, offeredRate, capacity)
		}
		if !model.isOverloaded() {
			t.Errorf("steps of %s: isOverloaded = false %s after the demand reached the capacity", stepDuration, maxDelay)
		}
	}
}

// A backend across distant sites is slower than minAllowedWait without being overloaded.
func TestHighUnloadedLatencyIsNotAnOverload(t *testing.T) {
	const maxRate = 50
	for name, stepsPerIncrease := range map[string]int64{"gradual load": 500, "sudden load": 1} {
		for _, test := range []struct {
			warmupTime       time.Duration
			isRoundTripKnown bool
		}{{0, true}, {10 * time.Millisecond, true}, {0, false}, {10 * time.Millisecond, false}} {
			model, capacity := newLinkModel(), int64(maxRate)
			if !test.isRoundTripKnown {
				model, capacity = newLoadModel(1, 0), maxRate*11/10 // Only spare capacity works off the delay of a trial.
			}
			model.minLatency = 0
			model.runLoad(test.warmupTime, 1, maxRate) // A few requests that need no backend.
			model.minLatency = 200 * time.Millisecond
			for step := range int64(60_000) {
				if _, refused := model.runLoad(time.Millisecond, min(maxRate, step/stepsPerIncrease), capacity); refused > 0 {
					t.Fatalf("%s, %+v: refused a request after %d ms", name, test, step)
				}
			}
		}
	}
}

func TestLeaderMoveToADistantSiteRefusesNothing(t *testing.T) {
	const offeredRate = 50
	model := newLoadModel(1, 0)
	model.minLatency = 5 * time.Millisecond
	model.runLoad(10*time.Second, offeredRate, 2*offeredRate)
	model.minLatency = 100 * time.Millisecond
	if _, refused := model.runLoad(time.Minute, offeredRate, 2*offeredRate); refused > 0 {
		t.Errorf("refused %d requests, expected none", refused)
	}
}

// The queue of clients with a bounded connection pool fluctuates and never grows.
func TestFluctuatingQueueIsAnOverload(t *testing.T) {
	const capacity = 50
	model := newLoadModel(1, 0)
	model.runLoad(100*time.Millisecond, 2*capacity, capacity)
	for range 4 {
		model.runLoad(500*time.Millisecond, capacity+6, capacity)
		model.runLoad(500*time.Millisecond, capacity-6, capacity)
	}
	if !model.isOverloaded() {
		t.Errorf("isOverloaded = false with %d requests in flight", model.clients[0].pendingCount)
	}
}

// A delayed link lengthens the queue without lowering the capacity, so a burst is no sign of an overload.
func TestBurstBehindADelayedLinkRefusesNothing(t *testing.T) {
	const offeredRate, capacity = 50, 200
	for _, latency := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
		model := newLoadModel(1, 0)
		model.minLatency = 20 * time.Millisecond
		model.runLoad(10*time.Second, offeredRate, capacity)
		model.minLatency = latency
		var refusedCount int64
		for range 2 {
			_, inBurst := model.runLoad(500*time.Millisecond, offeredRate*3/2, capacity)
			_, afterBurst := model.runLoad(9500*time.Millisecond, offeredRate, capacity)
			refusedCount += inBurst + afterBurst
		}
		if refusedCount > 0 {
			t.Errorf("latency %s: refused %d requests, expected none", latency, refusedCount)
		}
	}
}

func TestLastingDelayOfALinkRefusesNothing(t *testing.T) {
	const offeredRate, capacity = 20, 40
	// A trial precedes the overload, and its requests wait behind those that the backend already holds.
	for latency, maxDelay := range map[time.Duration]time.Duration{
		100 * time.Millisecond: 4 * time.Second, 400 * time.Millisecond: 8 * time.Second, 700 * time.Millisecond: 12 * time.Second,
		1200 * time.Millisecond: 15 * time.Second, 1800 * time.Millisecond: 17 * time.Second,
	} {
		model := newLoadModel(1, 0)
		model.minLatency = 5 * time.Millisecond
		model.runLoad(10*time.Second-latency/2, offeredRate, capacity)
		model.minLatency = latency
		if _, refused := model.runLoad(2*maxCatchUpTime, offeredRate, capacity); refused > 0 {
			t.Errorf("latency %s: refused %d requests, expected none", latency, refused)
		}
		if _, refused := model.runLoad(maxDelay, 2*capacity, capacity); refused == 0 {
			t.Errorf("latency %s: refused nothing at twice the capacity", latency)
		}
		for end := model.elapsed + maxCatchUpTime; !model.isOverloaded(); model.runLoad(time.Second, 2*capacity, capacity) {
			if latency < time.Second || model.elapsed >= end {
				t.Fatalf("latency %s: isOverloaded = false at twice the capacity", latency)
			}
		}
	}
}
