package admission

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// A model gateway runs eventsPerStep events in each millisecond. A refusal is one event, and a served request two.
const eventsPerStep, eventsPerCompletion = 100, 2

const modelCapacity = eventsPerStep / eventsPerCompletion

// modelEvent is a request that has arrived, or the reply of storage to an admitted one.
type modelEvent struct {
	clients     *clientGroup
	arrivedStep int
	isAdmitted  bool
	// These are used only with a queue. refusal is the outcome of waiter.
	ticket  Ticket
	waiter  *waiter
	refusal error
}

// clientGroup sends rate requests in each step, as far as it has idle connections.
type clientGroup struct {
	rate, idleCount, unsentCount int
	// ownerCount, unless nil, is the counter of the one owner who sends every request.
	ownerCount   *atomic.Int32
	refusedCount int
	// latencySteps holds the latency of each served request.
	latencySteps []int
}

type modelGateway struct {
	gate                CPUGate
	step, eventsPerStep int
	groups              []*clientGroup
	// runnable holds the events that wait for the CPU, and delayed the refusals that have been decided, by step.
	runnable []modelEvent
	delayed  map[int][]*clientGroup
	// awaitingStorage becomes runnable in the next step, unless isStorageStalled.
	awaitingStorage  []modelEvent
	isStorageStalled bool
	admittedCount    int64
	// storageCapacity, unless zero, bounds the replies of a step. queue then stands in front of storage, and holds queued.
	storageCapacity int
	queue           *Queue
	queued          []modelEvent
	// finished holds the replies and refusals of storage, which an event loop runs before new requests.
	finished []modelEvent
}

func newModelGateway(groups ...*clientGroup) *modelGateway {
	return &modelGateway{groups: groups, eventsPerStep: eventsPerStep, delayed: map[int][]*clientGroup{}}
}

func (g *modelGateway) runSteps(stepCount int) {
	for _, group := range g.groups {
		group.refusedCount, group.latencySteps = 0, nil
	}
	for end := g.step + stepCount; g.step < end; g.step++ {
		for _, group := range g.delayed[g.step] {
			group.idleCount++
		}
		delete(g.delayed, g.step)
		if g.queue != nil {
			g.runStorage()
		} else if !g.isStorageStalled {
			g.runnable, g.awaitingStorage = append(g.runnable, g.awaitingStorage...), g.awaitingStorage[:0]
		}
		for _, group := range g.groups {
			for group.unsentCount += group.rate; min(group.unsentCount, group.idleCount) > 0; group.unsentCount-- {
				group.idleCount--
				g.runnable = append(g.runnable, modelEvent{clients: group, arrivedStep: g.step})
			}
		}
		if time.Duration(g.step)*time.Millisecond%sampleInterval == 0 {
			g.gate.takeSample(g.admittedCount)
		}
		finishedCount := min(g.eventsPerStep, len(g.finished))
		for _, event := range g.finished[:finishedCount] {
			g.runEvent(event)
		}
		g.finished = g.finished[finishedCount:]
		for range min(g.eventsPerStep-finishedCount, len(g.runnable)) {
			g.runEvent(g.runnable[0])
			g.runnable = g.runnable[1:]
		}
	}
}

func (g *modelGateway) runEvent(event modelEvent) {
	group, ownerCount := event.clients, event.clients.ownerCount
	if ownerCount == nil {
		ownerCount = new(atomic.Int32)
	}
	switch {
	case event.refusal != nil:
		g.admittedCount--
		g.sendRefusal(group, event.refusal)
	case event.isAdmitted:
		if g.queue != nil {
			event.ticket.releaseAt(g.getTime(), nil)
		}
		g.gate.RecordResponse(nil)
		ownerCount.Add(-1)
		g.admittedCount, group.idleCount = g.admittedCount-1, group.idleCount+1
		group.latencySteps = append(group.latencySteps, g.step-event.arrivedStep)
	case g.gate.RefuseRequest(time.Duration(g.step-event.arrivedStep)*time.Millisecond, ownerCount):
		g.sendRefusal(group, wire.ErrOverloaded)
	case g.queue != nil:
		g.enterQueue(event)
	default:
		ownerCount.Add(1)
		g.admittedCount++
		event.isAdmitted = true
		g.awaitingStorage = append(g.awaitingStorage, event)
	}
}

func (g *modelGateway) getTime() time.Duration { return time.Duration(g.step) * time.Millisecond }

func (g *modelGateway) limitStorage(capacity int) {
	g.storageCapacity, g.queue = capacity, NewQueue(Config{})
	g.queue.createdAt, g.queue.schedulingDelay = time.Time{}, new(atomic.Int64)
}

func (g *modelGateway) enterQueue(event modelEvent) {
	var err error
	if event.ticket, event.waiter, err = g.queue.enterAt(g.getTime(), nil, 1); err != nil {
		g.sendRefusal(event.clients, err)
		return
	}
	g.admittedCount++
	if event.isAdmitted = true; event.waiter == nil {
		g.awaitingStorage = append(g.awaitingStorage, event)
	} else {
		g.queued = append(g.queued, event)
	}
}

// runStorage advances the queue and the storage behind it by one step.
func (g *modelGateway) runStorage() {
	g.queue.schedulingDelay.Store(int64(min(g.gate.meanWait, maxSchedulingDelay)))
	g.queue.closeIntervals(g.getTime())
	for ; len(g.queued) > 0 && g.queued[0].waiter.list == nil; g.queued = g.queued[1:] {
		event := g.queued[0]
		if event.ticket, event.refusal = event.waiter.ticket, event.waiter.err; event.refusal == nil {
			g.awaitingStorage = append(g.awaitingStorage, event)
		} else {
			g.finished = append(g.finished, event)
		}
	}
	replyCount := min(len(g.awaitingStorage), g.storageCapacity)
	g.finished, g.awaitingStorage = append(g.finished, g.awaitingStorage[:replyCount]...), g.awaitingStorage[replyCount:]
}

func (g *modelGateway) sendRefusal(group *clientGroup, refusal error) {
	group.refusedCount++
	responseStep := g.step + 1 + int(g.gate.RecordResponse(refusal).Milliseconds())
	g.delayed[responseStep] = append(g.delayed[responseStep], group)
}

func (g *clientGroup) getP99Steps() int {
	slices.Sort(g.latencySteps)
	return g.latencySteps[len(g.latencySteps)*99/100]
}

func TestRefusalsDoNotStarveASaturatedGateway(t *testing.T) {
	const warmupSteps, measuredSteps = 5_000, 20_000
	for name, ownerCount := range map[string]*atomic.Int32{"many users": nil, "one user": new(atomic.Int32)} {
		maxLatencySteps := 100
		if ownerCount != nil {
			maxLatencySteps = 10
		}
		clients := &clientGroup{rate: 2 * modelCapacity, idleCount: 8192, ownerCount: ownerCount}
		gateway := newModelGateway(clients)
		gateway.runSteps(warmupSteps)
		gateway.runSteps(measuredSteps)
		if minCount := measuredSteps * modelCapacity * 9 / 10; len(clients.latencySteps) < minCount || clients.getP99Steps() > maxLatencySteps {
			t.Errorf("%s: completed %d requests at a p99 of %d ms, expected at least %d at %d ms",
				name, len(clients.latencySteps), clients.getP99Steps(), minCount, maxLatencySteps)
		}
	}
}

func TestFloodOfOneOwnerLeavesTheCPUToOthers(t *testing.T) {
	const maxLatencySteps = 50
	others := &clientGroup{rate: modelCapacity / 2, idleCount: 8192}
	gateway := newModelGateway(others, &clientGroup{rate: 1000, idleCount: 8192, ownerCount: new(atomic.Int32)})
	gateway.runSteps(5_000)
	if gateway.runSteps(20_000); others.refusedCount > 0 || others.getP99Steps() > maxLatencySteps {
		t.Errorf("other owners had %d refusals and a p99 of %d ms, expected none and at most %d ms", others.refusedCount, others.getP99Steps(), maxLatencySteps)
	}
}

// K64: these connections keep the wait for the CPU below minAllowedWait.
func TestModerateFloodOfOneOwnerLeavesTheCPUToOthers(t *testing.T) {
	const maxLatencySteps = 15
	others := &clientGroup{rate: modelCapacity / 10, idleCount: 8192}
	gateway := newModelGateway(others, &clientGroup{rate: 1000, idleCount: 2048, ownerCount: new(atomic.Int32)})
	gateway.runSteps(5_000)
	if gateway.runSteps(10_000); others.refusedCount > 0 || others.getP99Steps() > maxLatencySteps {
		t.Errorf("other owners had %d refusals and a p99 of %d ms, expected none and at most %d ms", others.refusedCount, others.getP99Steps(), maxLatencySteps)
	}
}

func TestModerateFloodThatDelaysNoOtherOwnerIsNotRefused(t *testing.T) {
	flood := &clientGroup{rate: 1000, idleCount: 2048, ownerCount: new(atomic.Int32)}
	if newModelGateway(flood).runSteps(10_000); flood.refusedCount > 0 {
		t.Errorf("refused %d requests, expected none", flood.refusedCount)
	}
}

func TestCatchUpAfterAStallOfStorageRefusesNothing(t *testing.T) {
	for _, connectionCount := range []int{8192, 1 << 20} {
		for _, stallSteps := range []int{1_000, 3_000} {
			clients := &clientGroup{rate: modelCapacity * 8 / 10, idleCount: connectionCount}
			gateway := newModelGateway(clients)
			gateway.runSteps(5_000)
			gateway.isStorageStalled = true
			gateway.runSteps(stallSteps)
			refusedInStall := clients.refusedCount
			gateway.isStorageStalled = false
			if gateway.runSteps(20_000); refusedInStall+clients.refusedCount > 0 {
				t.Errorf("%d connections, stall of %d ms: refused %d requests, expected none", connectionCount, stallSteps, refusedInStall+clients.refusedCount)
			}
		}
	}
}

func TestRefusalsAreDelayedOnlyIfTheCPULimitsTheThroughput(t *testing.T) {
	for name, test := range map[string]struct {
		refusal                   error
		isCPUSaturated, isDelayed bool
	}{
		"spare CPU":         {ErrRefused, false, false},
		"saturated CPU":     {ErrRefused, true, true},
		"saturated storage": {errSaturated, true, false},
	} {
		var pacer refusalPacer
		for range 100 {
			pacer.recordResponse(nil) // This is twice the capacity.
			pacer.recordResponse(test.refusal)
			pacer.updateDelay(test.isCPUSaturated, 0)
		}
		if delay := pacer.recordResponse(test.refusal); delay > 0 != test.isDelayed {
			t.Errorf("%s: delay = %s, expected a delay: %t", name, delay, test.isDelayed)
		}
	}
}

func TestClosedLoopOnASlowGatewayIsNotRefused(t *testing.T) {
	const connectionCount, slowEventsPerStep = 512, 4
	for name, initialFloodRate := range map[string]int{"calm start": 0, "after an overload": 10} {
		clients, flood := &clientGroup{rate: 100, idleCount: connectionCount}, &clientGroup{rate: initialFloodRate, idleCount: 8192}
		gateway := newModelGateway(clients, flood)
		gateway.eventsPerStep = slowEventsPerStep
		gateway.runSteps(10_000)
		flood.rate, flood.unsentCount = 0, 0
		gateway.runSteps(10_000)
		if gateway.runSteps(60_000); clients.refusedCount > 0 {
			t.Errorf("%s: refused %d requests and served %d, expected no refusal", name, clients.refusedCount, len(clients.latencySteps))
		}
	}
}

func TestRetriesOfASaturatedResourceAreDelayedWithoutSpareCPU(t *testing.T) {
	var pacer refusalPacer
	pacer.recordResponse(nil)
	for range 5 {
		pacer.recordResponse(errSaturated)
	}
	if delay := pacer.updateDelay(true, 0); delay == 0 {
		t.Error("delay = 0 after 5 refusals for each served request, expected a delay")
	}
}

// Every request of a gateway that is descheduled for longer than minAllowedWait seems overdue, however short its queue is.
func TestRefusalsLeaveADescheduledGatewayBusy(t *testing.T) {
	const pauseSteps, runSteps, cycleCount = 70, 10, 500
	clients := &clientGroup{rate: 100, idleCount: 1024}
	gateway := newModelGateway(clients)
	runCycles := func() (servedCount, refusedCount int) {
		for range cycleCount {
			gateway.eventsPerStep = 0
			gateway.runSteps(pauseSteps)
			gateway.eventsPerStep = eventsPerStep / 3
			gateway.runSteps(runSteps)
			servedCount, refusedCount = servedCount+len(clients.latencySteps), refusedCount+clients.refusedCount
		}
		return servedCount, refusedCount
	}
	runCycles()
	minCount := cycleCount * runSteps * (eventsPerStep / 3) / eventsPerCompletion * 85 / 100
	if servedCount, refusedCount := runCycles(); servedCount < minCount {
		t.Errorf("served %d requests and refused %d, expected to serve at least %d", servedCount, refusedCount, minCount)
	}
}

// Storage refuses nothing at first, which leaves a backlog in the clients. Refusing that backlog saturates the gateway for a while.
func TestBacklogOfSaturatedStorageIsRefusedWithoutDelay(t *testing.T) {
	// Serving storageCapacity and refusing as much takes 90% of the gateway's events.
	const storageCapacity, slowEventsPerStep, catchUpSteps, measuredSteps, maxLatencySteps = 15, 50, 12_000, 10_000, 250
	clients := &clientGroup{rate: storageCapacity / 2, idleCount: 8192}
	gateway := newModelGateway(clients)
	gateway.eventsPerStep = slowEventsPerStep
	gateway.limitStorage(storageCapacity)
	gateway.runSteps(5_000)
	clients.rate = 2 * storageCapacity
	if gateway.runSteps(catchUpSteps); clients.unsentCount > 0 {
		t.Errorf("%d requests wait in the clients, expected none", clients.unsentCount)
	}
	gateway.runSteps(measuredSteps)
	if minCount := measuredSteps * storageCapacity * 99 / 100; len(clients.latencySteps) < minCount || clients.getP99Steps() > maxLatencySteps {
		t.Errorf("served %d requests at a p99 of %d ms, expected at least %d at %d ms", len(clients.latencySteps), clients.getP99Steps(), minCount, maxLatencySteps)
	}
}

// At the first refusal, every waiting request is overdue, and each connection that is answered sends again.
func TestStartOfAnOverloadKeepsTheThroughput(t *testing.T) {
	const connectionCount, slowEventsPerStep, measuredSteps = 8192, 30, 5_000
	clients := &clientGroup{rate: slowEventsPerStep / eventsPerCompletion / 2, idleCount: connectionCount}
	gateway := newModelGateway(clients)
	gateway.eventsPerStep = slowEventsPerStep
	gateway.runSteps(5_000)
	clients.rate = slowEventsPerStep
	gateway.runSteps(measuredSteps)
	if minCount := measuredSteps * slowEventsPerStep / eventsPerCompletion * 8 / 10; len(clients.latencySteps) < minCount {
		t.Errorf("served %d requests, expected at least %d", len(clients.latencySteps), minCount)
	}
}

// Each pause exceeds minAllowedWait, but the CPU suffices for the load that remains.
func TestRefusalsEndDespitePausesOfTheGateway(t *testing.T) {
	const pauseSteps, runSteps = 50, 250
	clients := &clientGroup{rate: 2 * modelCapacity, idleCount: 8192}
	gateway := newModelGateway(clients)
	gateway.runSteps(5_000)
	clients.rate, clients.unsentCount = modelCapacity/2, 0
	runCycles := func(cycleCount int) (refusedCount int) {
		for range cycleCount {
			gateway.eventsPerStep = 0
			gateway.runSteps(pauseSteps)
			gateway.eventsPerStep = eventsPerStep
			gateway.runSteps(runSteps)
			refusedCount += clients.refusedCount
		}
		return refusedCount
	}
	runCycles(6)
	if refusedCount := runCycles(100); refusedCount > 0 {
		t.Errorf("refused %d requests from 2 s after the overload, expected none", refusedCount)
	}
}
