package layers

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	outageRetryDelay = 500 * time.Millisecond
	// maxPendingObjectBytes bounds the records of one object that wait for its later blobs.
	maxPendingObjectBytes = storageapi.MaxCommitBytes
)

var errOutageTimeout = errors.New("a chunk stayed unavailable for the outage timeout")

// IsPartial reports whether the entry lacks the current state of some object.
func (e *Entry) IsPartial() bool { return e.IsUnavailable || e.UnavailableObjects > 0 }

// WriteMissing returns the entry of users who are unavailable and have no previous copy.
func WriteMissing(ctx context.Context, files repository.Repository, jobID string, users wire.Range) (Entry, error) {
	entry, err := writeIndex(ctx, files, jobID, Index{Range: users, JobID: jobID})
	entry.IsUnavailable = true
	return entry, err
}

// IsMissing reports whether the entry is a result of WriteMissing.
func (e *Entry) IsMissing() bool { return e.IsUnavailable && e.CarriedFrom == "" }

// ReadRestorableIndex is ReadIndex, but fails for a result of WriteMissing, whose empty
// index does not mean that its users had no objects.
func (r *Reader) ReadRestorableIndex(ctx context.Context, entry Entry) (Index, error) {
	if entry.IsMissing() {
		return Index{}, fmt.Errorf("the backup is partial, and has no copy of range %s: %w", entry.Range, wire.ErrCorrupt)
	}
	return r.ReadIndex(ctx, entry)
}

// buildPartDespiteOutage repeats buildPart while a chunk is unavailable. All chunks of a
// request share one timeout, after which each gets one attempt.
func (c *blobCopier) buildPartDespiteOutage(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, partIndex int) ([]byte, error) {
	for {
		content, err := buildPart(ctx, c.view, user, blob, partIndex)
		if !errors.Is(err, export.ErrChunkUnavailable) || c.request.OutageTimeout == 0 {
			return content, err
		}
		c.outageDeadline.CompareAndSwap(nil, new(time.Now().Add(c.request.OutageTimeout)))
		if time.Now().After(*c.outageDeadline.Load()) {
			return nil, errOutageTimeout
		}
		if err := wait.Sleep(ctx, min(outageRetryDelay, c.request.OutageTimeout)); err != nil {
			return nil, err
		}
	}
}

// pendingObject holds the changes of one object until all of its blobs are copied. A write
// moves versions between the object's records, so old and new records must not be mixed.
type pendingObject struct {
	address   ObjectAddress
	items     []*queuedItem
	sizeBytes int
	// isUnavailable means that a chunk of one of the items could not be read.
	isUnavailable bool
	// isStreamed means that the object exceeded maxPendingObjectBytes, and some items are written.
	isStreamed bool
	// previousLosses maps the keys of the object's lost records in the parents to their revisions. It is nil until they are read.
	previousLosses map[string]storageapi.Revision
}

func (w *layerWriter) addToObject(ctx context.Context, queued *queuedItem) error {
	object := &w.object
	if address := queued.getAddress(); address != object.address {
		if err := w.finishObject(ctx); err != nil {
			return err
		}
		*object = pendingObject{address: address, items: object.items[:0]}
	}
	object.isUnavailable = object.isUnavailable || queued.isUnavailable
	if object.isUnavailable && !object.isStreamed {
		return nil
	}
	queued.isLost = queued.isLost || queued.isUnavailable
	if queued.isWritten || queued.isLost {
		object.items = append(object.items, queued)
		object.sizeBytes += len(queued.Record.Meta) + len(queued.Record.Value) + itemOverheadBytes
	}
	if object.sizeBytes <= maxPendingObjectBytes {
		return nil
	}
	object.isStreamed = true
	return w.writePendingItems(ctx)
}

func (w *layerWriter) writePendingItems(ctx context.Context) error {
	for _, queued := range w.object.items {
		if err := w.writeItem(ctx, queued); err != nil {
			return err
		}
	}
	w.object.items = w.object.items[:0]
	return nil
}

// finishObject writes the changes of the pending object, or keeps its previous copy if it is unavailable.
func (w *layerWriter) finishObject(ctx context.Context) error {
	if !w.object.isUnavailable {
		return w.writePendingItems(ctx)
	}
	address := w.object.address
	w.unavailableCount++
	w.markIncomplete(address.User)
	if w.object.isStreamed || !containsUser(w.plan.rewritten, address.User) {
		return nil
	}
	return w.visitPreviousCopy(func(stored *item) error { return w.writeItem(ctx, &queuedItem{item: *stored}) })
}

// visitPreviousCopy visits the parents' records of the pending object, which can be read only once.
func (w *layerWriter) visitPreviousCopy(visit func(*item) error) error {
	object := &w.object
	object.previousLosses = map[string]storageapi.Revision{}
	return w.previous.visitSpan(object.address, object.address, func(stored *item) error {
		if stored.isLost {
			object.previousLosses[string(stored.Record.Key)] = stored.Record.Revision
		}
		return visit(stored)
	})
}

// countPreviousLoss counts lost, a record of the pending object, if the parents lack the same revision.
func (w *layerWriter) countPreviousLoss(lost *item) error {
	if w.object.previousLosses == nil && len(w.plan.base.IncompleteUsers) > 0 {
		if err := w.visitPreviousCopy(func(*item) error { return nil }); err != nil {
			return err
		}
	}
	if revision, wasLost := w.object.previousLosses[string(lost.Record.Key)]; wasLost && revision == lost.Record.Revision {
		w.previouslyLostCount++
	}
	return nil
}

// markIncomplete makes the next backup write all records of user again.
func (w *layerWriter) markIncomplete(user wire.StorageID) {
	if count := len(w.incompleteUsers); count == 0 || w.incompleteUsers[count-1].User != user {
		w.incompleteUsers = append(w.incompleteUsers, ObjectAddress{User: user})
	}
}
