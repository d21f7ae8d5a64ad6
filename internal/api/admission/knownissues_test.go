package admission

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestKnownIssueOverloadBehindASlowLinkIsRefusedLate(t *testing.T) {
	const offeredRate, capacity, latency, expectedDelay = 2, 4, 1200 * time.Millisecond, 5 * time.Second
	model := newLinkModel()
	model.minLatency = latency
	model.runLoad(10*time.Second, offeredRate, capacity)
	_, refused := model.runLoad(expectedDelay, 2*capacity, capacity)
	testutil.ExpectKnownIssue(t, "K62", refused == 0, "expected a refusal within %s at twice the capacity behind a link of %s", expectedDelay, latency)
}

// The flood's connections hold 40 ms of work, which is too little to close the window.
func TestKnownIssueFloodWithinTheTargetLatencyDelaysOtherOwners(t *testing.T) {
	const capacity, floodConnectionCount, maxLatency = 10, 400, 20 * time.Millisecond
	model := newLoadModel(1, 0)
	ordinary := model.clients[0]
	flood := &modelClient{queue: ordinary.queue, weight: 100, ownerCost: new(atomic.Int32), connectionCount: floodConnectionCount}
	model.clients = append(model.clients, flood)
	model.runLoad(10*time.Second, 101, capacity)
	index := slices.IndexFunc(model.active, func(request modelRequest) bool { return request.client == ordinary })
	latency := model.elapsed - model.active[index].sentAt
	testutil.ExpectKnownIssue(t, "K64", latency > maxLatency, "a request of another owner has waited for %s, expected at most %s", latency, maxLatency)
}

// Even at maxRefusalDelay, so many connections are refused more often than once in responsesPerRefusal responses.
func TestKnownIssueRefusalsOfManyConnectionsStarveASlowGateway(t *testing.T) {
	const slowEventsPerStep, measuredSteps = 30, 10_000
	clients := &clientGroup{rate: slowEventsPerStep, idleCount: 8192}
	gateway := newModelGateway(clients)
	gateway.eventsPerStep = slowEventsPerStep
	gateway.runSteps(5_000)
	gateway.runSteps(measuredSteps)
	servedPercent := 100 * len(clients.latencySteps) / (measuredSteps * slowEventsPerStep / eventsPerCompletion)
	testutil.ExpectKnownIssue(t, "K57", servedPercent < 90, "served %d%% of the capacity at twice that load, expected at least 90%%", servedPercent)
}
