package engine

import (
	"errors"
	"hash/maphash"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/sys/durable"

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
}

// NewPrefetcher returns nil if the node has too much data to benefit.
func (e *Engine) NewPrefetcher() *Prefetcher {
	if e.reclaimer.fileBytes.Load() > maxPrefetchedBytes {
		return nil
	}
	return &Prefetcher{values: e.values}
}

// Prefetch loads the block at which a payload starts. The read of the payload
// reports any error.
func (p *Prefetcher) Prefetch(pointer Pointer) {
	if p == nil || pointer.GetLength(true) == 0 {
		return
	}
	source := p.values.findSource(pointer.Address.getSegment())
	offset, err := source.locatePayload(pointer.Address)
	if blockIndex := offset / prefetchBlockBytes; err == nil && p.values.prefetched.add(source, blockIndex) {
		buffer := bufferpool.Get(prefetchBlockBytes)
		_ = source.readAt(blockIndex*prefetchBlockBytes, buffer)
		bufferpool.Put(buffer)
	}
}

// StartRead asks the kernel to load a payload that is not in memory, and does not
// wait for it, so that one goroutine can keep several disk reads in flight.
// ReadRecord reports any error.
func (e *Engine) StartRead(pointer Pointer) {
	length := pointer.GetLength(true)
	if length == 0 {
		return
	}
	source := e.values.findSource(pointer.Address.getSegment())
	offset, err := source.locatePayload(pointer.Address)
	switch {
	case err != nil:
	case source.pack == nil:
		source.log.StartRead(source.segment, offset, length)
	default:
		source.pack.startRead(offset, length)
	}
}

// DropCachedValues makes the next read of each value come from the disk.
func (e *Engine) DropCachedValues() {
	for _, segment := range e.config.Log.ListSegments() {
		dropCachedFile(e.config.Log.OpenSegment(segment.ID))
	}
	for _, file := range e.values.listCandidates() {
		if file.pack != nil {
			dropCachedFile(e.config.FS.Open(file.pack.path))
		}
	}
}

// dropCachedFile ignores errors. The file was reclaimed, or a read will report them.
func dropCachedFile(file vfs.File, err error) {
	if err == nil {
		_ = errors.Join(durable.DropCachedPages(file), file.Close())
	}
}
