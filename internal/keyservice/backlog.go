package keyservice

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// maxUnremovedCount bounds the accepted erasures that await their epoch, each of
	// which every key node holds in memory.
	maxUnremovedCount = 1 << 16
	// singleErasureHeadroom is how far requests for one user may exceed that bound.
	singleErasureHeadroom = 4096
	// backlogTimeout is how long a request waits for epochs to shorten the backlog.
	backlogTimeout = 5 * time.Second
)

// removalBacklog paces erasure requests to the rate of removals. It counts no
// erasure that waits for a fence, a gateway or a seal round, so none of those can
// keep a request from being accepted.
type removalBacklog struct {
	mutex sync.Mutex
	// reservedCount counts the erasures that are admitted and being proposed.
	reservedCount int
}

func (b *removalBacklog) tryReserve(current *state.State, erasureCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	view := current.View()
	limit := maxUnremovedCount - b.reservedCount
	if erasureCount == 1 {
		// maxErasureCallCount bounds the single erasures that are being proposed.
		limit = maxUnremovedCount + singleErasureHeadroom
	}
	if int(view.RequestCount-view.RemovedCount)+erasureCount > limit {
		return false
	}
	b.reservedCount += erasureCount
	return true
}

func (b *removalBacklog) releaseReservation(erasureCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservedCount -= erasureCount
}

// proposeErasures returns the subjects that command skipped. If the backlog stays too
// long for command, it fails with wire.ErrOverloaded and changes nothing. A small
// command may pass a large one, and batches never exclude a single erasure.
func (t *term) proposeErasures(ctx context.Context, command *state.RequestErasures) ([]wire.Subject, error) {
	erasureCount := len(command.Targets)
	if !t.machine.controlChanged.waitUntil(ctx, backlogTimeout, func() bool { return t.backlog.tryReserve(t.state, erasureCount) }) {
		if ctx.Err() != nil {
			return nil, newCanceledError(ctx)
		}
		return nil, fmt.Errorf("%d more erasures exceed the limit of %d that await their removal: %w", erasureCount, maxUnremovedCount, wire.ErrOverloaded)
	}
	defer t.backlog.releaseReservation(erasureCount)
	value, err := t.propose(ctx, command)
	skipped, _ := value.([]wire.Subject)
	return skipped, err
}
