package transfer

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

const (
	// maxWindowChunks is how many chunks one transfer may have in flight.
	maxWindowChunks = 8
	maxWindowBytes  = maxWindowChunks * envelope.ChunkBytes
	// readAheadTime is how far a download reads ahead of its client while memory is scarce.
	readAheadTime = 250 * time.Millisecond
	// socketBufferBytes is about what the sockets accept at once, even from a slow client.
	socketBufferBytes = 768 << 10
	// slowDownloadTime is the age from which a download's window may be narrower than a piece.
	slowDownloadTime = time.Second
	// windowGrowthFactor bounds a download's window by a multiple of what its client has received.
	windowGrowthFactor = 8
	// overloadRetryTimeout is how long a transfer in progress waits for storage.
	overloadRetryTimeout = 5 * time.Second
	// chunkRetryTimeout is how long a download repeats the read of a chunk that its client is waiting for.
	chunkRetryTimeout = 10 * time.Second
	chunkRetryDelay   = 100 * time.Millisecond
)

// computeWindowBytes returns the window that keeps up with a client that has taken sentBytes in elapsed.
func computeWindowBytes(sentBytes int64, elapsed time.Duration) int64 {
	receivedBytes := max(sentBytes-socketBufferBytes, 0)
	factor := min(float64(readAheadTime)/float64(max(elapsed, 1)), windowGrowthFactor)
	minBytes := int64(pieceBytes)
	if elapsed > slowDownloadTime {
		minBytes = envelope.SegmentBytes
	}
	return min(max(int64(factor*float64(receivedBytes)), minBytes), maxWindowBytes)
}

// transferChunk runs the storage call for one chunk. Overload fails a transfer only at its first chunk. Later chunks
// are retried for overloadRetryTimeout, so that the chunks that were already transferred are not wasted.
func transferChunk(ctx context.Context, isFirst bool, call func() error) error {
	if isFirst {
		return call()
	}
	ctx, cancel := context.WithTimeout(ctx, overloadRetryTimeout)
	defer cancel()
	return storageclient.RetryOverload(ctx, call)
}
