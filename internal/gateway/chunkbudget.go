package gateway

import (
	"fmt"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/wire"
)

const (
	// maxWindowChunks is how many chunks one transfer may have in flight.
	maxWindowChunks = 8
	// maxReservedChunks bounds the chunks that all transfers hold in memory.
	maxReservedChunks = 4096
	// maxPipelinedChunks is the usage above which a new transfer gets one chunk.
	maxPipelinedChunks = 1024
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
