package layers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	outageRetryDelay = 500 * time.Millisecond
	// maxPendingUserBytes bounds the records of one user that wait for that user's later blobs.
	maxPendingUserBytes = 16 << 20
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

// pendingUser holds the changes of one user until all of that user's blobs are copied. A batch or a
// rename changes several objects, so old and new records must not be mixed.
type pendingUser struct {
	id        wire.StorageID
	items     []*queuedItem
	sizeBytes int
	// isUnavailable means that a chunk of one of the items could not be read.
	isUnavailable bool
	// isStreamed means that the user exceeded maxPendingUserBytes, and some items are written.
	isStreamed bool
	// lastUnavailable is the last object that has been counted as unavailable, or nil.
	lastUnavailable *ObjectAddress
	// previousLosses maps the keys of the user's lost records in the parents to their revisions. It is nil until they are read.
	previousLosses map[string]storageapi.Revision
}

func (w *layerWriter) addToUser(ctx context.Context, queued *queuedItem) error {
	user := &w.pending
	if queued.User != user.id {
		if err := w.finishUser(ctx); err != nil {
			return err
		}
		*user = pendingUser{id: queued.User, items: user.items[:0]}
	}
	if address := queued.getAddress(); queued.isUnavailable && (user.lastUnavailable == nil || *user.lastUnavailable != address) {
		user.lastUnavailable = &address
		w.unavailableCount++
		w.markIncomplete(user.id)
	}
	if !queued.isWritten && !queued.isLost {
		return nil
	}
	user.isUnavailable = user.isUnavailable || queued.isUnavailable
	user.items = append(user.items, queued)
	if user.sizeBytes += len(queued.Record.Meta) + len(queued.Record.Value) + itemOverheadBytes; user.sizeBytes <= maxPendingUserBytes {
		return nil
	}
	user.isStreamed = true
	return w.writeItems(ctx, user.items)
}

// writeItems writes items in place of the pending ones.
func (w *layerWriter) writeItems(ctx context.Context, items []*queuedItem) error {
	for _, queued := range items {
		if err := w.writeItem(ctx, queued); err != nil {
			return err
		}
	}
	w.pending.items = w.pending.items[:0]
	return nil
}

// finishUser keeps the previous copy of the pending user if a chunk is unavailable. If there is no complete one, it writes
// the changes, and stores the unavailable records as lost. So an outage keeps a user's other writes out of only one backup.
func (w *layerWriter) finishUser(ctx context.Context) error {
	user := &w.pending
	if !user.isUnavailable || user.isStreamed || !w.plan.hasCompleteCopy(user.id) {
		return w.writeItems(ctx, user.items)
	} else if !containsUser(w.plan.rewritten, user.id) {
		return nil
	}
	var previous []*queuedItem
	err := w.previous.visitUser(user.id, func(stored *item) error {
		previous = append(previous, &queuedItem{item: *stored})
		return nil
	})
	if err != nil {
		return err
	} else if len(w.reader.ListDamage().Select(GetUserRange(user.id, user.id))) > 0 {
		previous = user.items
	}
	return w.writeItems(ctx, previous)
}

// hasCompleteCopy reports whether the parents hold a state that user had.
func (p *plan) hasCompleteCopy(user wire.StorageID) bool {
	return containsUser(p.parentRanges, user) && !slices.Contains(p.base.IncompleteUsers, ObjectAddress{User: user}) &&
		!p.base.LostSpans.Overlaps(storageapi.NewRangeSpan(GetUserRange(user, user)))
}

// countPreviousLoss counts lost, a record of the pending user, if the parents lack the same revision.
func (w *layerWriter) countPreviousLoss(lost *item) error {
	user := &w.pending
	if user.previousLosses == nil && len(w.plan.base.IncompleteUsers) > 0 {
		user.previousLosses = map[string]storageapi.Revision{}
		err := w.previous.visitUser(user.id, func(stored *item) error {
			if stored.isLost {
				user.previousLosses[string(stored.Record.Key)] = stored.Record.Revision
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if revision, wasLost := user.previousLosses[string(lost.Record.Key)]; wasLost && revision == lost.Record.Revision {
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
