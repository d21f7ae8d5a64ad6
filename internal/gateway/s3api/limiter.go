package s3api

import "sync/atomic"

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
