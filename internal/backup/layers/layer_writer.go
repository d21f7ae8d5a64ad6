package layers

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxQueuedItemCount bounds how far blob copies run ahead of the segments.
const maxQueuedItemCount = 1024

var errTimeLimit = errors.New("the time limit has passed")

// layerWriter writes the layer of a plan. One goroutine reads items from the view and
// starts the copies of their blobs; another waits for those and writes the items in order.
type layerWriter struct {
	reader  *Reader
	view    export.View
	request *Request
	plan    *plan
	copier  *blobCopier
	queue   chan *queuedItem

	// The reading goroutine owns these.
	deadline      time.Time
	user          *userState
	storedCatalog *itemCursor

	// The writing goroutine owns these.
	records, catalog segmentWriter
	userBytes        map[wire.StorageID]int64
	incompleteUsers  []ObjectAddress
	lostRecordCount  int
	// previouslyLostCount counts the lost records that the parents lack too.
	previouslyLostCount int
	unavailableCount    int64
	pending             pendingUser
	// previous reads the records of the parents.
	previous *itemCursor
}

// userState is what the parents hold of one user.
type userState struct {
	id wire.StorageID
	// catalogKeys holds the keys of the records that have blobs.
	catalogKeys map[string]bool
	blobs       map[storageapi.BlobID]blobCopy
	isRewritten bool
}

func newLayerWriter(reader *Reader, view export.View, request *Request, p *plan) *layerWriter {
	return &layerWriter{
		reader: reader, view: view, request: request, plan: p, copier: newBlobCopier(reader.files, view, request),
		queue: make(chan *queuedItem, maxQueuedItemCount), userBytes: map[wire.StorageID]int64{},
		records: segmentWriter{files: reader.files, jobID: request.JobID, suffix: recordsSuffix},
		catalog: segmentWriter{files: reader.files, jobID: request.JobID, suffix: catalogSuffix},
	}
}

// writeLayer returns the users that it has covered.
func (w *layerWriter) writeLayer(ctx context.Context) (wire.Range, error) {
	covered := w.plan.users
	w.deadline = time.Now().Add(w.request.TimeLimit)
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() error { return w.writeQueuedItems(ctx) })
	stages.Go(func() error {
		defer close(w.queue)
		w.storedCatalog = newItemCursor(w.reader.mergeCatalog(ctx, w.plan.base, covered))
		defer w.storedCatalog.close()
		err := w.view.VisitItems(ctx, w.plan.users, w.newSelector(), func(next *export.Item, isDamaged bool) error {
			if w.user != nil && next.User != w.user.id && w.request.TimeLimit > 0 && time.Now().After(w.deadline) {
				covered.End = next.User
				return errTimeLimit
			}
			return w.queueItem(ctx, next, isDamaged)
		})
		if errors.Is(err, errTimeLimit) {
			return nil
		}
		return err
	})
	err := stages.Wait()
	w.copier.goroutines.Wait()
	return covered, err
}

func (w *layerWriter) newSelector() func(wire.StorageID, storageapi.Revision) bool {
	var lastUser *wire.StorageID
	var isWhollySelected bool
	return func(user wire.StorageID, revision storageapi.Revision) bool {
		if lastUser == nil || *lastUser != user {
			lastUser, isWhollySelected = new(user), containsUser(w.plan.rewritten, user) || containsUser(w.plan.inspected, user)
		}
		return isWhollySelected || w.plan.isChanged(revision)
	}
}

// selectUser loads the catalog items of user, who must not precede the previous one.
func (w *layerWriter) selectUser(user wire.StorageID) error {
	if w.user != nil && w.user.id == user {
		return nil
	}
	w.user = &userState{id: user, catalogKeys: map[string]bool{}, blobs: map[storageapi.BlobID]blobCopy{}, isRewritten: containsUser(w.plan.rewritten, user)}
	return w.storedCatalog.visitUser(user, func(stored *item) error {
		w.user.catalogKeys[string(stored.Record.Key)] = true
		for _, blob := range stored.blobs {
			w.user.blobs[blob.id] = blob
		}
		return nil
	})
}

func (w *layerWriter) queueItem(ctx context.Context, source *export.Item, isDamaged bool) error {
	if err := w.selectUser(source.User); err != nil {
		return err
	}
	isKept := w.plan.keepsTombstones && isNeededByMerge(&source.Record)
	if w.user.isRewritten && (source.Record.Deleted && !isKept || source.Kind == export.KindFence) {
		return nil
	}
	queued := &queuedItem{item: item{Item: *source}, isWritten: w.user.isRewritten || w.plan.isChanged(source.Record.Revision)}
	queued.hasLocations = w.request.StoresLocations && len(source.Record.Blobs) > 0
	queued.hidesCatalogItems = !w.user.isRewritten &&
		(w.user.catalogKeys[string(source.Record.Key)] || (source.Kind == export.KindFence && len(w.user.catalogKeys) > 0))
	if isDamaged && queued.isWritten {
		if err := w.recoverRecord(ctx, &queued.item); err != nil {
			return err
		}
	}
	if !queued.isLost {
		if err := w.copier.startCopies(ctx, queued, w.user.blobs); err != nil {
			return err
		}
	}
	select {
	case w.queue <- queued:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// recoverRecord takes the payload of a record that is damaged on every replica from the parents
// or the restore point, if they hold the same write. Otherwise it marks the record as lost.
func (w *layerWriter) recoverRecord(ctx context.Context, damaged *item) error {
	damaged.isLost = true
	if err := w.reader.copyPayload(ctx, w.plan.base, containsUser(w.plan.extensible, damaged.User), damaged); err != nil || !damaged.isLost {
		return err
	}
	for _, entry := range ClipEntries(w.request.RestorePoint, GetUserRange(damaged.User, damaged.User)) {
		reader := NewReader(w.reader.files) // The backup does not depend on these files, so their damage is not its own.
		index, err := reader.ReadIndex(ctx, entry)
		if err == nil {
			err = reader.copyPayload(ctx, index, false, damaged)
		}
		if !IsDamage(err) {
			return err
		}
	}
	return nil
}

// copyPayload repairs damaged if index has its revision. Unless revisions compare, as they do
// within one lineage, the stamps must also show that this is the same write.
func (r *Reader) copyPayload(ctx context.Context, index Index, hasComparableRevisions bool, damaged *item) error {
	stamps := damaged.Record.Attributes.Stamps
	if !hasComparableRevisions && stamps.Write.Term == 0 {
		return nil
	}
	for next, err := range r.mergeRecords(ctx, index, GetUserRange(damaged.User, damaged.User)) {
		if err != nil {
			return err
		}
		stored := next.item
		if stored != nil && bytes.Equal(stored.Record.Key, damaged.Record.Key) && stored.Record.Revision == damaged.Record.Revision &&
			(hasComparableRevisions || stored.Record.Attributes.Stamps == stamps && stored.Record.Attributes.ModifiedMillis == damaged.Record.Attributes.ModifiedMillis) {
			damaged.Record.Meta, damaged.Record.Value, damaged.isLost = stored.Record.Meta, stored.Record.Value, stored.isLost
		}
	}
	return nil
}

func (w *layerWriter) writeQueuedItems(ctx context.Context) error {
	w.previous = newItemCursor(w.reader.mergeRecords(ctx, w.plan.base.clip(wire.Range{}.ListGaps(wire.Range{}.ListGaps(w.plan.rewritten))...), w.plan.users))
	defer w.previous.close()
	for queued := range w.queue {
		if err := queued.waitForCopies(); err != nil {
			return err
		}
		if err := w.addToUser(ctx, queued); err != nil {
			return err
		}
	}
	if err := cmp.Or(ctx.Err(), w.finishUser(ctx)); err != nil {
		return err
	}
	return errors.Join(w.records.flushSegment(ctx), w.catalog.flushSegment(ctx))
}

func (w *layerWriter) writeItem(ctx context.Context, queued *queuedItem) error {
	if queued.isLost && !queued.isErased {
		w.lostRecordCount++
		w.markIncomplete(queued.User)
		if err := w.countPreviousLoss(&queued.item); err != nil {
			return err
		}
	}
	if queued.isLost = queued.isLost || queued.isUnavailable; queued.isLost {
		queued.blobs, queued.Record = nil, storageapi.Record{Key: queued.Record.Key, Revision: queued.Record.Revision, Deleted: queued.isErased}
	}
	sizeBytes, err := w.records.addItem(ctx, &queued.item)
	if w.userBytes[queued.User] += int64(sizeBytes); err == nil && (len(queued.blobs) > 0 || queued.hidesCatalogItems || queued.isStampedTombstone()) {
		_, err = w.catalog.addItem(ctx, queued.stripPayload())
	}
	return err
}
