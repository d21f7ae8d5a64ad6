package keyservice

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

var processStart = keyapi.ReadBootClock()

// systemClock implements timing.Clock. Its monotonic time includes a suspend,
// which must end the leader's lease.
type systemClock struct{}

func (systemClock) GetWallTime() time.Time { return time.Now() }

func (systemClock) GetMonotonicTime() time.Duration { return keyapi.ReadBootClock() - processStart }

// signal wakes any number of goroutines. The zero value is ready to use.
type signal struct {
	mutex sync.Mutex
	next  chan struct{}
}

// subscribe returns a channel that the next broadcast closes.
func (s *signal) subscribe() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

func (s *signal) broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// waitUntil checks condition after each broadcast, and reports whether it held
// before timeout passed or ctx ended.
func (s *signal) waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); ; {
		changed := s.subscribe()
		if condition() {
			return true
		}
		if remaining := time.Until(deadline); remaining <= 0 || !waitForEvent(ctx, remaining, changed) {
			return false
		}
	}
}

// waitForEvent waits for timeout or for event, which may be nil. It returns false
// if ctx has ended.
func waitForEvent(ctx context.Context, timeout time.Duration, event <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-event:
	case <-time.After(timeout):
	}
	return ctx.Err() == nil
}

func newCanceledError(ctx context.Context) error {
	return fmt.Errorf("%w: %w", wire.ErrUnavailable, ctx.Err())
}

// useGuard keeps a resource open while RPC handlers use it.
type useGuard struct{ mutex sync.RWMutex }

// acquire returns false once closeAndWait has been called.
func (g *useGuard) acquire() bool { return g.mutex.TryRLock() }

func (g *useGuard) release() { g.mutex.RUnlock() }

func (g *useGuard) closeAndWait() { g.mutex.Lock() }
