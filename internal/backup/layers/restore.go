package layers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxBufferedObjectBytes is the size beyond which an object's records are streamed.
const maxBufferedObjectBytes = 1 << 20

// ImportFunc restores the items of source, as export.Import does.
type ImportFunc func(ctx context.Context, source export.Source) (export.ImportSummary, error)

// RestoreResult describes a restore of the users of Range.
type RestoreResult struct {
	export.ImportSummary
	Range wire.Range
	// DamagedObjects are not readable, because a blob is damaged or the backup found no
	// intact replica. The objects in damaged segments cannot be counted.
	DamagedObjects uint64
	// IncompleteRanges hold the users who may lack an object.
	IncompleteRanges []wire.Range
	// LostSpans is where a record or config of those users may be missing.
	LostSpans storageapi.SpanSet
}

// spanCollector gathers the spans of one index that cannot be restored. It is safe for concurrent use.
type spanCollector struct {
	mutex sync.Mutex
	spans storageapi.SpanSet
}

func (c *spanCollector) addSpan(first, last ObjectAddress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.spans = storageapi.JoinSpans(append(slices.Clip(c.spans), storageapi.Span{First: first, Last: last})...)
}

func (c *spanCollector) selectUsers(users wire.Range) storageapi.SpanSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.spans.SelectUsers(users)
}

// Restore imports the objects of entry, except those that damaged files hold. Unless
// timeLimit is zero, it stops after the user who is being restored then.
func (r *Reader) Restore(ctx context.Context, entry Entry, timeLimit time.Duration, importItems ImportFunc) (RestoreResult, error) {
	index, err := r.ReadRestorableIndex(ctx, entry)
	if err != nil {
		return RestoreResult{}, err
	}
	return r.RestoreIndex(ctx, index, timeLimit, importItems)
}

// RestoreIndex is Restore for a result of ReadRestorableIndex.
func (r *Reader) RestoreIndex(ctx context.Context, index Index, timeLimit time.Duration, importItems ImportFunc) (RestoreResult, error) {
	return r.restoreElements(ctx, r.mergeStampedRecords(ctx, index, index.Range, false), index.Range, index.LostSpans, timeLimit, importItems)
}

func (r *Reader) restoreElements(ctx context.Context, elements iter.Seq2[element, error], users wire.Range, lostSpans storageapi.SpanSet,
	timeLimit time.Duration, importItems ImportFunc,
) (RestoreResult, error) {
	readElement, stop := iter.Pull2(elements)
	defer stop()
	s := &restorer{
		reader: r, importItems: importItems, transfers: semaphore.NewWeighted(maxTransferChunkCount), readElement: readElement,
		result: RestoreResult{Range: users}, damagedSpans: &spanCollector{spans: lostSpans},
	}
	if timeLimit > 0 {
		s.deadline = time.Now().Add(timeLimit)
	}
	err := s.importAll(ctx)
	return s.result, err
}

// importAll starts at head, or else at the next element.
func (s *restorer) importAll(ctx context.Context) error {
	s.imports, s.ctx = errgroup.WithContext(ctx)
	s.imports.Go(func() error {
		err := ctx.Err()
		if err == nil && s.head == nil {
			err = s.advanceHead()
		}
		if err != nil {
			return err
		}
		summary, err := s.importItems(s.ctx, s)
		s.addSummary(summary)
		return err
	})
	err := s.imports.Wait()
	// A span may have begun at an earlier user.
	spans := s.damagedSpans.selectUsers(s.result.Range)
	for _, span := range spans {
		s.recordIncomplete(GetUserRange(span.First.User, span.Last.User), 0)
	}
	s.result.LostSpans = storageapi.JoinSpans(append(s.lostObjects, spans...)...)
	return err
}

// restorer is the export.Source of the small objects without blobs. It gives each
// other object an import of its own, so that their files are fetched concurrently.
type restorer struct {
	reader      *Reader
	ctx         context.Context
	importItems ImportFunc
	imports     *errgroup.Group
	transfers   *semaphore.Weighted
	deadline    time.Time
	// damagedSpans is shared by the restorers of one index.
	damagedSpans *spanCollector

	readElement func() (element, error, bool)
	// head is the next element, or nil at the end.
	head *element
	// nextUser, unless nil, ends the restorer after one user, and receives the element that follows.
	nextUser chan *element
	// config is the last config that was read.
	config export.Item
	// ready holds the items that Next returns next.
	ready []*item

	mutex  sync.Mutex
	result RestoreResult
	// lostObjects holds the span of each object of which a record was omitted.
	lostObjects []storageapi.Span
}

func (s *restorer) advanceHead() error {
	next, err, hasNext := s.readElement()
	previous := s.head
	if s.head = &next; !hasNext || err != nil {
		s.head = nil
	} else if s.nextUser != nil && previous != nil && previous.address.User != next.address.User {
		s.head, s.result.Range.End = nil, next.address.User
		s.nextUser <- &next
	} else if previous != nil && previous.address.User != next.address.User && !s.deadline.IsZero() && time.Now().After(s.deadline) {
		s.head, s.result.Range.End = nil, next.address.User
	}
	return err
}

func (s *restorer) addSummary(summary export.ImportSummary) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.result.Add(summary)
}

func (s *restorer) recordIncomplete(users wire.Range, objectCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.result.DamagedObjects += objectCount
	if count := len(s.result.IncompleteRanges); count == maxDamageCount {
		s.result.IncompleteRanges[count-1] = coverRanges(s.result.IncompleteRanges[count-1], users)
	} else if count == 0 || s.result.IncompleteRanges[count-1] != users {
		s.result.IncompleteRanges = append(s.result.IncompleteRanges, users)
	}
}

func (s *restorer) recordLostObject(address ObjectAddress) {
	s.recordIncomplete(GetUserRange(address.User, address.User), 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lostObjects = append(s.lostObjects, storageapi.Span{First: address, Last: address})
}

func (s *restorer) ReadChunk() ([]byte, error) { return nil, io.EOF }

func (s *restorer) Next() (export.Item, error) {
	for len(s.ready) == 0 {
		var err error
		switch {
		case s.head == nil:
			err = io.EOF
		case s.head.item == nil:
			s.damagedSpans.addSpan(s.head.address, s.head.lastAddress)
			err = s.advanceHead()
		default:
			err = s.dispatchObject()
		}
		if err != nil {
			return export.Item{}, err
		}
	}
	next := s.ready[0]
	s.ready = s.ready[1:]
	return next.Item, nil
}

// takeItem returns the next item of the object at address, or nil. It fails with
// wire.ErrCorrupt if the object lacks its current version, or unknown records.
func (s *restorer) takeItem(address ObjectAddress) (*item, error) {
	// A lost noncurrent version or part stays in every later backup, and must not cost the other versions.
	for s.head != nil && s.head.address == address && s.head.item.isLostAndNotCurrent() {
		s.recordLostObject(address)
		if err := s.advanceHead(); err != nil {
			return nil, err
		}
	}
	if s.head == nil || s.head.address != address {
		return nil, nil
	} else if s.head.item == nil || s.head.item.isLost {
		return nil, errIncompleteObject
	}
	next := s.head.item
	return next, s.advanceHead()
}

// isLostAndNotCurrent accepts nil. The key of an object's current record is only its ID.
func (i *item) isLostAndNotCurrent() bool {
	return i != nil && i.isLost && len(i.Record.Key) > storageapi.ObjectIDBytes
}

var errIncompleteObject = errors.Join(errors.New("the backup lacks a record of the object"), wire.ErrCorrupt)

func (s *restorer) dispatchObject() error {
	object := &objectSource{restorer: s, address: s.head.address}
	if s.head.item.Kind == export.KindConfig {
		s.config = s.head.item.Item
	} else if s.config.User == object.address.User {
		object.userConfig = s.config.Record.Value
	}
	sizeBytes, chunkCount := 0, 0
	var err error
	for sizeBytes < maxBufferedObjectBytes && err == nil {
		var next *item
		if next, err = s.takeItem(object.address); next == nil {
			break
		}
		object.items, sizeBytes = append(object.items, next), sizeBytes+len(next.Record.Meta)+len(next.Record.Value)+itemOverheadBytes
		for _, blob := range next.blobs {
			chunkCount = max(chunkCount, blob.countPartChunks(0))
		}
	}
	switch {
	case err != nil:
		err = s.handleObjectError(object.address, err)
	case sizeBytes >= maxBufferedObjectBytes:
		object.isStreamed = true
		err = s.importObject(object)
	case chunkCount == 0:
		s.ready = object.items
	default:
		weight := getTransferWeight(chunkCount)
		if err = s.transfers.Acquire(s.ctx, weight); err == nil {
			s.imports.Go(func() error {
				defer s.transfers.Release(weight)
				return s.importObject(object)
			})
		}
	}
	for err == nil && s.head != nil && s.head.item != nil && s.head.address == object.address {
		err = s.advanceHead()
	}
	return err
}

func (s *restorer) importObject(object *objectSource) error {
	summary, err := s.importItems(s.ctx, object)
	if object.damage != nil && err == nil {
		// The import has kept the records, which refer to lost chunks.
		summary.RestoredObjects = 0
		s.recordIncomplete(GetUserRange(object.address.User, object.address.User), 1)
	}
	if s.addSummary(summary); object.damage == nil {
		return err // The cluster failed, not the backup.
	}
	return s.handleObjectError(object.address, err)
}

func (s *restorer) handleObjectError(address ObjectAddress, err error) error {
	if !errors.Is(err, wire.ErrCorrupt) {
		return err
	}
	s.recordLostObject(address)
	return nil
}

// objectSource is the export.Source of one object.
type objectSource struct {
	restorer   *restorer
	address    ObjectAddress
	items      []*item
	userConfig []byte
	// isStreamed means that more items may follow at the restorer's head.
	isStreamed bool
	current    *item
	chunks     chunkReader
	damage     error
}

// GetUserConfig implements export.ObjectSource.
func (o *objectSource) GetUserConfig() []byte { return o.userConfig }

func (o *objectSource) recordError(err error) error {
	if errors.Is(err, wire.ErrCorrupt) {
		o.damage = err
	}
	return err
}

func (o *objectSource) Next() (export.Item, error) {
	var next *item
	if len(o.items) > 0 {
		next, o.items = o.items[0], o.items[1:]
	} else if o.isStreamed {
		var err error
		if next, err = o.restorer.takeItem(o.address); err != nil {
			return export.Item{}, o.recordError(err)
		}
	}
	if next == nil {
		return export.Item{}, io.EOF
	}
	o.current = next
	o.SeekBlob(0)
	return next.convertForImport(), nil
}

// SeekBlob implements export.BlobSeeker.
func (o *objectSource) SeekBlob(index int) {
	o.chunks = o.restorer.reader.newChunkReader(o.restorer.ctx, o.current)
	o.chunks.blobs = o.chunks.blobs[index:]
}

func (o *objectSource) ReadChunk() ([]byte, error) {
	chunk, err := o.chunks.ReadChunk()
	if errors.Is(err, wire.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", export.ErrDamagedBlob, err)
	}
	return chunk, o.recordError(err)
}
