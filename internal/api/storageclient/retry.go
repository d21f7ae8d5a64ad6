package storageclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 64 * time.Millisecond
)

// RetryOverload repeats operation with backoff while it fails with
// wire.ErrOverloaded. It suits background work, which should yield to clients.
func RetryOverload(ctx context.Context, operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
		if !errors.Is(err, wire.ErrOverloaded) || !waitBeforeRetry(ctx, attempt) {
			return err
		}
	}
}

// waitBeforeRetry sleeps for a jittered, exponentially growing delay. It returns
// false if ctx ended first.
func waitBeforeRetry(ctx context.Context, attempt int) bool {
	const maxDoublings = 16
	delay := min(minRetryDelay<<min(attempt, maxDoublings), maxRetryDelay)
	return wait.Sleep(ctx, delay/2+rand.N(delay)) == nil
}
