package wait

import (
	"context"
	"math/rand/v2"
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

// Sleep returns ctx.Err() after GetDelay(attemptIndex), or as soon as ctx ends.
func (b Backoff) Sleep(ctx context.Context, attemptIndex int) error {
	return Sleep(ctx, b.GetDelay(attemptIndex))
}
