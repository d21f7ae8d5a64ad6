package driver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// NoTimeout is the timeout of a wait that only an event ends. The caller waits again after it.
	NoTimeout = time.Hour
	// retryDelay separates attempts to reach peers.
	retryDelay = 50 * time.Millisecond
	// slowRetryDelay separates attempts that have failed for a lasting reason.
	slowRetryDelay = 250 * time.Millisecond
	// gracePeriod is how long a node waits before it logs why. Peers that start together need that time.
	gracePeriod = time.Second
)

// Signal wakes any number of tasks. The zero value is ready to use.
type Signal struct {
	mutex sync.Mutex
	next  chan struct{}
}

// Subscribe returns a channel that the next Broadcast closes.
func (s *Signal) Subscribe() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

// Broadcast wakes the current subscribers.
func (s *Signal) Broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// WaitUntil checks condition after each broadcast, and reports whether it held before
// timeout passed or ctx ended.
func (s *Signal) WaitUntil(ctx context.Context, scheduler Scheduler, timeout time.Duration, condition func() bool) bool {
	for deadline := scheduler.GetMonotonicTime() + timeout; ; {
		changed := s.Subscribe()
		if condition() {
			return true
		}
		if remaining := deadline - scheduler.GetMonotonicTime(); remaining <= 0 || !scheduler.Wait(ctx, remaining, changed) {
			return false
		}
	}
}

// useCount counts the users of a resource, so that its owner can wait for them.
type useCount struct {
	count    atomic.Int64
	isClosed atomic.Bool
	released Signal
}

// acquire returns false once closeAndWait has been called.
func (u *useCount) acquire() bool {
	if u.count.Add(1); u.isClosed.Load() {
		u.release()
		return false
	}
	return true
}

func (u *useCount) release() {
	if u.count.Add(-1) == 0 && u.isClosed.Load() {
		u.released.Broadcast()
	}
}

// startTask runs task as a user, unless closeAndWait has been called.
func (u *useCount) startTask(scheduler Scheduler, task func()) {
	if u.acquire() {
		scheduler.Go(func() {
			task()
			u.release()
		})
	}
}

func (u *useCount) closeAndWait(scheduler Scheduler) {
	u.isClosed.Store(true)
	for isIdle := false; !isIdle; {
		isIdle = u.released.WaitUntil(context.Background(), scheduler, NoTimeout, func() bool { return u.count.Load() == 0 })
	}
}

// waitForClose returns nil once event is closed, and an error if ctx ends first.
func waitForClose(ctx context.Context, scheduler Scheduler, event <-chan struct{}) error {
	for !isClosed(event) {
		if !scheduler.Wait(ctx, NoTimeout, event) {
			return NewCanceledError(ctx)
		}
	}
	return nil
}

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}

// NewCanceledError returns the transient error of an operation whose ctx has ended.
func NewCanceledError(ctx context.Context) error {
	return fmt.Errorf("%w: %w", wire.ErrUnavailable, ctx.Err())
}
