package admission

import (
	"testing"
	"time"
)

// loadModel offers requests to a limiter in front of a backend of fixed capacity.
type loadModel struct {
	limiter Requests
	elapsed time.Duration
	// connectionCount, unless zero, bounds the requests in flight. The others wait
	// in the clients, and unsentCount counts them.
	connectionCount, unsentCount int64
	// minInFlight is the number of requests that the backend's own latency keeps in flight.
	minInFlight int64
}

// runLoad advances in steps of 1 ms. Rates are in requests per step.
func (m *loadModel) runLoad(duration time.Duration, offeredRate, capacity int64) (completed, refused int64) {
	for end := m.elapsed + duration; m.elapsed < end; m.elapsed += time.Millisecond {
		if m.elapsed%admissionInterval == 0 {
			m.limiter.adaptLimit(false)
		}
		m.unsentCount += offeredRate
		for ; m.unsentCount > 0 && (m.connectionCount == 0 || m.limiter.CountInFlight() < m.connectionCount); m.unsentCount-- {
			if !m.limiter.TryAcquire() {
				refused++
			}
		}
		for range min(capacity, m.limiter.CountInFlight()-m.minInFlight) {
			m.limiter.Release()
			completed++
		}
	}
	return completed, refused
}

func TestOverloadKeepsThroughputAndBoundsTheQueue(t *testing.T) {
	const capacity = 50
	model := loadModel{limiter: Requests{minLimit: 1024}}
	model.runLoad(10*time.Second, 2*capacity, capacity)
	completed, refused := model.runLoad(time.Second, 2*capacity, capacity)
	if completed != 1000*capacity || refused < 990*capacity {
		t.Errorf("completed %d and refused %d in a second, expected about %d of each", completed, refused, 1000*capacity)
	}
	if queued, limit := model.limiter.CountInFlight(), capacity*targetLatency.Milliseconds(); queued > limit {
		t.Errorf("requests in flight = %d, expected at most %d", queued, limit)
	}
	if _, refused := model.runLoad(2*time.Second, capacity/2, capacity); refused > 0 || model.limiter.isOverloaded {
		t.Errorf("after the overload: refused %d, isOverloaded = %t", refused, model.limiter.isOverloaded)
	}
}

// pauseCycle is a backend that alternates between a pause and its burst capacity.
type pauseCycle struct {
	pause, burst  time.Duration
	burstCapacity int64
}

func (m *loadModel) runCycles(duration time.Duration, offeredRate int64, cycle pauseCycle) (completed, refused int64) {
	for end := m.elapsed + duration; m.elapsed < end; {
		_, refusedInPause := m.runLoad(cycle.pause, offeredRate, 0)
		completedInBurst, refusedInBurst := m.runLoad(cycle.burst, offeredRate, cycle.burstCapacity)
		completed, refused = completed+completedInBurst, refused+refusedInPause+refusedInBurst
	}
	return completed, refused
}

// A busy disk pauses for longer than targetLatency, although its mean capacity suffices.
func TestOverloadEndsDespitePauses(t *testing.T) {
	const offeredRate = 50
	for cycle, maxRecoveryTime := range map[pauseCycle]time.Duration{
		{50 * time.Millisecond, 160 * time.Millisecond, 75}:   5 * time.Second,
		{150 * time.Millisecond, 360 * time.Millisecond, 75}:  10 * time.Second,
		{150 * time.Millisecond, 360 * time.Millisecond, 125}: 10 * time.Second,
		{400 * time.Millisecond, 730 * time.Millisecond, 100}: 30 * time.Second,
	} {
		model := loadModel{limiter: Requests{minLimit: 1024}}
		if model.runLoad(5*time.Second, offeredRate, offeredRate/2); !model.limiter.isOverloaded {
			t.Fatal("isOverloaded = false at twice the capacity")
		}
		model.runCycles(maxRecoveryTime, offeredRate, cycle)
		if _, refused := model.runCycles(5*time.Minute, offeredRate, cycle); refused > 0 {
			t.Errorf("cycle %+v: refused %d requests after the capacity had returned, expected none", cycle, refused)
		}
	}
}

// A backend whose latency is near targetLatency never drains its queue.
func TestOverloadEndsDespiteJitterOfASlowBackend(t *testing.T) {
	const offeredRate, latencyMillis = 50, 25
	cycle := pauseCycle{20 * time.Millisecond, 190 * time.Millisecond, 75}
	model := loadModel{limiter: Requests{minLimit: 1024}, minInFlight: offeredRate * latencyMillis}
	if model.runLoad(5*time.Second, 2*offeredRate, offeredRate); !model.limiter.isOverloaded {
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
	model := loadModel{limiter: Requests{minLimit: 1024}}
	model.runCycles(duration, offeredRate, cycle)
	completed, _ := model.runCycles(duration, offeredRate, cycle)
	if capacity := cycleCount * cycle.burst.Milliseconds() * cycle.burstCapacity; completed < capacity*99/100 {
		t.Errorf("completed %d requests, expected at least 99%% of %d", completed, capacity)
	}
	if limit, maxLimit := model.limiter.limit.Load(), offeredRate*cycle.pause.Milliseconds(); limit > maxLimit {
		t.Errorf("limit = %d, expected at most %d", limit, maxLimit)
	}
}

func TestSlightOverloadBoundsTheQueue(t *testing.T) {
	const capacity = 50
	model := loadModel{limiter: Requests{minLimit: 1024}}
	model.runLoad(time.Minute, capacity+2, capacity)
	if queued, limit := model.limiter.CountInFlight(), capacity*(targetLatency+maxJitter).Milliseconds(); queued > limit {
		t.Errorf("requests in flight = %d, expected at most %d", queued, limit)
	}
}

// Every connection sends again at once, and refusals compete with admitted
// requests for the gateway's CPU.
func TestRefusalsDoNotStarveASaturatedGateway(t *testing.T) {
	const connectionCount, eventsPerStep, eventsPerCompletion = 8192, 200, 2
	limiter := Requests{minLimit: 1024}
	isAdmitted := make([]bool, connectionCount)
	const warmupSteps, measuredSteps = 20_000, 10_000
	completionCount, index := 0, 0
	for step := range warmupSteps + measuredSteps {
		if time.Duration(step)*time.Millisecond%admissionInterval == 0 {
			limiter.adaptLimit(true)
		}
		if step == warmupSteps {
			completionCount = 0
		}
		for range eventsPerStep {
			if index = (index + 1) % connectionCount; isAdmitted[index] {
				limiter.Release()
				completionCount++
			}
			isAdmitted[index] = !isAdmitted[index] && limiter.TryAcquire()
		}
	}
	if capacity := measuredSteps * eventsPerStep / eventsPerCompletion; completionCount < capacity*85/100 {
		t.Errorf("completed %d requests, expected at least 85%% of %d", completionCount, capacity)
	}
}

func TestFailoverStallRefusesNothing(t *testing.T) {
	const capacity, offeredRate = 50, 35
	model := loadModel{limiter: Requests{minLimit: 1024}}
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
		model := loadModel{limiter: Requests{minLimit: 1024}, connectionCount: connectionCount}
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
		model := loadModel{limiter: Requests{minLimit: 1024}, connectionCount: 8192}
		model.runLoad(5*time.Second, 35, 50)
		if model.runLoad(4*time.Second, change.offeredRate, change.capacity); !model.limiter.isOverloaded {
			t.Errorf("%s: isOverloaded = false after 4 s", name)
		}
	}
}

// With a bounded connection pool, arrivals level off at the capacity.
func TestRisingDemandIsAnOverload(t *testing.T) {
	const capacity = 50
	for stepDuration, maxDelay := range map[time.Duration]time.Duration{admissionInterval: 8 * time.Second, time.Second: maxBusyPeriod + 3*time.Second} {
		model := loadModel{limiter: Requests{minLimit: 1024}, connectionCount: 8192}
		for offeredRate := range capacity + int64(maxDelay/stepDuration) {
			model.runLoad(stepDuration, offeredRate, capacity)
		}
		if !model.limiter.isOverloaded {
			t.Errorf("steps of %s: isOverloaded = false %s after the demand reached the capacity", stepDuration, maxDelay)
		}
	}
}

// A backend across distant sites is slower than targetLatency without being
// overloaded.
func TestHighUnloadedLatencyIsNotAnOverload(t *testing.T) {
	const maxRate, latencySteps = 50, 200
	for name, stepsPerIncrease := range map[string]int{"gradual load": 500, "sudden load": 1} {
		limiter := Requests{minLimit: 1024}
		// hadShortQueue holds one element for each request in flight.
		var hadShortQueue [latencySteps][]bool
		for step := range 60_000 {
			if time.Duration(step)*time.Millisecond%admissionInterval == 0 {
				limiter.adaptLimit(false)
			}
			requests := &hadShortQueue[step%latencySteps]
			for _, isUnloaded := range *requests {
				if limiter.Release(); isUnloaded {
					limiter.ObserveUnloadedRequest(latencySteps * time.Millisecond)
				}
			}
			*requests = (*requests)[:0]
			for range min(maxRate, step/stepsPerIncrease) {
				if !limiter.TryAcquire() {
					t.Fatalf("%s: refused a request after %d ms", name, step)
				}
				*requests = append(*requests, limiter.HasShortQueue())
			}
		}
	}
}

func TestSlowOnsetDoesNotRaiseTheUnloadedLatency(t *testing.T) {
	var limiter Requests
	observeSample := func(latency time.Duration) time.Duration {
		for range minSampleRequests {
			limiter.ObserveUnloadedRequest(latency)
		}
		return limiter.estimateUnloadedLatency()
	}
	const fast, slow = 10 * time.Millisecond, 60 * time.Millisecond
	observeSample(fast)
	for range len(limiter.unloadedLatencies) - 1 {
		if estimate := observeSample(slow); estimate != fast {
			t.Fatalf("estimate = %s while a fast sample is recent, expected %s", estimate, fast)
		}
	}
	if estimate := observeSample(slow); estimate != slow {
		t.Errorf("estimate = %s after a lasting change, expected %s", estimate, slow)
	}
}

// The queue of clients with a bounded connection pool fluctuates and never grows.
func TestFluctuatingQueueIsAnOverload(t *testing.T) {
	const capacity = 50
	model := loadModel{limiter: Requests{minLimit: 1024}}
	model.runLoad(100*time.Millisecond, 2*capacity, capacity)
	for range 4 {
		model.runLoad(500*time.Millisecond, capacity+6, capacity)
		model.runLoad(500*time.Millisecond, capacity-6, capacity)
	}
	if !model.limiter.isOverloaded {
		t.Errorf("isOverloaded = false with %d requests in flight", model.limiter.CountInFlight())
	}
}
