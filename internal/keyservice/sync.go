package keyservice

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
)

var processStart = keyapi.ReadBootClock()

// systemScheduler implements driver.Scheduler. Its monotonic time includes a suspend,
// which must end the leader's lease.
type systemScheduler struct{}

func (systemScheduler) GetWallTime() time.Time { return time.Now() }

func (systemScheduler) GetMonotonicTime() time.Duration { return keyapi.ReadBootClock() - processStart }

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

// signal is a driver.Signal for goroutines.
type signal struct{ driver.Signal }

func (s *signal) waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	return s.WaitUntil(ctx, systemScheduler{}, timeout, condition)
}
