package admission

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"
)

// runOnEachShape calls check with each kind of backend, for few and many queues, with and without a connection limit.
func runOnEachShape(t *testing.T, check func(t *testing.T, model *loadModel)) {
	for _, hasGroupCommit := range []bool{false, true} {
		for _, queueCount := range []int{1, 6, 48} {
			for _, connectionCount := range []int64{0, 8192} {
				t.Run(fmt.Sprintf("hasGroupCommit=%t,queues=%d,connections=%d", hasGroupCommit, queueCount, connectionCount), func(t *testing.T) {
					t.Parallel()
					model := newLoadModel(queueCount, connectionCount)
					model.hasGroupCommit, model.minLatency = hasGroupCommit, time.Millisecond
					check(t, model)
				})
			}
		}
	}
}

// requireControlledOverload checks the targets of docs/design/gateway.md in each of 6 periods.
func requireControlledOverload(t *testing.T, model *loadModel, capacity int64) {
	t.Helper()
	const period, maxLatency = 5 * time.Second, 250 * time.Millisecond
	for index := range 6 {
		completed, _ := model.runLoad(period, 2*capacity, capacity)
		if minCount := capacity * period.Milliseconds() * 9 / 10; completed < minCount || model.getP99() > maxLatency {
			t.Fatalf("period %d: completed %d at a p99 of %s, expected at least %d at %s", index, completed, model.getP99(), minCount, maxLatency)
		}
	}
}

func TestTwiceTheCapacityKeepsThroughputAndLatency(t *testing.T) {
	runOnEachShape(t, func(t *testing.T, model *loadModel) {
		const capacity = 10
		model.runLoad(5*time.Second, capacity/2, capacity)
		model.runLoad(5*time.Second, 2*capacity, capacity)
		requireControlledOverload(t, model, capacity)
		model.runLoad(time.Second, capacity/2, capacity)
		if _, refused := model.runLoad(time.Second, capacity/2, capacity); refused > 0 || model.getP99() > 10*time.Millisecond {
			t.Errorf("1 s after the overload: refused %d at a p99 of %s, expected none at 10ms", refused, model.getP99())
		}
	})
}

// The backend gives no sign of whether its latency is a queue (LOAD-7).
func TestRisingLatencyRefusesNothing(t *testing.T) {
	for _, risePerSecond := range []time.Duration{3 * time.Millisecond, 15 * time.Millisecond, 40 * time.Millisecond} {
		runOnEachShape(t, func(t *testing.T, model *loadModel) {
			const offeredRate, capacity, maxLatency = 2, 20, 800 * time.Millisecond
			model.runLoad(5*time.Second, offeredRate, capacity)
			for range time.Minute / sampleInterval {
				model.minLatency = min(model.minLatency+risePerSecond/10, maxLatency)
				if _, refused := model.runLoad(sampleInterval, offeredRate, capacity); refused > 0 {
					t.Fatalf("risePerSecond %s: refused %d requests at a latency of %s, expected none", risePerSecond, refused, model.minLatency)
				}
			}
		})
	}
}

func TestOverloadAfterAHighLatencyIsControlled(t *testing.T) {
	runOnEachShape(t, func(t *testing.T, model *loadModel) {
		const capacity = 10
		model.minLatency = 200 * time.Millisecond
		model.runLoad(10*time.Second, capacity/2, capacity)
		model.minLatency = time.Millisecond
		model.runLoad(time.Minute, 2*capacity, capacity)
		requireControlledOverload(t, model, capacity)
	})
}

func TestStallsThatCanBeWorkedOffRefuseNothing(t *testing.T) {
	const offeredRate, capacity = 8, 10
	for _, stall := range []time.Duration{300 * time.Millisecond, time.Second, 1500 * time.Millisecond, 2500 * time.Millisecond} {
		runOnEachShape(t, func(t *testing.T, model *loadModel) {
			for _, client := range model.clients {
				client.queue.config.IsStallShared = func() bool { return true }
			}
			model.runLoad(5*time.Second, offeredRate, capacity)
			_, inStall := model.runLoad(stall, offeredRate, 0)
			_, inBurst := model.runLoad(500*time.Millisecond, offeredRate*3/2, capacity)
			_, afterBurst := model.runLoad(3*time.Second, offeredRate, capacity)
			_, inSecondStall := model.runLoad(min(stall, time.Second), offeredRate, 0)
			_, inCatchUp := model.runLoad(30*time.Second, offeredRate, capacity)
			if counts := [...]int64{inStall, inBurst, afterBurst, inSecondStall, inCatchUp}; counts != [len(counts)]int64{} {
				t.Errorf("stall %s: refusals by phase = %v, expected none", stall, counts)
			}
		})
	}
}

func TestLatencyStepWithJitterRefusesNothing(t *testing.T) {
	const offeredRate, capacity, jitter = 20, 40, 30 * time.Millisecond
	model := newLoadModel(1, 0)
	// The jitter raises the latency of one second in three, before and after the step.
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
	model := newLoadModel(1, 0)
	model.minLatency = 5 * time.Millisecond
	model.clients[0].queue.config.GetRoundTripTime = func() time.Duration { return model.minLatency }
	return model
}

func TestRisingRoundTripTimeDelaysNothing(t *testing.T) {
	const offeredRate, capacity = 5, 10
	model := newLinkModel()
	model.runLoad(10*time.Second, offeredRate, capacity)
	for range time.Minute / sampleInterval {
		model.minLatency += 2 * time.Millisecond
		if _, refusedCount := model.runLoad(sampleInterval, offeredRate, capacity); refusedCount > 0 || model.getP99() > model.minLatency {
			t.Fatalf("refused %d requests at a p99 of %s, expected none at %s", refusedCount, model.getP99(), model.minLatency)
		}
	}
	if _, refusedCount := model.runLoad(13*time.Second, 4*capacity, capacity); refusedCount == 0 {
		t.Error("refused nothing at four times the capacity")
	}
	if model.runLoad(13*time.Second, 4*capacity, capacity); !model.isOverloaded() {
		t.Error("isOverloaded = false at four times the capacity")
	}
}

// A step of 700 ms exceeds the ping timeout, so it begins with the stall of a reconnection.
func TestRefusalsEndAfterAStallThatLeavesTheLinkDelayed(t *testing.T) {
	const offeredRate, capacity = 1, 10
	model := newLinkModel()
	model.runLoad(10*time.Second, offeredRate, capacity)
	model.minLatency = 700 * time.Millisecond
	if model.runLoad(2700*time.Millisecond, offeredRate, 0); !model.isOverloaded() {
		t.Fatal("isOverloaded = false after the stall")
	}
	if _, refusedCount := model.runLoad(time.Minute, offeredRate, capacity); refusedCount > offeredRate {
		t.Errorf("refused %d requests after the stall, expected at most those of its first step", refusedCount)
	}
}

func TestSharedStallThatEndsEarlierElsewhereRefusesNothing(t *testing.T) {
	const offeredRate, capacity = 5, 10
	model, isStallShared := newLoadModel(1, 0), true
	model.clients[0].queue.config.IsStallShared = func() bool { return isStallShared }
	model.runLoad(5*time.Second, offeredRate, capacity)
	model.runLoad(3*time.Second, offeredRate, 0)
	isStallShared = false
	if _, refusedCount := model.runLoad(300*time.Millisecond, offeredRate, 0); refusedCount > 0 {
		t.Errorf("refused %d requests, expected none", refusedCount)
	}
	if _, refusedCount := model.runLoad(time.Second, offeredRate, 0); refusedCount == 0 {
		t.Error("refused nothing while other resources were served")
	}
}

// The disks of the slow resource are saturated by other work, so no window lowers its latency.
func TestResourceFarSlowerThanItsPeersHoldsFewRequests(t *testing.T) {
	const offeredRate, capacity = 2, 20
	slow, fast := newLoadModel(1, 0), newLoadModel(1, 0)
	fast.clients[0].queue.config.Group = slow.clients[0].queue.config.Group
	runBoth := func(duration time.Duration) (refusedCount int64) {
		for range duration / sampleInterval {
			_, refusedBySlow := slow.runLoad(sampleInterval, offeredRate, capacity)
			_, refusedByFast := fast.runLoad(sampleInterval, offeredRate, capacity)
			refusedCount += refusedBySlow + refusedByFast
		}
		return refusedCount
	}
	runBoth(5 * time.Second)
	for slow.minLatency < 1500*time.Millisecond {
		slow.minLatency += 50 * time.Millisecond
		runBoth(sampleInterval)
	}
	if runBoth(5 * time.Second); slow.clients[0].pendingCount > 2*degradedCost || fast.clients[0].refusedCount > 0 {
		t.Errorf("%d requests are pending, and the peer refused %d; expected at most %d and none",
			slow.clients[0].pendingCount, fast.clients[0].refusedCount, 2*degradedCost)
	}
	slow.minLatency = 0
	runBoth(time.Second)
	if refusedCount := runBoth(5 * time.Second); refusedCount > 0 {
		t.Errorf("refused %d requests after the recovery, expected none", refusedCount)
	}
}

// The gateway reads replies for 10 ms in every 150, so some latencies are low, and no window lowers the others.
func TestWindowOfADescheduledGatewayDoesNotCollapse(t *testing.T) {
	const offeredRate, pause, burst = 2, 140 * time.Millisecond, 10 * time.Millisecond
	model := newLoadModel(6, 0)
	delay := new(atomic.Int64)
	delay.Store(int64(pause / 2))
	for _, client := range model.clients {
		client.queue.schedulingDelay = delay
	}
	model.minLatency = 5 * time.Millisecond
	model.runLoad(5*time.Second, offeredRate, offeredRate/2)
	cycle := pauseCycle{pause, burst, 1000}
	model.runCycles(15*time.Second, offeredRate, cycle)
	if completed, refused := model.runCycles(time.Minute, offeredRate, cycle); refused > 0 {
		t.Errorf("completed %d requests and refused %d, expected no refusal", completed, refused)
	}
}

// The resource loses over a quarter of its time in pauses of 100 to 300 ms, and has capacity to spare. Its latency
// is too high for a window of mean throughput times target latency to keep up.
func TestOverloadOfADistantResourceEndsDespitePauses(t *testing.T) {
	const offeredRate, capacity, maxRefusedPerMille = 2, 8, 10
	for _, latency := range []time.Duration{25 * time.Millisecond, 40 * time.Millisecond} {
		model, random := newLoadModel(1, 0), rand.New(rand.NewPCG(1, 2))
		model.minLatency = latency
		model.runLoad(5*time.Second, offeredRate, capacity)
		if model.runLoad(5*time.Second, offeredRate, offeredRate/2); !model.isOverloaded() {
			t.Fatalf("latency %s: isOverloaded = false at twice the capacity", latency)
		}
		runCycles := func(cycleCount int) (completedCount, refusedCount int64) {
			for range cycleCount {
				pause, burst := time.Duration(100+random.IntN(200))*time.Millisecond, time.Duration(250+random.IntN(500))*time.Millisecond
				completed, refused := model.runCycles(pause+burst, offeredRate, pauseCycle{pause, burst, capacity})
				completedCount, refusedCount = completedCount+completed, refusedCount+refused
			}
			return completedCount, refusedCount
		}
		runCycles(15)
		if completed, refused := runCycles(150); refused*1000 > completed*maxRefusedPerMille {
			t.Errorf("latency %s: completed %d requests and refused %d, expected at most %d in 1000", latency, completed, refused, maxRefusedPerMille)
		}
	}
}

// K56: the window must hold more than the mean throughput times the target latency.
func TestOverloadEndsDespitePausesOfHalfOfTheTime(t *testing.T) {
	const offeredRate, burstCapacity = 3, 10
	model, cycle := newLoadModel(1, 0), pauseCycle{100 * time.Millisecond, 100 * time.Millisecond, burstCapacity}
	model.minLatency = 40 * time.Millisecond
	model.runLoad(5*time.Second, burstCapacity/10, burstCapacity)
	if model.runLoad(10*time.Second, 2*burstCapacity, burstCapacity); !model.isOverloaded() {
		t.Fatal("isOverloaded = false at twice the capacity")
	}
	model.runCycles(10*time.Second, offeredRate, cycle)
	if completed, refused := model.runCycles(20*time.Second, offeredRate, cycle); refused > 0 {
		t.Errorf("at 60%% of the mean capacity, %d requests completed and %d were refused, expected no refusal", completed, refused)
	}
}

// K56: in a large cluster, each queue has a few dozen requests a second. The resource is half busy, its
// latency varies around 25 ms, and it loses half of its time in pauses of 100 to 300 ms.
func TestSmallQueuesWithRandomArrivalsAndPausesRefuseAlmostNothing(t *testing.T) {
	const offeredRate, burstCapacity, meanLatency, maxRefusedPerMille = 2, 8, 25 * time.Millisecond, 1
	for _, queueCount := range []int{12, 48} {
		model := newRandomLoadModel(queueCount, 2)
		model.minLatency = meanLatency
		model.runLoad(3*time.Second, offeredRate, burstCapacity)
		if model.runLoad(5*time.Second, 2*burstCapacity, burstCapacity); !model.isOverloaded() {
			t.Fatalf("queueCount %d: isOverloaded = false at twice the capacity", queueCount)
		}
		runCycles := func(cycleCount int) (completedCount, refusedCount int64) {
			for range cycleCount {
				_, refused := model.runLoad(time.Duration(100+model.random.IntN(200))*time.Millisecond, offeredRate, 0)
				refusedCount += refused
				for range 5 + model.random.IntN(10) {
					model.minLatency = time.Duration((1 + model.random.ExpFloat64()) / 2 * float64(meanLatency))
					completed, refused := model.runLoad(20*time.Millisecond, offeredRate, burstCapacity)
					completedCount, refusedCount = completedCount+completed, refusedCount+refused
				}
			}
			return completedCount, refusedCount
		}
		runCycles(5)
		if completed, refused := runCycles(100); refused*1000 > completed*maxRefusedPerMille {
			t.Errorf("queueCount %d: completed %d requests and refused %d, expected at most %d in 1000", queueCount, completed, refused, maxRefusedPerMille)
		}
	}
}
