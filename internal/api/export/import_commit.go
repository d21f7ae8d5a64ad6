package export

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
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
	if errors.Is(err, storageapi.ErrConditionFailed) || errors.Is(err, errChanged) {
		if isRestored, readErr := im.isRestoredByEarlierAttempt(ctx, object); isRestored || readErr != nil {
			err = readErr
		}
	}
	var counted ImportSummary
	switch {
	case err == nil && object.recordCount == 0:
		counted.RemovedObjects++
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

// isRestoredByEarlierAttempt reports whether an interrupted attempt at the same restore, whose counts are lost, has written object.
// The partition then has the source's ciphertext from after the start index, which no client's write can reproduce.
func (im *importer) isRestoredByEarlierAttempt(ctx context.Context, object *importedObject) (bool, error) {
	expected, startIndex := &object.firstRecord, im.options.StartIndex
	if startIndex == 0 || object.recordCount == 0 || object.isUploads || object.isRetained {
		return false, nil
	}
	state, err := im.options.Target.ReadObjectState(object.commit.User, object.id)
	isImportedSinceStart := func(record storageapi.Record) bool {
		// Background work on an older record also raises Revision, but keeps its change revision.
		isImport := record.IsChangedAfter(startIndex) || record.GetChangeRevision() == storageapi.RestoredRevision
		return !record.Deleted && bytes.Equal(record.Key, expected.Key) && storageapi.GetEntryIndex(record.Revision) > startIndex && isImport
	}
	if err != nil || !slices.ContainsFunc(state.Records, isImportedSinceStart) {
		return false, err
	}
	var stored storageapi.GetResult
	err = storageclient.RetryOverload(ctx, func() (err error) {
		stored, err = im.client.Get(ctx, object.commit.User, expected.Key)
		return err
	})
	if errors.Is(err, wire.ErrCorrupt) || errors.Is(err, wire.ErrLostInBackup) {
		return false, nil // The count must not fail a restore that keeps the object anyway.
	}
	return err == nil && stored.Found && bytes.Equal(stored.Record.Meta, expected.Meta) && bytes.Equal(stored.Record.Value, expected.Value), err
}

// commitUnlessChanged applies the last commit of object.
func (im *importer) commitUnlessChanged(ctx context.Context, object *importedObject) error {
	if object.partial != nil {
		return im.commitMissingVersions(ctx, object)
	}
	if im.options.StartIndex == 0 || object.isRetained {
		return im.commit(ctx, &object.commit)
	}
	filledIndex, err := im.options.Target.GetFilledIndex(object.commit.User)
	if err != nil {
		return err
	}
	mutations := slices.Clip(object.commit.Mutations)
	return CommitIfUnchanged(ctx, im.options.Target, object.id, &object.commit, func(state *ObjectState) error {
		records := slices.DeleteFunc(state.Records, func(record storageapi.Record) bool { return !object.dependsOn(record.Key) })
		isChangedAfter := func(index uint64) bool {
			return slices.ContainsFunc(records, func(record storageapi.Record) bool { return record.IsChangedAfter(index) })
		}
		changes := FindVersionChanges(records, im.options.StartIndex)
		switch {
		case isChangedAfter(im.options.StartIndex) && (object.isUploads || len(changes.DeletedIDs) == 0 || changes.IsOverwritten || changes.IsObjectDeleted):
			return errChanged
		case object.mustBeAbsent && slices.ContainsFunc(records, func(record storageapi.Record) bool { return !record.Deleted }):
			return storageapi.ErrConditionFailed
		case !state.KnowsChangesAfter(im.options.StartIndex):
			return ErrUnordered
		}
		for _, id := range object.deletedIDs {
			changes.DeletedIDs[id] = true
		}
		if object.commit.Mutations = mutations; len(changes.DeletedIDs) > 0 {
			if err := im.omitDeletedVersions(object, records, changes.DeletedIDs); err != nil {
				return err
			}
		}
		// A resumed job and the merge of a returned replica must not take the replacement for a client's deletions.
		if !object.mustBeAbsent && (filledIndex != 0 || slices.ContainsFunc(records, func(record storageapi.Record) bool { return !storageapi.IsHeadKey(record.Key) })) {
			marker := storageapi.Mutation{Operation: storageapi.OperationDelete, Key: storageapi.NewNoncurrentKey(object.id, OverwriteMarkerID)}
			object.commit.Mutations = append(object.commit.Mutations, marker)
		}
		// Adding an object must neither hide a newer copy in a returned replica, nor a client's deletion from it.
		object.commit.IsInternal = false
		if filledIndex != 0 && object.mustBeAbsent && state.KnowsChangesAfter(filledIndex) && canKeepStamps(object, records, filledIndex) {
			setRestoredStamps(object, records)
			object.commit.MarkInternal(storageapi.RestoredRevision)
		}
		return nil
	}, im.commit)
}

// omitDeletedVersions removes the versions deletedIDs from the commit of object. records are the partition's entries of object.
func (im *importer) omitDeletedVersions(object *importedObject, records []storageapi.Record, deletedIDs map[storageapi.VersionID]bool) error {
	hasWrite := slices.ContainsFunc(records, func(record storageapi.Record) bool {
		return !record.Deleted && record.IsChangedAfter(im.options.StartIndex)
	})
	switch {
	case hasWrite && len(deletedIDs) == 1 && deletedIDs[storageapi.VersionID{}]:
		return errChanged // While versioning is suspended, each write deletes the null version.
	case hasWrite || object.staging != nil:
		return ErrUnordered
	}
	mutations, err := omitVersions(object.commit.Mutations, deletedIDs, im.options.StartTime)
	if err == nil {
		object.commit.Mutations = mutations
	}
	return err
}
