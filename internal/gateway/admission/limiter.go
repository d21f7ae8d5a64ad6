package admission

import "sync/atomic"

// Limiter bounds concurrency. It refuses and never queues.
type Limiter struct {
	limit    atomic.Int64
	inFlight atomic.Int64
	// releaseCount and refusalCount are reset by whoever adapts the limit.
	releaseCount, refusalCount atomic.Int64
}

// SetLimit sets the number of slots.
func (l *Limiter) SetLimit(limit int64) { l.limit.Store(limit) }

// TryAcquire reports whether it took a slot.
func (l *Limiter) TryAcquire() bool {
	if l.inFlight.Add(1) <= l.limit.Load() {
		return true
	}
	l.inFlight.Add(-1)
	l.refusalCount.Add(1)
	return false
}

// Release does nothing on a nil limiter.
func (l *Limiter) Release() {
	if l != nil {
		l.inFlight.Add(-1)
		l.releaseCount.Add(1)
	}
}

// CountInFlight returns the number of slots in use.
func (l *Limiter) CountInFlight() int64 { return l.inFlight.Load() }
