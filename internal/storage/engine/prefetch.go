package engine

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/api/wire"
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
