package admission

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

func (q *Queue) isOverloaded() bool { return q.shedder.allowedWait > 0 || q.hasOutage }

// modelClient sends requests through a Queue.
type modelClient struct {
	queue *Queue
	// startedAt is the model's time at which the queue was created.
	startedAt time.Duration
	// weight is the client's part of the offered rate.
	weight int64
	// ownerCost, unless nil, is the counter of the one owner who sends every request.
	ownerCost *atomic.Int32
	// connectionCount, unless zero, bounds pendingCount. The other requests wait in the client.
	connectionCount, pendingCount int64
	// unsentWeight is the number of those, times the model's total weight.
	unsentWeight int64
	// waiters has one element for each list of the queue.
	waiters      [2][]modelRequest
	refusedCount int64
}

type modelRequest struct {
	client *modelClient
	waiter *waiter
	ticket Ticket
	// sentAt is when the request reached the queue, and admittedAt when it passed the window.
	sentAt, admittedAt time.Duration
}

// loadModel offers requests to queues in front of one backend of fixed capacity.
type loadModel struct {
	clients []*modelClient
	elapsed time.Duration
	// active holds the requests in the backend, oldest first.
	active []modelRequest
	// minLatency is the time that each request takes in any case.
	minLatency time.Duration
	// With hasGroupCommit, the backend takes all active requests at once, and completes them together
	// after minLatency and the time that its capacity needs.
	hasGroupCommit bool
	groupSize      int
	groupEndsAt    time.Duration
	// random, unless nil, makes the arrivals a Poisson process.
	random *rand.Rand
	// latencies belong to the requests that the latest runLoad has completed.
	latencies []time.Duration
}

// newLoadModel returns a model with queueCount queues, whose intervals are out of phase.
func newLoadModel(queueCount int, connectionCount int64) *loadModel {
	model, group := new(loadModel), new(Group)
	for index := range queueCount {
		client := &modelClient{queue: NewQueue(Config{Group: group}), weight: int64(1 + index%3)}
		client.startedAt = -sampleInterval * time.Duration(index) / time.Duration(queueCount)
		client.queue.createdAt = time.Time{}.Add(client.startedAt)
		model.clients = append(model.clients, client)
	}
	for _, client := range model.clients {
		client.connectionCount = connectionCount * client.weight / model.sumWeights()
	}
	return model
}

// newRandomLoadModel returns a model whose arrivals are a Poisson process.
func newRandomLoadModel(queueCount int, seed uint64) *loadModel {
	model := newLoadModel(queueCount, 0)
	model.random = rand.New(rand.NewPCG(1, seed))
	for _, client := range model.clients {
		client.weight *= 100 // drawArrivalGap rounds to whole weights.
	}
	return model
}

func (m *loadModel) sumWeights() (totalWeight int64) {
	for _, client := range m.clients {
		totalWeight += client.weight
	}
	return totalWeight
}

func (m *loadModel) isOverloaded() bool {
	return slices.ContainsFunc(m.clients, func(client *modelClient) bool { return client.queue.isOverloaded() })
}

func (m *loadModel) getP99() time.Duration {
	slices.Sort(m.latencies)
	return m.latencies[len(m.latencies)*99/100]
}

// runLoad advances in steps of 1 ms. Rates are in requests per step.
func (m *loadModel) runLoad(duration time.Duration, offeredRate, capacity int64) (completed, refused int64) {
	totalWeight := m.sumWeights()
	for _, client := range m.clients {
		refused -= client.refusedCount
	}
	m.latencies = m.latencies[:0]
	for end := m.elapsed + duration; m.elapsed < end; m.elapsed += time.Millisecond {
		for _, client := range m.clients {
			client.queue.closeIntervals(m.elapsed - client.startedAt)
			m.collectWaiters(client)
			client.unsentWeight += offeredRate * client.weight
			for ; client.unsentWeight >= totalWeight && (client.connectionCount == 0 || client.pendingCount < client.connectionCount); client.unsentWeight -= m.drawArrivalGap(totalWeight) {
				m.sendRequest(client)
			}
		}
		for range m.countCompletions(capacity) {
			request := &m.active[0]
			request.ticket.releaseAt(m.elapsed-request.client.startedAt, nil)
			request.client.pendingCount--
			m.latencies, m.active = append(m.latencies, m.elapsed-request.sentAt), m.active[1:]
		}
	}
	for _, client := range m.clients {
		refused += client.refusedCount
	}
	return int64(len(m.latencies)), refused
}

func (m *loadModel) drawArrivalGap(meanGap int64) int64 {
	if m.random == nil {
		return meanGap
	}
	return int64(m.random.ExpFloat64()*float64(meanGap) + 0.5)
}

func (m *loadModel) sendRequest(client *modelClient) {
	ticket, queued, err := client.queue.enterAt(m.elapsed-client.startedAt, client.ownerCost, 1)
	request := modelRequest{client: client, waiter: queued, ticket: ticket, sentAt: m.elapsed, admittedAt: m.elapsed}
	switch {
	case err != nil:
		client.refusedCount++
		return
	case queued == nil:
		m.active = append(m.active, request)
	case queued.isCounted:
		client.waiters[0] = append(client.waiters[0], request)
	default:
		client.waiters[1] = append(client.waiters[1], request)
	}
	client.pendingCount++
}

func (m *loadModel) collectWaiters(client *modelClient) {
	for index, waiters := range client.waiters {
		for ; len(waiters) > 0 && waiters[0].waiter.list == nil; waiters = waiters[1:] {
			if request := waiters[0]; request.waiter.err == nil {
				request.ticket, request.admittedAt = request.waiter.ticket, m.elapsed
				m.active = append(m.active, request)
			} else {
				client.refusedCount, client.pendingCount = client.refusedCount+1, client.pendingCount-1
			}
		}
		client.waiters[index] = waiters
	}
}

func (m *loadModel) countCompletions(capacity int64) (count int) {
	if !m.hasGroupCommit {
		for count < min(int(capacity), len(m.active)) && m.elapsed-m.active[count].admittedAt >= m.minLatency {
			count++
		}
		return count
	}
	if capacity > 0 && m.elapsed >= m.groupEndsAt {
		count, m.groupSize = m.groupSize, len(m.active)-m.groupSize
		m.groupEndsAt = m.elapsed + m.minLatency + time.Duration(m.groupSize)*time.Millisecond/time.Duration(capacity)
	}
	return count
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
