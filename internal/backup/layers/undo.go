package layers

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// OmitIrreversible reads the objects of difference from undo, the entries of the restore point that would undo their change.
// It moves the users for whom that meets a damaged file to IncompleteRanges, because only the cluster has their current objects.
func (r *Reader) OmitIrreversible(ctx context.Context, undo []Entry, difference *Difference) error {
	addresses := slices.Concat(slices.Collect(maps.Keys(difference.Changed)), difference.Added)
	var damaged []wire.Range
	for _, entry := range ClipEntries(undo, difference.Range) {
		replaced := Difference{Range: entry.Range, Changed: map[ObjectAddress]bool{}}
		for _, address := range addresses {
			if entry.Range.Contains(address.User) {
				replaced.Changed[address] = true
			}
		}
		if len(replaced.Changed) == 0 {
			continue
		}
		ranges, err := r.findDamagedRanges(ctx, entry, &replaced)
		if err != nil {
			return err
		}
		damaged = append(damaged, ranges...)
	}
	var omitted []wire.Range
	omitObject := func(address ObjectAddress) bool {
		isOmitted := slices.ContainsFunc(damaged, func(users wire.Range) bool { return users.Contains(address.User) })
		if isOmitted {
			omitted = append(omitted, GetUserRange(address.User, address.User))
		}
		return isOmitted
	}
	maps.DeleteFunc(difference.Changed, func(address ObjectAddress, _ bool) bool { return omitObject(address) })
	difference.Added = slices.DeleteFunc(difference.Added, omitObject)
	difference.IncompleteRanges = append(difference.IncompleteRanges, wire.JoinRanges(omitted...)...)
	return nil
}

// findDamagedRanges returns the users for whom a damaged file keeps entry from restoring replaced.Changed.
// It ignores an object that the cluster itself had lost, which a rollback may repair.
func (r *Reader) findDamagedRanges(ctx context.Context, entry Entry, replaced *Difference) ([]wire.Range, error) {
	index, err := r.ReadRestorableIndex(ctx, entry)
	if errors.Is(err, wire.ErrCorrupt) {
		return []wire.Range{entry.Range}, nil
	} else if err != nil {
		return nil, err
	}
	result, err := r.RestoreChanged(ctx, index, replaced, discardItems)
	damage := r.ListDamage()
	return slices.DeleteFunc(result.IncompleteRanges, func(users wire.Range) bool { return len(damage.Select(users)) == 0 }), err
}

// discardItems is an ImportFunc that only reads every item and chunk.
func discardItems(_ context.Context, source export.Source) (export.ImportSummary, error) {
	return export.ImportSummary{}, export.VisitItems(source, func(*export.Item) (err error) {
		for err == nil {
			_, err = source.ReadChunk()
		}
		if err == io.EOF { //nolint:errorlint // A Source returns io.EOF itself.
			return nil
		}
		return err
	})
}
