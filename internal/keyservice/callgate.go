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
	callAlignment       = 20 * time.Millisecond
)

// gateCalls refuses calls beyond maxActiveCount. It starts overlapping calls together,
// so that they share a ReadIndex round or a log sync on every member. A call that is
// alone starts at once.
func gateCalls(maxActiveCount int64, handle transport.Handler) transport.Handler {
	var activeCount atomic.Int64
	createdAt := time.Now()
	return func(ctx context.Context, peer transport.Peer, payload []byte) ([]byte, error) {
		defer activeCount.Add(-1)
		if count := activeCount.Add(1); count > maxActiveCount {
			return nil, fmt.Errorf("concurrent calls at limit %d: %w", maxActiveCount, wire.ErrOverloaded)
		} else if count > 1 {
			waitForEvent(ctx, callAlignment-time.Since(createdAt)%callAlignment, nil)
		}
		return handle(ctx, peer, payload)
	}
}
