package engine

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

const (
	maxIndexPrefetches = 256
	// Data within 1/cachedMemoryDivisor of the memory is expected to stay in the page cache.
	cachedMemoryDivisor = 4
)

// ExceedsMemory reports whether reads of the index are likely to wait for the disk.
func (e *Engine) ExceedsMemory() bool { return !e.reclaimer.fitsInMemory.Load() }

// PrefetchIndex starts to load the index blocks that hold the first entry with prefix. It does
// not block, and does nothing while maxIndexPrefetches are running.
func (e *Engine) PrefetchIndex(kind EntryKind, user wire.StorageID, prefix []byte) {
	lower := appendEntryKey(nil, kind, user, prefix)
	e.indexPrefetches.TryGo(func() error {
		if iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: slices.Concat(lower, keyUpperBound)}); err == nil {
			iterator.First()
			_ = iterator.Close() // The read that needs the blocks reports any error.
		}
		return nil
	})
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
	if offset, err := source.locatePayload(pointer.Address); err == nil {
		source.startRead(offset, length)
	}
}

func (s segmentSource) startRead(offset int64, length int) {
	if s.pack == nil {
		s.log.StartRead(s.segment, offset, length)
	} else {
		s.pack.startRead(offset, length)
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
