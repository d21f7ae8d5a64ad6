package listing

import (
	"context"
	"errors"
	"iter"
	"slices"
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

// Source reads one view of a user from storage.
type Source interface {
	// ScanBatches yields the pages of a scan, with the errors of storageclient.Client.Scan. since and keyPrefixes are as
	// in storageapi.Scan, but the number of keyPrefixes has no limit. The pages after the first may come in any order, but
	// none is read before the first. A page need be valid only until the next is requested.
	// A source may report progress within a page on ctx, from any goroutine.
	ScanBatches(ctx context.Context, since storageapi.PartitionPosition, keyPrefixes []storageapi.KeyPrefix) iter.Seq2[Batch, error]
	// SupportsKeyPrefixes reports whether ScanBatches may be given keyPrefixes.
	SupportsKeyPrefixes() bool
	// GetWorkerCount returns the number of goroutines that a scan of several pages may keep busy.
	GetWorkerCount() int
}

// errDirectoryFull ends a scan whose directory has outgrown the cache.
var errDirectoryFull = errors.New("the directory exceeds the capacity of an index")

// Index is a sorted copy of one view of a user.
type Index struct {
	cache *Cache
	// slot, zero once evicted, and userCount are guarded by cache.mutex.
	slot      slotIndex
	userCount int

	// startedPassCount numbers the scans of storage.
	startedPassCount atomic.Uint64

	// lock guards the remaining fields.
	lock semaphore
	// contents is empty until a full scan has completed.
	contents
	// currentPass is the scan that left contents up to date, or zero.
	currentPass uint64
	// exceedsDirectory means that the last full scan found too many records even for a directory.
	exceedsDirectory bool
}

// contents is what the scans of a user have produced. It has a window or a directory, or is empty.
type contents struct {
	window    *window
	directory *directory
	// position is a point up to which they hold every change.
	position storageapi.PartitionPosition
	// ruleGenerations are those of the entries of window.
	ruleGenerations [2]int64
}

func (c *contents) isEmpty() bool { return c.window == nil && c.directory == nil }

// List returns one page as of a moment during the call. It reports progress on ctx for each page of a scan.
func (x *Index) List(ctx context.Context, source Source, query Query) (page Page, _ error) {
	for minPrefixCount := query.MaxCount; ; {
		selected, err := x.listOrSelect(ctx, source, &query, minPrefixCount, &page)
		if err == nil && selected != nil {
			err = x.listSelection(ctx, source, &query, selected, &page)
		}
		switch {
		case selected != nil && errors.Is(err, wire.ErrStale):
		case err != nil:
			return Page{}, err
		case page.isAnswer():
			return page, nil
		default:
			minPrefixCount = 2 * max(minPrefixCount, len(selected.keyPrefixes)) // The selected records have been deleted.
		}
	}
}

// listOrSelect brings the index up to date. If that has a window, it sets page to an answer, and returns nil. Otherwise it
// returns the segments that the page needs.
func (x *Index) listOrSelect(ctx context.Context, source Source, query *Query, minPrefixCount int, page *Page) (*selection, error) {
	earlierPassCount := x.startedPassCount.Load()
	if err := x.lock.acquire(ctx); err != nil {
		return nil, err
	}
	defer x.lock.release()

	if x.window != nil && !x.window.covers(query.getStart()) {
		x.contents = contents{}
	}
	for {
		// Listings that waited for the same scan share it.
		if x.isEmpty() || x.currentPass <= earlierPassCount {
			if err := x.refresh(ctx, source, query); err != nil {
				return nil, err
			}
		}
		if x.directory != nil {
			selected := x.directory.selectSegments(query, minPrefixCount)
			selected.position = x.position
			return selected, nil
		}
		if x.window.collectPage(query, page); page.isAnswer() {
			return nil, nil
		}
		// The rest of the window has been deleted.
		x.contents = contents{}
	}
}

// refresh scans until one pass fits a single page, which makes a window an exact snapshot at that page's
// position. A directory needs only one pass.
func (x *Index) refresh(ctx context.Context, source Source, query *Query) error {
	x.currentPass = 0
	for {
		pass, isFullScan := x.startedPassCount.Add(1), x.isEmpty()
		isSinglePage, err := x.scanOnce(ctx, source, query)
		switch {
		case errors.Is(err, errDirectoryFull):
			// After a scan for changes, a new directory omits the deleted records and may fit.
			x.contents, x.exceedsDirectory = contents{}, isFullScan
		case errors.Is(err, wire.ErrStale) && !isFullScan:
			x.contents = contents{}
		case err != nil:
			return err
		case isSinglePage || x.directory != nil:
			x.currentPass = pass
			return nil
		}
	}
}

// scanOnce applies one pass: the changes since x.position or, if the index is empty, all records.
func (x *Index) scanOnce(ctx context.Context, source Source, query *Query) (isSinglePage bool, _ error) {
	target, isFullScan := &x.contents, x.isEmpty()
	maxDirectoryBytes := x.cache.getIndexCapacityBytes()
	if isFullScan {
		target = &contents{window: newWindow(x.cache.getIndexCapacityBytes())}
		maxDirectoryBytes -= maxDirectoryBytes / 8 // The rest is room for changes.
	}
	isSinglePage, err := x.applyScan(ctx, source, target, nil, func(batch *Batch) error {
		if w := target.window; w != nil {
			w.applyBatch(batch)
			needsDirectory := w.isOverfull() && w.coversAllNames()
			if !needsDirectory || x.exceedsDirectory || !source.SupportsKeyPrefixes() {
				w.fitCapacity(query)
				x.cache.chargeIndex(x, w.getUsedBytes())
				return nil
			}
			target.window, target.directory = nil, newDirectory(w)
		} else {
			target.directory.addEntries(batch.Entries, !isFullScan)
		}
		if target.directory.usedBytes > maxDirectoryBytes {
			return errDirectoryFull
		}
		x.cache.chargeIndex(x, target.directory.usedBytes)
		return nil
	})
	if err != nil {
		return false, err
	}
	x.contents = *target
	x.exceedsDirectory = x.exceedsDirectory && !x.window.coversAllNames()
	return isSinglePage, nil
}

// applyScan passes apply the pages of one scan for target: the changes since its position, or, if that is zero, the
// records with keyPrefixes. It then sets the position of target.
func (x *Index) applyScan(
	ctx context.Context, source Source, target *contents, keyPrefixes []storageapi.KeyPrefix, apply func(*Batch) error,
) (isSinglePage bool, _ error) {
	defer func() {
		if target.window != nil {
			target.window.sortEntries()
		}
	}()
	var first *Batch
	slot := buildSlot{builds: &x.cache.builds}
	defer slot.release()
	ctx = progress.WithReporter(ctx, func() {
		x.lock.recordProgress()
		slot.recordProgress()
	})
	for batch, err := range source.ScanBatches(ctx, target.position, keyPrefixes) {
		if err != nil {
			return false, err
		}
		if first == nil && target.position.Index != 0 && target.window != nil && batch.RuleGenerations != target.ruleGenerations {
			return false, wire.ErrStale
		}
		progress.Report(ctx)
		if err := apply(&batch); err != nil {
			return false, err
		}
		isFirst := first == nil
		if isFirst {
			first = &batch
		}
		if !first.More {
			continue
		}
		if err := slot.acquire(ctx); err != nil {
			return false, err
		}
		if isFirst && target.window != nil {
			target.window.workerCount = source.GetWorkerCount()
		}
	}
	target.position, target.ruleGenerations = first.Position, first.RuleGenerations
	return !first.More, nil
}

// listSelection sets page from the selected records. It fails with wire.ErrStale if the rules or the partition have changed.
func (x *Index) listSelection(ctx context.Context, source Source, query *Query, selected *selection, page *Page) error {
	loaded, err := x.loadSelection(ctx, source, query, selected)
	if err != nil {
		return err
	}
	if selected.needsRebuild(loaded.window) {
		x.rebuildSegments(ctx, selected, &loaded)
	}
	loaded.window.collectPage(query, page)
	return nil
}

// loadSelection returns a window of the selected names that is an exact snapshot. It fetches the selected records, and then
// applies the changes since their position, which include every record that selected lacks. It needs no lock.
func (x *Index) loadSelection(ctx context.Context, source Source, query *Query, selected *selection) (contents, error) {
	loaded := contents{window: newWindow(x.cache.getIndexCapacityBytes())}
	loaded.window.start, loaded.window.end = selected.startCursor, selected.endCursor
	apply := func(batch *Batch) error {
		loaded.window.applyBatch(batch)
		loaded.window.fitCapacity(query)
		return nil
	}
	// An empty list would select all records, and a prefix too many does no harm.
	keyPrefixes := slices.Concat(selected.keyPrefixes, []storageapi.KeyPrefix{0})
	slices.Sort(keyPrefixes)
	_, err := x.applyScan(ctx, source, &loaded, slices.Compact(keyPrefixes), apply)
	loaded.position = selected.position
	for isSinglePage := false; err == nil && !isSinglePage; {
		isSinglePage, err = x.applyScan(ctx, source, &loaded, nil, apply)
	}
	return loaded, err
}

// rebuildSegments replaces the selected segments with the records of loaded, unless the directory has changed its segments
// or has passed the position of loaded. Its next scan therefore adds every record that loaded lacks.
func (x *Index) rebuildSegments(ctx context.Context, selected *selection, loaded *contents) {
	if x.lock.acquire(ctx) != nil {
		return
	}
	defer x.lock.release()
	if d := x.directory; d == selected.directory && d.generation == selected.generation && x.position.Index <= loaded.position.Index {
		d.replaceSegments(selected.first, selected.end, loaded.window, rebuiltEntriesPerSegment)
		x.cache.chargeIndex(x, d.usedBytes)
	}
}
