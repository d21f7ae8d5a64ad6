package engine

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
)

const (
	prefetchBlockBytes = 64 << 10
	prefetchSlotCount  = 128 << 10
	// With more value files than maxPrefetchedBytes, a block's other payloads would
	// leave the page cache before they are needed.
	maxPrefetchedBytes = prefetchBlockBytes * prefetchSlotCount
)

// prefetchedBlocks is a lossy set of the blocks that were read recently.
type prefetchedBlocks [prefetchSlotCount]atomic.Uint32

// add reports whether the block was absent.
func (b *prefetchedBlocks) add(source segmentSource, blockIndex int64) bool {
	type block struct {
		pack    *pack
		segment wal.SegmentID
		index   int64
	}
	id := block{pack: source.pack, index: blockIndex}
	if source.pack == nil {
		id.segment = source.segment
	}
	hash := maphash.Comparable(hashSeed, id)
	tag := uint32(hash>>32) | 1
	return b[hash%prefetchSlotCount].Swap(tag) != tag
}

// Prefetcher speeds up reading many records in key order, which is random order on
// disk. A request costs a disk about as much as 100 KiB of transfer, so it loads
// the block around each payload into the page cache. It is safe for concurrent
// use, and nil does nothing.
type Prefetcher struct {
	values *valueStore
	// The log may still write to activeSegment and later ones, past the page cache.
	activeSegment wal.SegmentID
}

// NewPrefetcher returns nil if the node has too much data to benefit.
func (e *Engine) NewPrefetcher() *Prefetcher {
	if e.reclaimer.fileBytes.Load() > maxPrefetchedBytes {
		return nil
	}
	activeSegment := wal.SegmentID(e.lastAppliedSegment.Load())
	for _, segment := range e.config.Log.ListSegments() {
		if segment.IsRetired {
			activeSegment = max(activeSegment, segment.ID+1)
		}
	}
	return &Prefetcher{values: e.values, activeSegment: activeSegment}
}

// observeSegment notes that the log has finished writing the earlier segments.
func (e *Engine) observeSegment(segment wal.SegmentID) {
	if segment < importedSegmentBit && uint32(segment) > e.lastAppliedSegment.Load() {
		e.lastAppliedSegment.Store(uint32(segment))
	}
}

// Prefetch loads the block at which a payload starts. The read of the payload
// reports any error.
func (p *Prefetcher) Prefetch(pointer Pointer) {
	if p == nil || pointer.GetLength(true) == 0 {
		return
	}
	source := p.values.findSource(pointer.Address.getSegment())
	if source.pack == nil && source.segment >= p.activeSegment {
		return
	}
	offset, err := source.locatePayload(pointer.Address)
	if blockIndex := offset / prefetchBlockBytes; err == nil && p.values.prefetched.add(source, blockIndex) {
		buffer := bufferpool.Get(prefetchBlockBytes)
		_ = source.readAt(blockIndex*prefetchBlockBytes, buffer)
		bufferpool.Put(buffer)
	}
}
