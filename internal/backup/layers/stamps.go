package layers

import (
	"context"
	"iter"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// keepsTombstones reports whether a copy with coverage claims to have every tombstone of its incarnation. It
// does while replicas of an earlier incarnation may return, whose writes those deletions may concern.
func keepsTombstones(coverage storageapi.Coverage, lineage Lineage) bool {
	return len(coverage) > 0 && coverage.GetPurgedIncarnation() < placement.GetIncarnationOrder(lineage.Incarnation)
}

// keepsTombstones reports whether even the rewritten layers of some users of x have tombstones.
func (x *Index) keepsTombstones() bool {
	return slices.ContainsFunc(x.Positions, func(position CopyPosition) bool {
		return position.Range.Overlaps(x.Range) && keepsTombstones(position.Coverage, x.Lineage)
	})
}

// isNeededByMerge reports whether tombstone may concern a write that the copy does not cover. One of the first incarnation cannot.
func isNeededByMerge(tombstone *storageapi.Record) bool {
	return tombstone.Attributes.Stamps.Write.Incarnation != 0
}

// mergeStampedRecords is mergeRecords for a restore. It gives stamps to the items of earlier releases,
// and with includesTombstones also yields those that a merge of returned replicas needs.
func (r *Reader) mergeStampedRecords(ctx context.Context, index Index, users wire.Range, includesTombstones bool) iter.Seq2[element, error] {
	mode, incarnation := modeRecords, placement.GetIncarnationOrder(index.Lineage.Incarnation)
	if includesTombstones {
		mode = modeRecordsAndDeletions
	}
	return func(yield func(element, error) bool) {
		for next, err := range r.mergeLayers(ctx, index.Layers, users, mode) {
			if next.item != nil && next.item.Record.Deleted && !isNeededByMerge(&next.item.Record) {
				continue
			} else if next.item != nil && next.item.Record.Attributes.Stamps.IsZero() {
				next.item = new(*next.item)
				next.item.Record.Attributes.Stamps = storageapi.NewLegacyStamps(incarnation, &next.item.Record)
			}
			if !yield(next, err) {
				return
			}
		}
	}
}

// isStampedTombstone reports whether the item proves a client's deletion by itself. The catalog repeats
// such an item, so that one damaged file does not make a deleted version look like a lost one.
func (i *item) isStampedTombstone() bool {
	stamps := &i.Record.Attributes.Stamps
	return i.Record.Deleted && stamps.Write.Term != 0 && !stamps.IsDerived && !storageapi.IsUploadKey(i.Record.Key)
}

// VisitStampedTombstones passes visit, in no order and possibly twice, each deletion of user that
// has stamps and is in an intact block of any layer. A layer that was rewritten has few or none.
func (r *Reader) VisitStampedTombstones(ctx context.Context, index Index, user wire.StorageID, visit func(storageapi.Record)) error {
	for _, segment := range clipSegments(index.listSegments(), GetUserRange(user, user)) {
		elements, err := r.readSegment(ctx, segment)
		if err != nil {
			return err
		}
		for _, next := range elements {
			if next.item != nil && next.item.isStampedTombstone() {
				visit(next.item.Record)
			}
		}
	}
	return nil
}
