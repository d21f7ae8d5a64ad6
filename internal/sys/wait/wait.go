// Package wait provides a sleep that a context can interrupt, and the delays between retries.
package wait

import (
	"context"
	"time"
)

// Sleep returns ctx.Err() after duration, or as soon as ctx ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}
