package wait

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Jitter selects the range from which a Backoff draws each delay.
type Jitter int

// The ranges, as multiples of the nominal delay.
const (
	NoJitter       Jitter = iota // exactly 1
	FullJitter                   // from 0 to 1
	EqualJitter                  // from 0.5 to 1
	CenteredJitter               // from 0.5 to 1.5
)

// Backoff is an exponential retry schedule. The nominal delay starts at MinDelay, which
// must be positive, and doubles after each attempt, up to MaxDelay.
type Backoff struct {
	MinDelay, MaxDelay time.Duration
	Jitter             Jitter
}

// GetDelay returns the delay that follows the attempt at attemptIndex, which starts at 0.
func (b Backoff) GetDelay(attemptIndex int) time.Duration {
	delay := b.MaxDelay
	if b.MinDelay <= b.MaxDelay>>attemptIndex { // Shifting MaxDelay cannot overflow.
		delay = b.MinDelay << attemptIndex
	}
	switch b.Jitter {
	case FullJitter:
		return rand.N(delay)
	case EqualJitter:
		return delay/2 + rand.N(delay/2)
	case CenteredJitter:
		return delay/2 + rand.N(delay)
	}
	return delay
}

// GetNextDelay returns the nominal delay that follows previous, or MinDelay if previous is 0.
// It serves callers that keep the delay between attempts instead of sleeping.
func (b Backoff) GetNextDelay(previous time.Duration) time.Duration {
	return min(max(2*previous, b.MinDelay), b.MaxDelay)
}

// Retry calls attempt until it succeeds or isRetryable returns false for its error, or until ctx
// ends. It returns the result of the last attempt. A nil isRetryable accepts every error.
func (b Backoff) Retry(ctx context.Context, attempt func() error, isRetryable func(error) bool) error {
	for attemptIndex := 0; ; attemptIndex++ {
		err := attempt()
		if err == nil || (isRetryable != nil && !isRetryable(err)) || b.Sleep(ctx, attemptIndex) != nil {
			return err
		}
	}
}

// Sleep returns ctx.Err() after GetDelay(attemptIndex), or as soon as ctx ends.
func (b Backoff) Sleep(ctx context.Context, attemptIndex int) error {
	return Sleep(ctx, b.GetDelay(attemptIndex))
}

// OutageTimer measures a series of failures across retries. It is safe for concurrent use.
type OutageTimer struct {
	mutex                   sync.Mutex
	startedAt, lastFailedAt time.Time
}

// RecordFailure returns how long the outage has lasted. A failure that follows the previous
// one by more than maxGap starts a new outage.
func (o *OutageTimer) RecordFailure(now time.Time, maxGap time.Duration) time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if now.Sub(o.lastFailedAt) > maxGap {
		o.startedAt = now
	}
	o.lastFailedAt = now
	return now.Sub(o.startedAt)
}
