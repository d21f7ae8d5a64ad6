package s3api

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

const (
	admissionInterval = 100 * time.Millisecond
	// targetLatency is the mean latency of admitted requests during an overload.
	targetLatency = 100 * time.Millisecond
	// overloadDelay is how long a queue must persist before requests are
	// refused. It exceeds a failover, whose queue drains by itself.
	overloadDelay = 2 * time.Second
	// recoveryDelay is how long no request is refused before an overload ends.
	recoveryDelay = time.Second
	// smoothingFactor weights the newest interval in the mean throughput.
	smoothingFactor = 0.2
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
	requestsPerSecond float64
	isOverloaded      bool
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
	throughput := float64(l.releaseCount.Swap(0)) / admissionInterval.Seconds()
	l.requestsPerSecond += smoothingFactor * (throughput - l.requestsPerSecond)
	limit := max(l.minLimit, int64(l.requestsPerSecond*targetLatency.Seconds()))
	hasExcess := l.refusalCount.Swap(0) > 0 || l.countInFlight() > limit

	l.transitionTime += admissionInterval
	if hasExcess == l.isOverloaded {
		l.transitionTime = 0
	} else if l.transitionTime >= overloadDelay || l.isOverloaded && l.transitionTime >= recoveryDelay {
		l.isOverloaded, l.transitionTime = hasExcess, 0
	}
	if !l.isOverloaded {
		limit = math.MaxInt64
	}
	l.limit.Store(limit)
}
