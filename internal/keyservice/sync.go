package keyservice

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/sys/clock"
)

// systemScheduler implements driver.Scheduler. Its monotonic time includes a suspend,
// which must end the leader's lease.
type systemScheduler struct {
	clock *clock.Clock
	// startedAt is the boot time at which the monotonic time was zero.
	startedAt time.Duration
}

func newSystemScheduler(nodeClock *clock.Clock) systemScheduler {
	return systemScheduler{clock: nodeClock, startedAt: nodeClock.ReadBootTime()}
}

func (s systemScheduler) GetWallTime() time.Time { return s.clock.Now() }

func (s systemScheduler) GetMonotonicTime() time.Duration {
	return s.clock.ReadBootTime() - s.startedAt
}

func (systemScheduler) Go(task func()) { go task() }

func (systemScheduler) Wait(ctx context.Context, timeout time.Duration, events ...<-chan struct{}) bool {
	var padded [driver.MaxEventCount]<-chan struct{}
	copy(padded[:len(events)], events)
	select {
	case <-ctx.Done():
	case <-padded[0]:
	case <-padded[1]:
	case <-padded[2]:
	case <-padded[3]:
	case <-time.After(timeout):
	}
	return ctx.Err() == nil
}

// waitForEvent waits for timeout or for event, which may be nil. It returns false
// if ctx has ended.
func waitForEvent(ctx context.Context, timeout time.Duration, event <-chan struct{}) bool {
	return systemScheduler{}.Wait(ctx, timeout, event)
}

// timeoutScheduler is for waits that measure no lease, and so need no node's clock.
type timeoutScheduler struct {
	systemScheduler
	createdAt time.Time
}

func (s timeoutScheduler) GetMonotonicTime() time.Duration { return time.Since(s.createdAt) }

// signal is a driver.Signal for goroutines.
type signal struct{ driver.Signal }

func (s *signal) waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	return s.WaitUntil(ctx, timeoutScheduler{createdAt: time.Now()}, timeout, condition)
}
