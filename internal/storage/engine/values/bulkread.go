package values

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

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
	// MaxPrefetchedBytes bounds the unsorted files whose blocks are worth loading.
	MaxPrefetchedBytes = prefetchBlockBytes * prefetchSlotCount
	// Reads of loadBatchBytes are in flight together, each counted as at least minLoadBytes.
	loadBatchBytes = 1 << 20
	minLoadBytes   = 16 << 10
)

var prefetchHashSeed = maphash.MakeSeed()

// prefetchedBlocks is a lossy set of the blocks that were loaded recently.
type prefetchedBlocks [prefetchSlotCount]atomic.Uint32

type prefetchedBlock struct {
	pack          *pack
	segment       wal.SegmentID
	index, period int64
}

// add reports whether block was absent.
func (b *prefetchedBlocks) add(block prefetchedBlock) bool {
	hash := maphash.Comparable(prefetchHashSeed, block)
	tag := uint32(hash>>32) | 1
	return b[hash%prefetchSlotCount].Swap(tag) != tag
}

// FileRange is a part of the file that holds a segment.
type FileRange struct {
	source segmentSource
	Offset int64
	Length int
}

// loader loads ranges into the page cache through the device's scheduler. The later
// reads of those ranges report any error of the device.
type loader struct {
	ctx    context.Context
	store  *Store
	class  iosched.Class
	period int64
	// batch holds the ranges that have not been loaded yet. err is that of ctx.
	batch      []FileRange
	batchBytes int
	err        error
}

// addBlocks adds the blocks that overlap needed, unless they were loaded recently.
func (l *loader) addBlocks(needed FileRange) {
	block := prefetchedBlock{pack: needed.source.pack, index: needed.Offset / prefetchBlockBytes, period: l.period}
	if block.pack == nil {
		block.segment = needed.source.segment
	}
	for ; block.index*prefetchBlockBytes < needed.Offset+int64(needed.Length); block.index++ {
		if l.store.prefetched.add(block) {
			l.addRange(FileRange{needed.source, block.index * prefetchBlockBytes, prefetchBlockBytes})
		}
	}
}

func (l *loader) addRange(needed FileRange) {
	l.batch, l.batchBytes = append(l.batch, needed), l.batchBytes+max(needed.Length, minLoadBytes)
	if l.batchBytes >= loadBatchBytes {
		l.loadBatch()
	}
}

func (l *loader) loadBatch() {
	if len(l.batch) > 0 && l.err == nil {
		l.err = l.store.scheduler.Run(l.ctx, l.class, l.batchBytes, func() error {
			for _, next := range l.batch {
				next.source.startRead(next.Offset, next.Length)
			}
			var firstByte [1]byte
			for _, next := range l.batch {
				_ = next.source.readAt(next.Offset, firstByte[:]) // This only waits for the device.
			}
			return nil
		})
	}
	l.batch, l.batchBytes = l.batch[:0], 0
}

// ReadPayloads reads the metas and values at pointers, which should be in key order, as background I/O of class.
// It passes visit each payload that is intact, which visit may retain. It fails only if ctx ends.
// cachesUnsorted is as in LoadPayloads.
func (s *Store) ReadPayloads(
	ctx context.Context, class iosched.Class, pointers []Pointer, cachesUnsorted bool, visit func(index int, payload []byte),
) error {
	payloads, err := s.LoadPayloads(ctx, class, pointers, cachesUnsorted)
	if err != nil {
		return err
	}
	totalBytes := 0
	for _, payload := range payloads {
		totalBytes += payload.Length
	}
	buffer := make([]byte, totalBytes)
	for index, payload := range payloads {
		pointer, data := pointers[index], buffer[:payload.Length:payload.Length]
		buffer = buffer[payload.Length:]
		if payload.Length != pointer.GetLength(true) {
			continue
		}
		if len(data) == 0 || s.checkRead(pointer, data, payload.source.readAt(payload.Offset, data)) == nil {
			visit(index, data)
		}
	}
	return nil
}

// LoadPayloads loads the rows of packs that locate the payloads at pointers, and then the payloads.
// It returns their ranges, which are empty for those that it could not locate. cachesUnsorted
// means that the page cache can hold the unsorted files, whose whole blocks are then worth loading.
func (s *Store) LoadPayloads(ctx context.Context, class iosched.Class, pointers []Pointer, cachesUnsorted bool) ([]FileRange, error) {
	load := loader{ctx: ctx, store: s, class: class, period: time.Now().Truncate(prefetchLifetime).Unix()}
	payloads := make([]FileRange, len(pointers))
	for index := range pointers {
		address := pointers[index].Address
		source := s.findSource(address.GetSegment())
		payloads[index].source = source
		if source.pack != nil {
			load.addBlocks(FileRange{source, source.pack.tableOffset + int64(source.pack.findBlock(address))*packBlockBytes, packBlockBytes})
		}
	}
	load.loadBatch()
	// The other payloads in a block of an unsorted file are needed at random times.
	for index := range pointers {
		pointer, payload := pointers[index], &payloads[index]
		offset, err := payload.source.locatePayload(pointer.Address)
		if err != nil || pointer.GetLength(true) == 0 {
			continue
		}
		payload.Offset, payload.Length = offset, pointer.GetLength(true)
		if cachesUnsorted || payload.source.pack != nil && payload.source.pack.isSorted {
			load.addBlocks(*payload)
		} else {
			load.addRange(*payload)
		}
	}
	load.loadBatch()
	return payloads, load.err
}
