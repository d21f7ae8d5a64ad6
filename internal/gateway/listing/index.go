package listing

import (
	"container/list"
	"context"
	"errors"
	"iter"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

// Batch is one decrypted page of a storage scan.
type Batch struct {
	// Entries replace the entries that have the same RecordKey.
	Entries []*Entry
	// RemovedKeys are the record keys that were deleted or left the view.
	RemovedKeys []string
	// More, on the first page, reports that the scan has further pages.
	More     bool
	Position storageapi.PartitionPosition
	// RuleGenerations, on the first page, names the lifecycle rules that gave the entries their
	// times. An index is built again when it changes.
	RuleGenerations [2]int64
}

// Source yields the pages of a scan, with the argument and errors of
// storageclient.Client.Scan. The pages after the first may come in any order, but
// none is read before the first. A page need be valid only until the next is requested.
// A source may report progress within a page on ctx, from any goroutine.
type Source func(ctx context.Context, since storageapi.PartitionPosition) iter.Seq2[Batch, error]

// Index is a sorted copy of one view of a user.
type Index struct {
	cache *Cache
	key   indexKey
	// element, nil once evicted, and chargedBytes are guarded by cache.mutex.
	element      *list.Element
	chargedBytes int

	// startedPassCount numbers the scans of storage.
	startedPassCount atomic.Uint64

	// lock guards the remaining fields.
	lock *semaphore
	// window is nil until a full scan has completed.
	window *window
	// position is a point up to which window holds every change.
	position storageapi.PartitionPosition
	// ruleGenerations are those of the entries of window.
	ruleGenerations [2]int64
	// snapshotPass is the scan that left window a consistent snapshot, or zero.
	snapshotPass uint64
}

// List returns one page as of a moment during the call. It reports progress on ctx for each page of a scan.
func (x *Index) List(ctx context.Context, source Source, query Query) (Page, error) {
	earlierPassCount := x.startedPassCount.Load()
	if err := x.lock.acquire(ctx); err != nil {
		return Page{}, err
	}
	defer x.lock.release()

	if x.window != nil && !x.window.covers(query.getStart()) {
		x.window = nil
	}
	for {
		// Listings that waited for the same scan share it.
		if x.window == nil || x.snapshotPass <= earlierPassCount {
			if err := x.refresh(ctx, source, query); err != nil {
				return Page{}, err
			}
		}
		page := x.window.collectPage(query)
		if !page.Truncated || page.getCount() > 0 || len(page.DueKeys) > 0 {
			return page, nil
		}
		// The rest of the window has been deleted.
		x.window = nil
	}
}

// refresh scans until one pass fits a single page, which makes the window an
// exact snapshot at that page's position.
func (x *Index) refresh(ctx context.Context, source Source, query Query) error {
	x.snapshotPass = 0
	for {
		pass := x.startedPassCount.Add(1)
		isSnapshot, err := x.scanOnce(ctx, source, query)
		switch {
		case errors.Is(err, wire.ErrStale) && x.window != nil:
			x.window = nil
		case err != nil:
			return err
		case isSnapshot:
			x.snapshotPass = pass
			return nil
		}
	}
}

// scanOnce applies one pass: the changes since x.position or, without a window,
// all records.
func (x *Index) scanOnce(ctx context.Context, source Source, query Query) (isSinglePage bool, err error) {
	target, since := x.window, x.position
	if target == nil {
		target, since = newWindow(x.cache.capacityBytes/2), storageapi.PartitionPosition{}
	}
	defer target.sortEntries()
	var first *Batch
	var hasBuildSlot atomic.Bool
	defer func() {
		if hasBuildSlot.Load() {
			x.cache.builds.release()
		}
	}()
	ctx = progress.WithReporter(ctx, func() {
		x.lock.recordProgress()
		if hasBuildSlot.Load() {
			x.cache.builds.recordProgress()
		}
	})
	for batch, err := range source(ctx, since) {
		if err != nil {
			return false, err
		}
		if first == nil && x.window != nil && batch.RuleGenerations != x.ruleGenerations {
			return false, wire.ErrStale
		}
		progress.Report(ctx)
		target.applyBatch(batch, query)
		x.cache.chargeIndex(x, target.getUsedBytes())
		if first != nil {
			continue
		}
		if first = &batch; first.More {
			if err := x.cache.builds.acquire(ctx); err != nil {
				return false, err
			}
			hasBuildSlot.Store(true)
		}
	}
	x.window, x.position, x.ruleGenerations = target, first.Position, first.RuleGenerations
	return !first.More, nil
}
