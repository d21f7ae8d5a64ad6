package layers

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// Reader reads backups. It reads past damaged files, and records them.
type Reader struct {
	// CopyPart, unless nil, spares a restore the reading of blobs.
	CopyPart CopyFunc
	// OmitsDamagedSpans also omits the objects that later layers have within a damaged span. They
	// may lack older versions, and so must not replace an existing object.
	OmitsDamagedSpans bool
	// Users, unless nil, are the only users to read, in order. The ranges and spans of a result may still include others.
	Users []wire.StorageID

	files repository.Repository
	// cache, unless nil, keeps the segments that were read since rotateCache was last
	// called, and previousCache those of the period before.
	cache, previousCache map[Segment][]element

	mutex  sync.Mutex
	damage DamageList
}

// NewReader returns a reader of files.
func NewReader(files repository.Repository) *Reader { return &Reader{files: files} }

// ListDamage returns the damaged files that the reader has found.
func (r *Reader) ListDamage() DamageList {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.damage
}

func (r *Reader) recordDamage(damage Damage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.damage = r.damage.Add(damage)
}

func (r *Reader) rotateCache() { r.cache, r.previousCache = map[Segment][]element{}, r.cache }

// loadSegments is readSegment for several segments at a time, through the cache.
func (r *Reader) loadSegments(ctx context.Context, segments []Segment) ([][]element, error) {
	contents := make([][]element, len(segments))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReadCount)
	for index, segment := range segments {
		var isCached bool
		if contents[index], isCached = r.cache[segment]; !isCached {
			contents[index], isCached = r.previousCache[segment]
		}
		if !isCached {
			reads.Go(func() (err error) {
				contents[index], err = r.readSegment(ctx, segment)
				return err
			})
		}
	}
	err := reads.Wait()
	for index := 0; index < len(segments) && err == nil && r.cache != nil; index++ {
		r.cache[segments[index]] = contents[index]
	}
	return contents, err
}

// hiddenSpan is a damaged span, or the user of a fence, in the layer at depth.
type hiddenSpan struct {
	depth int
	last  ObjectAddress
}

// spanFilter decides which items, visited in order, the hidden spans omit.
type spanFilter struct {
	spans []hiddenSpan
	// keepsNewer keeps the items of layers above a span, which it cannot supersede.
	keepsNewer bool
	// keptAddress is the last object whose current record was kept.
	keptAddress ObjectAddress
}

func (f *spanFilter) isKept(next *element, depth int) bool {
	f.spans = slices.DeleteFunc(f.spans, func(span hiddenSpan) bool { return span.last.Compare(next.address) < 0 })
	if len(f.spans) == 0 {
		return true
	} else if !f.keepsNewer || slices.ContainsFunc(f.spans, func(span hiddenSpan) bool { return span.depth >= depth }) {
		return false
	}
	// An object's other records are useless without its current one, which precedes them.
	if len(next.item.Record.Key) <= storageapi.ObjectIDBytes {
		f.keptAddress = next.address
	}
	return f.keptAddress == next.address
}

// mergeMode selects the items of mergeLayers.
type mergeMode int

const (
	modeRecords mergeMode = iota
	modeRecordsAndDeletions
	modeCatalog
)

// mergeRange yields the configs, records and damaged spans of users in order. It omits the
// items that a damaged span may supersede.
func (r *Reader) mergeRange(ctx context.Context, layers []Layer, users wire.Range, mode mergeMode) iter.Seq2[element, error] {
	return func(yield func(element, error) bool) {
		merger := layerMerger{reader: r}
		for depth, layer := range layers {
			segments := layer.Records
			if mode == modeCatalog {
				segments = layer.Catalog
			}
			merger.emptied = append(merger.emptied, &cursor{depth: depth, segments: clipSegments(segments, users)})
		}
		// mergeCatalog reads all items of a damaged span from the records.
		filter := spanFilter{keepsNewer: mode != modeCatalog && !r.OmitsDamagedSpans}
		for {
			next, depth, err := merger.takeSmallest(ctx)
			switch {
			case err != nil:
				yield(element{}, err)
				return
			case next == nil:
				return
			case next.item == nil:
				filter.spans = append(filter.spans, hiddenSpan{depth, next.lastAddress})
			case next.item.Kind == export.KindFence:
				filter.spans = append(filter.spans, hiddenSpan{len(layers), getLastAddress(GetUserRange(next.item.User, next.item.User))})
				continue
			case next.item.Record.Deleted && mode != modeRecordsAndDeletions, !filter.isKept(next, depth):
				continue
			}
			if !yield(*next, nil) {
				return
			}
		}
	}
}

func (r *Reader) mergeRecords(ctx context.Context, index Index, users wire.Range) iter.Seq2[element, error] {
	return r.mergeLayers(ctx, index.Layers, users, modeRecords)
}

// mergeCatalog yields the records of users that have blobs. Where the catalog is
// damaged it reads the records themselves, and may then repeat some.
func (r *Reader) mergeCatalog(ctx context.Context, index Index, users wire.Range) iter.Seq2[element, error] {
	return func(yield func(element, error) bool) {
		for next, err := range r.mergeLayers(ctx, index.Layers, users, modeCatalog) {
			if next.isRecovered = true; !yield(next, err) {
				return
			}
			if next.item != nil || err != nil {
				continue
			}
			for record, err := range r.mergeRecords(ctx, index, next.getUsers()) {
				isInSpan := record.address.Compare(next.address) >= 0 && record.address.Compare(next.lastAddress) <= 0
				if (record.item == nil || (isInSpan && len(record.item.blobs) > 0)) && !yield(record, err) {
					return
				}
			}
		}
	}
}

// VisitRecords passes visit each record of entry, and a function that returns its next
// chunk or io.EOF. It fails at the first damaged file that it needs.
func (r *Reader) VisitRecords(ctx context.Context, entry Entry, visit func(item *export.Item, readChunk func() ([]byte, error)) error) error {
	index, err := r.ReadRestorableIndex(ctx, entry)
	if err != nil {
		return err
	}
	for next, err := range r.mergeRecords(ctx, index, entry.Range) {
		if err == nil && next.item == nil {
			err = fmt.Errorf("files %v are damaged: %w", r.ListDamage(), wire.ErrCorrupt)
		} else if err == nil && next.item.Kind == export.KindRecord && !next.item.isLost {
			converted, chunks := next.item.convertForImport(), r.newChunkReader(ctx, next.item)
			err = visit(&converted, chunks.ReadChunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VisitIntactRecords passes visit the records and deletions of user in order, except those that a damaged span may
// supersede. A layer that was rewritten has no deletions.
func (r *Reader) VisitIntactRecords(ctx context.Context, index Index, user wire.StorageID, visit func(storageapi.Record)) error {
	for next, err := range r.mergeLayers(ctx, index.Layers, GetUserRange(user, user), modeRecordsAndDeletions) {
		if err != nil {
			return err
		} else if next.item != nil && next.item.Kind == export.KindRecord && !next.item.isLost {
			visit(next.item.Record)
		}
	}
	return nil
}

// itemCursor visits parts of a sorted sequence in ascending order. It reads nothing before the first visit.
type itemCursor struct {
	readElement func() (element, error, bool)
	close       func()
	// head, unless nil, is the first item after the last visit.
	head *item
}

func newItemCursor(elements iter.Seq2[element, error]) *itemCursor {
	c := &itemCursor{}
	c.readElement, c.close = iter.Pull2(elements)
	return c
}

// visitSpan visits the items from first up to and including last, and skips damaged spans.
func (c *itemCursor) visitSpan(first, last ObjectAddress, visit func(*item) error) error {
	for c.head == nil || c.head.getAddress().Compare(last) <= 0 {
		if c.head != nil && c.head.getAddress().Compare(first) >= 0 {
			if err := visit(c.head); err != nil {
				return err
			}
		}
		next, err, hasNext := c.readElement()
		c.head = next.item
		if err != nil || !hasNext {
			return err
		}
	}
	return nil
}

func (c *itemCursor) visitUser(user wire.StorageID, visit func(*item) error) error {
	return c.visitSpan(ObjectAddress{User: user}, getLastAddress(GetUserRange(user, user)), visit)
}
