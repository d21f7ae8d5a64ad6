package keyservice

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	// maxErasureCallCount and maxReceiptCallCount bound the concurrent calls that
	// request erasures and that wait for receipts.
	maxErasureCallCount = 4096
	maxReceiptCallCount = 32768
	// erasureCallAlignment lets concurrent erasure requests share a log sync on every member.
	erasureCallAlignment = 20 * time.Millisecond
)

// gateCalls refuses calls beyond maxActiveCount. Unless alignment is 0, it starts overlapping calls
// together at a multiple of it, which limits each connection to one call per alignment.
func gateCalls(maxActiveCount int64, alignment time.Duration, handle transport.Handler) transport.Handler {
	var activeCount atomic.Int64
	createdAt := time.Now()
	return func(ctx context.Context, peer transport.Peer, payload []byte) ([]byte, error) {
		defer activeCount.Add(-1)
		if count := activeCount.Add(1); count > maxActiveCount {
			return nil, fmt.Errorf("concurrent calls at limit %d: %w", maxActiveCount, wire.ErrOverloaded)
		} else if count > 1 && alignment > 0 {
			waitForEvent(ctx, alignment-time.Since(createdAt)%alignment, nil)
		}
		return handle(ctx, peer, payload)
	}
}
