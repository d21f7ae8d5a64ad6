package engine

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// Snapshots, backups and scrubs read all records in key order. In a sorted pack the payloads
// that follow one another are needed one after another, so each disk read loads a whole block
// into the page cache. That takes one block of memory for each pack.
const (
	prefetchBlockBytes = 64 << 10
	prefetchSlotCount  = 128 << 10
	// prefetchLifetime is how long a block is assumed to stay in the page cache.
	prefetchLifetime = time.Minute
	// maxPrefetchedBytes bounds the unsorted files whose blocks are worth loading.
	maxPrefetchedBytes = prefetchBlockBytes * prefetchSlotCount
	// Reads of loadBatchBytes are in flight together, each counted as at least minLoadBytes.
	loadBatchBytes = 1 << 20
	minLoadBytes   = 16 << 10
)

// prefetchedBlocks is a lossy set of the blocks that were loaded recently.
type prefetchedBlocks [prefetchSlotCount]atomic.Uint32

type prefetchedBlock struct {
	pack          *pack
	segment       wal.SegmentID
	index, period int64
}

// add reports whether block was absent.
func (b *prefetchedBlocks) add(block prefetchedBlock) bool {
	hash := maphash.Comparable(hashSeed, block)
	tag := uint32(hash>>32) | 1
	return b[hash%prefetchSlotCount].Swap(tag) != tag
}

// fileRange is a part of the file that holds a segment.
type fileRange struct {
	source segmentSource
	offset int64
	length int
}

// loader loads ranges into the page cache through the device's scheduler. The later
// reads of those ranges report any error of the device.
type loader struct {
	ctx    context.Context
	store  *valueStore
	class  iosched.Class
	period int64
	// batch holds the ranges that have not been loaded yet. err is that of ctx.
	batch      []fileRange
	batchBytes int
	err        error
}

// addBlocks adds the blocks that overlap needed, unless they were loaded recently.
func (l *loader) addBlocks(needed fileRange) {
	block := prefetchedBlock{pack: needed.source.pack, index: needed.offset / prefetchBlockBytes, period: l.period}
	if block.pack == nil {
		block.segment = needed.source.segment
	}
	for ; block.index*prefetchBlockBytes < needed.offset+int64(needed.length); block.index++ {
		if l.store.prefetched.add(block) {
			l.addRange(fileRange{needed.source, block.index * prefetchBlockBytes, prefetchBlockBytes})
		}
	}
}

func (l *loader) addRange(needed fileRange) {
	l.batch, l.batchBytes = append(l.batch, needed), l.batchBytes+max(needed.length, minLoadBytes)
	if l.batchBytes >= loadBatchBytes {
		l.loadBatch()
	}
}

func (l *loader) loadBatch() {
	if len(l.batch) > 0 && l.err == nil {
		l.err = l.store.scheduler.Run(l.ctx, l.class, l.batchBytes, func() error {
			for _, next := range l.batch {
				next.source.startRead(next.offset, next.length)
			}
			var firstByte [1]byte
			for _, next := range l.batch {
				_ = next.source.readAt(next.offset, firstByte[:]) // This only waits for the device.
			}
			return nil
		})
	}
	l.batch, l.batchBytes = l.batch[:0], 0
}

// ReadRecords is ReadRecord with values for a page of consecutive items, as background I/O of class.
// A record that it could not read has a zero Revision, and ReadRecord tells why.
func (e *Engine) ReadRecords(ctx context.Context, class iosched.Class, items []Item) ([]storageapi.Record, error) {
	payloads, err := e.loadPayloads(ctx, class, items)
	if err != nil {
		return nil, err
	}
	totalBytes := 0
	for _, payload := range payloads {
		totalBytes += payload.length
	}
	buffer, records := make([]byte, totalBytes), make([]storageapi.Record, len(items))
	for index, payload := range payloads {
		item, data := &items[index], buffer[:payload.length:payload.length]
		buffer = buffer[payload.length:]
		if payload.length != item.Pointer.GetLength(true) {
			continue
		}
		if len(data) == 0 || payload.source.readAt(payload.offset, data) == nil && item.Pointer.verifyPayload(data) == nil {
			records[index] = item.newRecord(data, true)
		}
	}
	return records, nil
}

// loadPayloads loads the rows of packs that locate the payloads of items, and then the payloads.
// It returns their ranges, which are empty for those that it could not locate.
func (e *Engine) loadPayloads(ctx context.Context, class iosched.Class, items []Item) ([]fileRange, error) {
	load := loader{ctx: ctx, store: e.values, class: class, period: time.Now().Truncate(prefetchLifetime).Unix()}
	payloads := make([]fileRange, len(items))
	for index := range items {
		address := items[index].Pointer.Address
		source := e.values.findSource(address.getSegment())
		payloads[index].source = source
		if source.pack != nil {
			load.addBlocks(fileRange{source, source.pack.tableOffset + int64(source.pack.findBlock(address))*packBlockBytes, packBlockBytes})
		}
	}
	load.loadBatch()
	// The other payloads in a block of an unsorted file are needed at random times.
	cachesUnsorted := !e.reclaimer.exceedsPageCache.Load()
	for index := range items {
		pointer, payload := items[index].Pointer, &payloads[index]
		offset, err := payload.source.locatePayload(pointer.Address)
		if err != nil || pointer.GetLength(true) == 0 {
			continue
		}
		payload.offset, payload.length = offset, pointer.GetLength(true)
		if cachesUnsorted || payload.source.pack != nil && payload.source.pack.isSorted {
			load.addBlocks(*payload)
		} else {
			load.addRange(*payload)
		}
	}
	load.loadBatch()
	return payloads, load.err
}
