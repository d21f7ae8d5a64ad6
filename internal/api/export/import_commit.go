package export

import (
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// errChanged means that a client has written or deleted the object since the restore began.
var errChanged = errors.New("the object has changed during the restore")

func (im *importer) commitObject(ctx context.Context, object *importedObject) error {
	defer object.release()
	err := object.refusal
	if err == nil && im.options.DryRun {
		err = im.checkObject(ctx, object)
	}
	if err == nil && object.stored != nil {
		err = storageapi.ErrConditionFailed
	} else if err == nil && !im.options.DryRun {
		if object.staging != nil {
			object.commit.Mutations = append(object.commit.Mutations, object.staging.NewPublication())
		}
		err = im.commitOverExpired(ctx, object)
	}
	var counted ImportSummary
	switch {
	case err == nil:
		counted.RestoredObjects++
	case errors.Is(err, wire.ErrErased):
		counted.ErasedObjects++
	case errors.Is(err, storageapi.ErrConditionFailed), errors.Is(err, errChanged):
		counted.ExistingObjects++
	case errors.Is(err, ErrUnordered):
		counted.UnorderedObjects++
	default:
		return err
	}
	if !object.isUploads {
		im.addSummary(counted)
	}
	return nil
}

// commitUnlessChanged applies the last commit of object.
func (im *importer) commitUnlessChanged(ctx context.Context, object *importedObject) error {
	if im.options.StartIndex == 0 || object.isRetained {
		return im.commit(ctx, &object.commit)
	}
	filledIndex, err := im.options.Target.GetFilledIndex(object.commit.User)
	if err != nil {
		return err
	}
	return CommitIfUnchanged(ctx, im.options.Target, object.id, &object.commit, func(state *ObjectState) error {
		records := slices.DeleteFunc(state.Records, func(record storageapi.Record) bool { return !object.dependsOn(record.Key) })
		isChangedAfter := func(index uint64) bool {
			return slices.ContainsFunc(records, func(record storageapi.Record) bool { return record.IsChangedAfter(index) })
		}
		switch {
		case object.hasVersionsBeyondDeletions(records, im.options.StartIndex):
			return ErrUnordered
		case isChangedAfter(im.options.StartIndex):
			return errChanged
		case object.mustBeAbsent && slices.ContainsFunc(records, func(record storageapi.Record) bool { return !record.Deleted }):
			return storageapi.ErrConditionFailed
		case !state.KnowsChangesAfter(im.options.StartIndex):
			return ErrUnordered
		}
		// Adding an object must neither hide a newer copy in a returned replica, nor a client's deletion from it.
		object.commit.IsInternal = false
		if filledIndex != 0 && object.mustBeAbsent && state.KnowsChangesAfter(filledIndex) && !isChangedAfter(filledIndex) {
			object.commit.MarkInternal(storageapi.RestoredRevision)
		}
		return nil
	}, im.commit)
}

// hasVersionsBeyondDeletions reports whether o is missing from records, and its only changes after startIndex are deletions of
// fewer version IDs than o has versions. The ID of o's current version is encrypted, so it may be one of those.
func (o *importedObject) hasVersionsBeyondDeletions(records []storageapi.Record, startIndex uint64) bool {
	deletionCount := 0
	for _, record := range records {
		isChanged := record.IsChangedAfter(startIndex)
		if !record.Deleted || isChanged && storageapi.IsHeadKey(record.Key) {
			return false
		} else if isChanged {
			deletionCount++
		}
	}
	return !o.isUploads && deletionCount > 0 && deletionCount < o.recordCount
}
