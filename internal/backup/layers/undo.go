package layers

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// OmitIrreversible reads the objects of difference from undo, the entries of the restore point that would undo their change.
// It moves the users whom that could not bring back to IncompleteRanges, because only the cluster has their current objects.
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
		ranges, err := r.findIrreversibleRanges(ctx, entry, &replaced)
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

// findIrreversibleRanges returns the users for whom a rollback to entry would not restore replaced.Changed.
// It ignores an object of which the cluster itself had no intact version, which a rollback may repair.
func (r *Reader) findIrreversibleRanges(ctx context.Context, entry Entry, replaced *Difference) ([]wire.Range, error) {
	index, err := r.ReadRestorableIndex(ctx, entry)
	if errors.Is(err, wire.ErrCorrupt) || entry.IsUnavailable {
		return []wire.Range{entry.Range}, nil
	} else if err != nil {
		return nil, err
	}
	result, err := r.RestoreChanged(ctx, index, replaced, discardItems)
	if err != nil {
		return nil, err
	}
	damage := r.ListDamage()
	ranges := slices.DeleteFunc(result.IncompleteRanges, func(users wire.Range) bool { return len(damage.Select(users)) == 0 })
	for _, address := range entry.ListOutdatedUsers(index) {
		ranges = append(ranges, GetUserRange(address.User, address.User))
	}
	irreversible, err := r.findIrreversibleObjects(ctx, index, replaced)
	for _, address := range irreversible {
		ranges = append(ranges, GetUserRange(address.User, address.User))
	}
	return wire.JoinRanges(ranges...), err
}

// findIrreversibleObjects returns those of replaced.Changed that a rollback to index would leave: those within a lost span,
// those of an incomplete user that index lacks, and those with intact versions below a lost current one.
func (r *Reader) findIrreversibleObjects(ctx context.Context, index Index, replaced *Difference) (irreversible []ObjectAddress, _ error) {
	var suspects []ObjectAddress
	for _, address := range slices.SortedFunc(maps.Keys(replaced.Changed), ObjectAddress.Compare) {
		if index.LostSpans.Overlaps(storageapi.Span{First: address, Last: address}) {
			irreversible = append(irreversible, address)
		} else if slices.Contains(index.IncompleteUsers, ObjectAddress{User: address.User}) {
			suspects = append(suspects, address)
		}
	}
	isCurrentLost := map[ObjectAddress]bool{}
	err := r.visitVersions(ctx, index, suspects, func(stored *item) {
		address := stored.getAddress()
		if isLost, isVisited := isCurrentLost[address]; !isVisited {
			isCurrentLost[address] = stored.isLost
		} else if isLost && !stored.isLost {
			irreversible = append(irreversible, address)
		}
	})
	return append(irreversible, slices.DeleteFunc(suspects, func(address ObjectAddress) bool {
		_, isStored := isCurrentLost[address]
		return isStored
	})...), err
}

// ListOutdatedUsers returns the users whom a rollback to the entry must leave, because index, which is the entry's, may lack their last writes.
func (e *Entry) ListOutdatedUsers(index Index) []ObjectAddress {
	if e.UnavailableObjects > 0 {
		return index.IncompleteUsers
	}
	return nil
}

// visitVersions passes visit the versions that index has of the objects at the sorted addresses.
func (r *Reader) visitVersions(ctx context.Context, index Index, addresses []ObjectAddress, visit func(*item)) error {
	var users []wire.StorageID
	for _, address := range addresses {
		users = append(users, address.User)
	}
	return r.visitUsers(ctx, slices.Compact(users), func(users wire.Range) elementSequence { return r.mergeRecords(ctx, index, users) }, func(stored *item) {
		if _, isListed := slices.BinarySearchFunc(addresses, stored.getAddress(), ObjectAddress.Compare); isListed && isVersion(&stored.Item) {
			visit(stored)
		}
	})
}

// CountRemoved returns how many objects of difference.Deleted the entries undo have.
func (r *Reader) CountRemoved(ctx context.Context, undo []Entry, difference *Difference) (uint64, error) {
	isStored := map[ObjectAddress]bool{}
	for _, entry := range ClipEntries(undo, difference.Range) {
		addresses := slices.DeleteFunc(slices.Clone(difference.Deleted), func(address ObjectAddress) bool { return !entry.Range.Contains(address.User) })
		if len(addresses) == 0 {
			continue
		}
		index, err := r.ReadIndex(ctx, entry)
		if err == nil {
			err = r.visitVersions(ctx, index, addresses, func(stored *item) { isStored[stored.getAddress()] = true })
		}
		if err != nil && !errors.Is(err, wire.ErrCorrupt) {
			return 0, err
		}
	}
	return uint64(len(isStored)), nil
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
