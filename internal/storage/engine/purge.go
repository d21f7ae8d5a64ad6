package engine

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// A partition keeps as many tombstones as it has records, and at least
	// minRetainedTombstones. An export that needs a purged one becomes a full
	// export, which then has no more items than the deletions it replaces.
	minRetainedTombstones = 100_000
	// purgeBatchSize bounds how long purging holds a partition's lock.
	purgeBatchSize = 256
)

// purgeOldTombstones purges about the older half of the tombstones if there are too many, so its scans cost a
// constant for each deletion. While replicas of an earlier incarnation are missing it purges none, because a merge
// needs the tombstones to tell which returned objects have been deleted since.
func (p *partitionMarking) purgeOldTombstones(ctx context.Context) error {
	if p.totals.tombstoneCount <= max(minRetainedTombstones, p.totals.recordCount) || p.view.state.hasMissingReplicas() {
		return nil
	}
	var tombstoneCount, indexSum float64
	// The tombstone of an upload's owner is the evidence that the upload is dead. After a rename an older version may
	// still refer to the upload, and the evidence is needed once that has gone.
	uploads, isEvidence := newUploadClassifier(p.view), make(map[uint64]bool)
	err := p.visitUnfencedEntries(ctx, func(item *Item, isFenced bool) error {
		switch {
		case item.hasDeletedName():
		case item.Deleted:
			tombstoneCount, indexSum = tombstoneCount+1, indexSum+float64(storageapi.GetEntryIndex(item.Revision))
		case item.Kind == KindUpload:
			// The classifier has seen no references, so it finds the owner of every upload.
			found, err := uploads.classifyUpload(item, isFenced)
			isEvidence[found.ownerRevision] = true
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	p.purge.horizon = uint64(indexSum / max(tombstoneCount, 1))
	return p.visitUnfencedEntries(ctx, func(item *Item, _ bool) error {
		if item.Deleted && !item.hasDeletedName() && storageapi.GetEntryIndex(item.Revision) <= p.purge.horizon && !isEvidence[item.Revision] {
			p.purge.add(item)
		}
		return nil
	})
}

// visitUnfencedEntries visits the records and retained records that no fence hides, and then all uploads.
func (p *partitionMarking) visitUnfencedEntries(ctx context.Context, visit func(item *Item, isFenced bool) error) (err error) {
	for kind := KindRecord; kind <= KindUpload && err == nil; kind++ {
		err = p.view.visitEntries(kind, wire.StorageID{}, 0, func(item *Item, isFenced bool) error {
			if isFenced && kind != KindUpload {
				return nil
			}
			return errors.Join(visit(item, isFenced), p.pass.scannedCount.countEntry(ctx))
		})
	}
	return err
}

// purger removes index entries that no reader can see: those of fenced users, and
// tombstones up to horizon.
type purger struct {
	partition *Partition
	horizon   uint64
	items     []Item
	err       error
	// hasSkippedItems means that purging was suspended for some of the items.
	hasSkippedItems bool
}

func (p *purger) add(item *Item) {
	if p.items = append(p.items, item.Clone()); len(p.items) == purgeBatchSize {
		p.flush()
	}
}

func (p *purger) flush() {
	if len(p.items) > 0 && p.err == nil {
		if err := p.partition.modify(p.removeEntries); !errors.Is(err, errRemoved) {
			p.err = err
		}
	}
	p.items = p.items[:0]
}

func (p *purger) removeEntries(transaction Transaction) error {
	if p.partition.isPurgingSuspended.Load() {
		p.hasSkippedItems = true
		return nil
	}
	state := transaction.GetState()
	state.TombstoneHorizon = max(state.TombstoneHorizon, p.horizon)
	for _, item := range p.items {
		if !transaction.Holds(item.User) {
			continue // The partition has split since the view was opened.
		}
		if !transaction.GetUser(item.User).IsFenced() || item.Kind == KindUpload {
			value, err := transaction.getValue(item.Kind, item.User, item.Key)
			if err != nil {
				return err
			}
			if decodeRevision(value) != item.Revision {
				continue
			}
		}
		transaction.setEntryValue(item.Kind, item.User, item.Key, nil)
	}
	return nil
}
