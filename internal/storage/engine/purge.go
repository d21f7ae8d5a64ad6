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

// purgeOldTombstones purges about the older half if there are too many.
func (p *partitionMarking) purgeOldTombstones(ctx context.Context) (err error) {
	if p.tombstoneCount <= max(minRetainedTombstones, p.liveCount) {
		return nil
	}
	p.purge.horizon = uint64(p.tombstoneIndexSum / float64(p.tombstoneCount))
	for kind := KindRecord; kind <= KindUpload && err == nil; kind++ {
		err = p.view.VisitEntries(kind, wire.StorageID{}, 0, true, func(item *Item) error {
			if item.Deleted && storageapi.GetEntryIndex(item.Revision) <= p.purge.horizon {
				if _, isEvidence := p.replacingRevisions[item.Revision]; !isEvidence {
					p.purge.add(item)
				}
			}
			return p.checkContext(ctx)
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
