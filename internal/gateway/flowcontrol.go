package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// maxWindowChunks is how many chunks one transfer may have in flight.
	maxWindowChunks = 8
	// maxReservedChunks bounds the chunks that all transfers hold in memory.
	maxReservedChunks = 4096
	// maxPipelinedChunks is the usage above which a new transfer gets one chunk.
	maxPipelinedChunks = 1024
	// overloadRetryTimeout is how long a transfer in progress waits for storage.
	overloadRetryTimeout = 5 * time.Second
)

// chunkBudget bounds the memory of streamed uploads and downloads.
type chunkBudget struct {
	reservedCount atomic.Int64
}

// reserveWindow returns how many chunks a transfer of chunkCount chunks may hold
// until it calls releaseWindow.
func (b *chunkBudget) reserveWindow(chunkCount int64) (int, error) {
	window := min(chunkCount, maxWindowChunks)
	if b.reservedCount.Load() > maxPipelinedChunks {
		window = 1
	}
	if b.reservedCount.Add(window) > maxReservedChunks {
		b.reservedCount.Add(-window)
		return 0, fmt.Errorf("transfers hold the limit of %d chunks: %w", maxReservedChunks, wire.ErrOverloaded)
	}
	return int(window), nil
}

func (b *chunkBudget) releaseWindow(window int) { b.reservedCount.Add(-int64(window)) }

// transferChunk runs the storage call for one chunk. Overload refuses a transfer
// at its first chunk and only delays the others, so that no finished work is lost.
func transferChunk(ctx context.Context, isFirst bool, call func() error) error {
	if isFirst {
		return call()
	}
	ctx, cancel := context.WithTimeout(ctx, overloadRetryTimeout)
	defer cancel()
	return storageclient.RetryOverload(ctx, call)
}
