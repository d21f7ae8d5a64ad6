package admission

import (
	"sync/atomic"
	"testing"
	"time"
)

// A model gateway runs eventsPerStep events in each millisecond. A refusal is one event, and a served request two.
const eventsPerStep, eventsPerCompletion = 200, 2

// saturatedGateway has connections that all send again at once.
type saturatedGateway struct {
	queue *Queue
	pacer RefusalPacer
	step  int
	// runnable holds the connections that wait for the CPU, and delayed those that await their refusal, by step.
	runnable []Ticket
	delayed  map[int][]Ticket
}

func newSaturatedGateway() *saturatedGateway {
	const connectionCount = 8192
	return &saturatedGateway{queue: NewFixedQueue(minLimit), runnable: make([]Ticket, connectionCount), delayed: map[int][]Ticket{}}
}

func (g *saturatedGateway) runSteps(stepCount int, ownerCost *atomic.Int32) (completionCount int) {
	for end := g.step + stepCount; g.step < end; g.step++ {
		now := time.Duration(g.step) * time.Millisecond
		g.runnable = append(g.runnable, g.delayed[g.step]...)
		delete(g.delayed, g.step)
		if now%sampleInterval == 0 {
			g.pacer.updateDelay(len(g.runnable) > eventsPerStep)
		}
		for range min(eventsPerStep, len(g.runnable)) {
			var isAdmitted bool
			ticket, delay := g.runnable[0], time.Duration(0)
			g.runnable = g.runnable[1:]
			if ticket.GetQueue() != nil {
				ticket.releaseAt(now, nil)
				g.pacer.RecordResponse(false)
				completionCount++
			} else if ticket, isAdmitted = g.queue.tryAdmitAt(now, ownerCost, 1); !isAdmitted {
				delay = g.pacer.RecordResponse(true)
			}
			nextStep := g.step + 1 + int(delay.Milliseconds())
			g.delayed[nextStep] = append(g.delayed[nextStep], ticket)
		}
	}
	return completionCount
}

func TestRefusalsDoNotStarveASaturatedGateway(t *testing.T) {
	const warmupSteps, measuredSteps, maxWaitSteps = 5_000, 10_000, 10
	for name, ownerCost := range map[string]*atomic.Int32{"many users": nil, "one user": new(atomic.Int32)} {
		gateway := newSaturatedGateway()
		gateway.runSteps(warmupSteps, ownerCost)
		completionCount := gateway.runSteps(measuredSteps, ownerCost)
		if capacity := measuredSteps * eventsPerStep / eventsPerCompletion; completionCount < capacity*90/100 {
			t.Errorf("%s: completed %d requests, expected at least 90%% of %d", name, completionCount, capacity)
		}
		if waitSteps := len(gateway.runnable) / eventsPerStep; waitSteps > maxWaitSteps {
			t.Errorf("%s: another user's request would wait %d ms for the CPU, expected at most %d", name, waitSteps, maxWaitSteps)
		}
	}
}

func TestAdaptiveLimitDoesNotStarveASaturatedGateway(t *testing.T) {
	const warmupSteps, measuredSteps = 20_000, 10_000
	gateway := newSaturatedGateway()
	gateway.queue = NewQueue(Config{MinLimit: minLimit})
	gateway.runSteps(warmupSteps, nil)
	completionCount := gateway.runSteps(measuredSteps, nil)
	if capacity := measuredSteps * eventsPerStep / eventsPerCompletion; completionCount < capacity*85/100 {
		t.Errorf("completed %d requests, expected at least 85%% of %d", completionCount, capacity)
	}
}

func TestGatewayWithSpareCPURefusesAtOnce(t *testing.T) {
	var pacer RefusalPacer
	for range 100 {
		if delay := pacer.RecordResponse(true); delay != 0 {
			t.Fatalf("delay = %s, expected none", delay)
		}
		pacer.updateDelay(false)
	}
}
