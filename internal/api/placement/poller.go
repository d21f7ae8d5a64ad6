package placement

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	pollInterval = time.Second
	// storagePollInterval is long because heartbeat replies announce changes.
	storagePollInterval = time.Minute
)

// Poller holds the latest map that a node has fetched from the controller. It is safe for concurrent use.
type Poller[T any] struct {
	current         atomic.Pointer[publishedValue[T]]
	refreshRequests chan struct{}
}

type publishedValue[T any] struct {
	value T
	// replaced is closed by the next Publish.
	replaced chan struct{}
}

// NewPoller returns a poller that holds initial.
func NewPoller[T any](initial T) *Poller[T] {
	poller := &Poller[T]{refreshRequests: make(chan struct{}, 1)}
	poller.Publish(initial)
	return poller
}

// GetValue returns the current value with one atomic load.
func (p *Poller[T]) GetValue() T { return p.current.Load().value }

// Publish replaces the value and wakes the callers of WaitForValue.
func (p *Poller[T]) Publish(value T) {
	if previous := p.current.Swap(&publishedValue[T]{value: value, replaced: make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// RequestRefresh has Run fetch soon. It never blocks, and frequent calls are coalesced.
func (p *Poller[T]) RequestRefresh() {
	select {
	case p.refreshRequests <- struct{}{}:
	default:
	}
}

// WaitForValue returns the first value for which isAcceptable is true, and requests a refresh at least
// once per refreshInterval until then. If ctx ends first, it returns the zero value and ctx.Err().
func (p *Poller[T]) WaitForValue(ctx context.Context, refreshInterval time.Duration, isAcceptable func(T) bool) (zero T, _ error) {
	for {
		current := p.current.Load()
		if isAcceptable(current.value) {
			return current.value, nil
		}
		p.RequestRefresh()
		select {
		case <-current.replaced:
		case <-time.After(refreshInterval):
		case <-ctx.Done():
			return zero, ctx.Err()
		}
	}
}

// Run calls fetch until ctx ends, at the poll interval of role and after each request to
// refresh. It waits at least minInterval between calls.
func (p *Poller[T]) Run(ctx context.Context, role wire.Role, minInterval time.Duration, logger *slog.Logger, fetch func(context.Context) error) {
	for ctx.Err() == nil {
		interval := pollInterval
		if err := fetch(ctx); err != nil {
			logger.Debug("fetching a map failed", "error", err)
		} else if role == wire.RoleStorage {
			interval = storagePollInterval
		}
		_ = wait.Sleep(ctx, minInterval)
		select {
		case <-p.refreshRequests:
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}
