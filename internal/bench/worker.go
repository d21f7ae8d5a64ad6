package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/bench/report"
)

const (
	maxStartsPerIteration = 128
	maxPollWait           = 50 * time.Millisecond
	sampleBatchSize       = 256
	// A worker above minTickedRate wakes once per tick instead of once per event.
	// That saves CPU and adds up to two ticks to the measured latency.
	// So does a worker of a closed loop from minTickedConnections on.
	minTickedRate        = 5000
	minTickedConnections = 256
	tickInterval         = 500 * time.Microsecond
	// One operation in warmConnectionStride opens a spare connection, so that a
	// later latency spike does not cause a burst of TCP handshakes.
	warmConnectionStride = 12
)

var errNotSent = errors.New("requests timed out before a connection became free")

// worker schedules the operations of one stream on its own connections.
type worker struct {
	run    *run
	phase  *phase
	stream stream
	driver driver

	connections []connection
	// Connections below usedCount have carried an operation; idle holds those
	// that carry none now.
	usedCount int
	idle      idlePool

	nextScheduled time.Time
	nextOperation operation
	startCount    int
	samples       []report.Sample
	lastFlush     time.Time
}

// runWorker returns when the phase is over and no operation is in progress.
func (r *run) runWorker(ctx context.Context, p *phase, s stream) {
	w := &worker{run: r, phase: p, stream: s, connections: make([]connection, s.maxConnections), nextScheduled: time.Now()}
	w.idle = newIdlePool(len(r.endpoints))
	var err error
	if w.driver, err = s.newDriver(w); err != nil {
		r.abort(err)
		return
	}
	defer w.driver.closeConnections()
	defer w.flushSamples()
	w.advanceSchedule()
	for {
		iterationStart := time.Now()
		isScheduling := ctx.Err() == nil && w.nextScheduled.Before(p.end)
		if isScheduling {
			w.startDueOperations(iterationStart)
		} else if w.idle.count == w.usedCount {
			return
		}
		w.waitForWork(iterationStart, isScheduling)
		if len(w.samples) >= sampleBatchSize || iterationStart.Sub(w.lastFlush) >= maxPollWait {
			w.flushSamples()
		}
	}
}

// advanceSchedule draws the next Poisson arrival. A closed loop is always due.
func (w *worker) advanceSchedule() {
	peakFraction := 1 + w.phase.burstFraction
	for w.stream.rate > 0 {
		w.nextScheduled = w.nextScheduled.Add(time.Duration(rand.ExpFloat64() / (w.stream.rate * peakFraction) * float64(time.Second)))
		if rand.Float64()*peakFraction < w.phase.computeRateFraction(w.nextScheduled) {
			return
		}
	}
}

func (w *worker) hasFreeConnection() bool {
	return w.idle.count > 0 || w.usedCount < len(w.connections)
}

func (w *worker) startDueOperations(now time.Time) {
	if w.stream.rate == 0 {
		w.nextScheduled = now
	}
	w.dropExpiredOperations(now)
	for range maxStartsPerIteration {
		if w.nextScheduled.After(now) || !w.nextScheduled.Before(w.phase.end) || !w.hasFreeConnection() {
			return
		}
		op := &w.nextOperation
		op.Scheduled, op.Sent, op.deadline = w.nextScheduled, now, now.Add(w.run.config.Timeout)
		w.stream.beginOperation(op)
		index := w.acquireConnection(op)
		// The swap keeps the reusable memory of both operations.
		w.connections[index].op, *op = *op, w.connections[index].op
		if router := w.run.router; router != nil {
			w.connections[index].routedEndpoint = router.addRequest(w.connections[index].endpointNumber)
		}
		w.driver.startOperation(index)
		w.advanceSchedule()
	}
}

// dropExpiredOperations counts the backlog older than QueueTimeout as rejected, or else that older than Timeout as failed.
func (w *worker) dropExpiredOperations(now time.Time) {
	timeout, outcome, sampleCount := w.run.config.Timeout, report.Failed, len(w.samples)
	if w.run.config.QueueTimeout > 0 {
		timeout, outcome = w.run.config.QueueTimeout, report.Rejected
	}
	for now.Sub(w.nextScheduled) > timeout && w.nextScheduled.Before(w.phase.end) {
		w.samples = append(w.samples, report.Sample{Kind: w.stream.kind, Outcome: outcome, Scheduled: w.nextScheduled, Completed: now})
		w.advanceSchedule()
	}
	if len(w.samples) > sampleCount && outcome == report.Failed {
		w.run.recordError(errNotSent)
	}
}

// acquireConnection returns an idle or new connection for op.
func (w *worker) acquireConnection(op *operation) int {
	w.startCount++
	needsSpare := w.usedCount < w.stream.warmConnections && w.startCount%warmConnectionStride == 0
	if w.run.router != nil {
		return w.acquireRoutedConnection(op, needsSpare)
	}
	if w.idle.count > 0 && !needsSpare {
		return w.idle.takeConnection()
	}
	return w.addConnection(w.run.config.ShardIndex + int(w.phase.connectionCount.Add(1)))
}

// acquireRoutedConnection replaces an idle connection of another endpoint once the limit is reached.
func (w *worker) acquireRoutedConnection(op *operation, needsSpare bool) int {
	userNumber := w.run.names.getUserNumber(op.object.User)
	if op.Kind == report.Signup {
		userNumber = rand.Uint64()
	}
	endpoint := w.run.router.chooseEndpoint(userNumber)
	if w.idle.hasEndpointConnection(endpoint) && !needsSpare {
		return w.idle.takeEndpointConnection(endpoint)
	}
	if w.usedCount < len(w.connections) {
		return w.addConnection(endpoint)
	}
	index := w.idle.takeConnection()
	w.driver.closeConnection(index)
	w.connections[index].endpointNumber = endpoint
	return index
}

func (w *worker) addConnection(endpointNumber int) int {
	w.connections[w.usedCount].endpointNumber = endpointNumber
	w.usedCount++
	return w.usedCount - 1
}

func (w *worker) releaseConnection(index int) {
	op := &w.connections[index].op
	op.deadline = time.Time{}
	if router := w.run.router; router != nil {
		router.removeRequest(w.connections[index].routedEndpoint)
	}
	w.samples = append(w.samples, op.Sample)
	w.idle.addConnection(index, w.connections[index].endpointNumber)
}

func (w *worker) waitForWork(iterationStart time.Time, isScheduling bool) {
	wait := maxPollWait
	if isScheduling && w.hasFreeConnection() {
		wait = min(time.Until(w.nextScheduled), wait)
		if w.stream.rate >= minTickedRate && w.nextScheduled.After(iterationStart) {
			sleepOnProcessor(tickInterval - time.Since(iterationStart))
			wait = 0
		}
	} else if w.stream.rate == 0 && len(w.connections) >= minTickedConnections {
		sleepOnProcessor(tickInterval - time.Since(iterationStart))
	}
	w.driver.pollCompletions(wait)
}

// sleepOnProcessor keeps the goroutine's processor, which the scheduler would otherwise hand to
// another thread in each tick. time.Sleep would round up to the poller's resolution of 1 ms.
func sleepOnProcessor(duration time.Duration) {
	if duration > 0 {
		timeout := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0) // A signal only shortens the tick.
	}
}

func (w *worker) flushSamples() {
	w.phase.recorder.RecordSamples(w.samples...)
	w.samples, w.lastFlush = w.samples[:0], time.Now()
}
