package pacing

import (
	"fmt"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// MaxUnremovedCount bounds the accepted erasures that await their epoch, each of
	// which every key node holds in memory.
	MaxUnremovedCount = 1 << 16
	// singleErasureHeadroom is how far requests for one user may exceed that bound.
	singleErasureHeadroom = 4096
)

// RemovalBacklog paces erasure requests to the rate of removals. It counts no
// erasure that waits for a fence, a gateway or a seal round, so none of those can
// keep a request from being accepted.
type RemovalBacklog struct {
	mutex sync.Mutex
	// reservedCount counts the erasures that are admitted and being proposed.
	reservedCount int
}

// Reserve admits erasureCount erasures, or fails with wire.ErrOverloaded. A small request may
// pass a large one, and batches never exclude a single erasure.
func (b *RemovalBacklog) Reserve(current *state.State, erasureCount int) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	view := current.View()
	limit := MaxUnremovedCount - b.reservedCount
	if erasureCount == 1 {
		// The limit on concurrent calls bounds the single erasures that are being proposed.
		limit = MaxUnremovedCount + singleErasureHeadroom
	}
	if int(view.RequestCount-view.RemovedCount)+erasureCount > limit {
		return fmt.Errorf("%d more erasures exceed the limit of %d that await their removal: %w", erasureCount, MaxUnremovedCount, wire.ErrOverloaded)
	}
	b.reservedCount += erasureCount
	return nil
}

// Release ends a reservation once its proposal has an outcome.
func (b *RemovalBacklog) Release(erasureCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservedCount -= erasureCount
}
