package storageclient

import (
	"context"
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

var retryBackoff = wait.Backoff{MinDelay: 2 * time.Millisecond, MaxDelay: 64 * time.Millisecond, Jitter: wait.CenteredJitter}

// RetryOverload repeats operation with backoff while it fails with
// wire.ErrOverloaded. It suits background work, which should yield to clients.
func RetryOverload(ctx context.Context, operation func() error) error {
	return retryBackoff.Retry(ctx, operation, func(err error) bool { return errors.Is(err, wire.ErrOverloaded) })
}

// RetryOverloadUnlessFull is RetryOverload for work that must not wait for disk space. It returns wire.ErrDiskFull at once.
func RetryOverloadUnlessFull(ctx context.Context, operation func() error) error {
	return retryBackoff.Retry(ctx, operation, func(err error) bool {
		return errors.Is(err, wire.ErrOverloaded) && !errors.Is(err, wire.ErrDiskFull)
	})
}
