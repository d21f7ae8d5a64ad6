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
	for attempt := 0; ; attempt++ {
		err := operation()
		if !errors.Is(err, wire.ErrOverloaded) || retryBackoff.Sleep(ctx, attempt) != nil {
			return err
		}
	}
}

// RetryOverloadUnlessFull is RetryOverload for work that must not wait for disk space. It returns wire.ErrDiskFull at once.
func RetryOverloadUnlessFull(ctx context.Context, operation func() error) (err error) {
	_ = RetryOverload(ctx, func() error {
		if err = operation(); errors.Is(err, wire.ErrDiskFull) {
			return nil
		}
		return err
	})
	return err
}
