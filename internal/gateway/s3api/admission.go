package s3api

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

const (
	admissionInterval = 100 * time.Millisecond
	// targetLatency is the mean latency of admitted requests during an overload,
	// unless twice the backend's unloaded latency is more.
	targetLatency = 30 * time.Millisecond
	// overloadDelay is how long a queue must persist before requests are
	// refused. It exceeds a failover, whose queue drains by itself.
	overloadDelay = 3 * time.Second
	// recoveryDelay is how long no request is refused before an overload ends.
	recoveryDelay = time.Second
	// smoothingFactor weights the newest interval in a moving average.
	smoothingFactor = 0.2
	// capacityDecay forgets the highest throughput over about ten seconds. A limit
	// that followed every dip would lower the throughput, and so itself, further.
	capacityDecay = 0.99
	// settlingTime is how long the moving averages take to follow a change.
	settlingTime = time.Second
	// drainingRatio is the fraction of its peak below which a queue is draining.
	drainingRatio = 0.5
)

// limiter bounds concurrency. It refuses and never queues.
type limiter struct {
	limit    atomic.Int64
	inFlight atomic.Int64
	// releaseCount and refusalCount are reset by whoever adapts the limit.
	releaseCount, refusalCount atomic.Int64
}

func (l *limiter) tryAcquire() bool {
	if l.inFlight.Add(1) <= l.limit.Load() {
		return true
	}
	l.inFlight.Add(-1)
	l.refusalCount.Add(1)
	return false
}

// refuseIfFull is a cheap preliminary to tryAcquire.
func (l *limiter) refuseIfFull() (isRefused bool) {
	if isRefused = l.countInFlight() >= l.limit.Load(); isRefused {
		l.refusalCount.Add(1)
	}
	return isRefused
}

// release does nothing on a nil limiter.
func (l *limiter) release() {
	if l != nil {
		l.inFlight.Add(-1)
		l.releaseCount.Add(1)
	}
}

func (l *limiter) countInFlight() int64 { return l.inFlight.Load() }

// adaptiveLimiter admits everything until a queue persists, and then as many
// requests as the backend completes in targetLatency. By Little's law that keeps
// the backend saturated at that latency, whatever its capacity is.
type adaptiveLimiter struct {
	limiter
	minLimit int64

	// The remaining fields belong to adaptLimit.
	requestsPerSecond, capacityPerSecond float64
	// shortQueueTime is how long at most minLimit requests have been in flight.
	shortQueueTime time.Duration
	// unloadedLatencySeconds is the lowest latency since shortQueueTime last
	// exceeded settlingTime.
	unloadedLatencySeconds float64
	// queueLength is the smoothed number in flight, and peakQueueLength its
	// maximum during transitionTime.
	queueLength, peakQueueLength float64
	isOverloaded                 bool
	// transitionTime is how long the evidence has contradicted isOverloaded.
	transitionTime time.Duration
}

func (l *adaptiveLimiter) start(ctx context.Context, minLimit int64) {
	l.minLimit = minLimit
	l.limit.Store(math.MaxInt64)
	go func() {
		for ticks := time.Tick(admissionInterval); ctx.Err() == nil; <-ticks {
			l.adaptLimit()
		}
	}()
}

// adaptLimit accounts for one admissionInterval.
func (l *adaptiveLimiter) adaptLimit() {
	limit := l.estimateLimit()
	hasExcess := l.refusalCount.Swap(0) > 0 || l.queueLength > float64(limit)
	l.peakQueueLength = max(l.peakQueueLength, l.queueLength)

	l.transitionTime += admissionInterval
	if l.isOverloaded {
		l.isOverloaded = hasExcess || l.transitionTime < recoveryDelay
	} else if l.transitionTime >= overloadDelay {
		l.isOverloaded = hasExcess && l.queueLength >= drainingRatio*l.peakQueueLength
	}
	if hasExcess == l.isOverloaded || l.transitionTime >= overloadDelay {
		l.transitionTime, l.peakQueueLength = 0, 0
	}
	if !l.isOverloaded {
		limit = math.MaxInt64
	}
	l.limit.Store(limit)
}

// estimateLimit updates the averages and returns the limit for an overload.
func (l *adaptiveLimiter) estimateLimit() int64 {
	throughput := float64(l.releaseCount.Swap(0)) / admissionInterval.Seconds()
	l.requestsPerSecond += smoothingFactor * (throughput - l.requestsPerSecond)
	l.capacityPerSecond = max(l.requestsPerSecond, capacityDecay*l.capacityPerSecond)
	l.queueLength += smoothingFactor * (float64(l.countInFlight()) - l.queueLength)
	latencySeconds := l.queueLength / max(1, l.requestsPerSecond)
	if l.shortQueueTime += admissionInterval; l.countInFlight() > l.minLimit {
		l.shortQueueTime = 0
	}
	if l.shortQueueTime >= settlingTime || latencySeconds < l.unloadedLatencySeconds {
		l.unloadedLatencySeconds = latencySeconds
	}
	return max(l.minLimit, int64(l.capacityPerSecond*max(targetLatency.Seconds(), 2*l.unloadedLatencySeconds)))
}
