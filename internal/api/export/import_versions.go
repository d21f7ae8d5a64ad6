package export

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// FindDeletionFunc returns the stamp of the last deletion that the backup which has filled a partition proves of a version, or zero.
// noncurrentKey is the key that the version has while it is noncurrent.
type FindDeletionFunc func(ctx context.Context, user wire.StorageID, noncurrentKey []byte) (storageapi.Stamp, error)

// isDeletedLater reports whether record is a version within a lost span whose deletion a later backup proves.
func (im *importer) isDeletedLater(ctx context.Context, object *importedObject, record *storageapi.Record) (bool, error) {
	user, version := object.commit.User, ParseVersion(*record)
	isInSpan := object.partial != nil || object.mustBeAbsent && im.options.LostSpans.Overlaps(storageapi.NewPrefixSpan(user, object.id))
	if !isInSpan || object.isUploads || object.isRetained || version.IsCurrent() && !version.HasLabel {
		return false, nil
	}
	deletion, err := im.options.FindDeletion(ctx, user, storageapi.NewNoncurrentKey(object.id, version.Label.ID))
	return deletion.IsAfter(record.Attributes.Stamps.GetPresence()), err
}

// partialObject is an existing object in ImportOptions.LostSpans, to which an import adds the older versions that it lacks.
type partialObject struct {
	address storageapi.ObjectAddress
	current Version
	// knownKeys holds the noncurrent versions that exist, or that a client has deleted since the partition was restored.
	knownKeys map[string]bool
	addedIDs  []storageapi.VersionID
}

// findPartialObject sets object.partial if it applies.
func (im *importer) findPartialObject(ctx context.Context, object *importedObject) error {
	user := object.commit.User
	span := storageapi.NewPrefixSpan(user, object.id)
	if !object.mustBeAbsent || object.isRetained || im.options.DryRun || !im.options.LostSpans.Overlaps(span) {
		return nil
	}
	stored := im.newStoredRecords(object)
	if err := stored.fetchPage(ctx); err != nil || stored.isExhausted() {
		return err
	}
	if isExpired, err := im.deleteObjectIfExpired(ctx, object, &stored.page.Records[0]); isExpired || err != nil {
		return err
	}
	state, stateErr := im.options.Target.ReadObjectState(user, object.id)
	filledIndex, err := im.options.Target.GetFilledIndex(user)
	if err := errors.Join(stateErr, err); err != nil {
		return err
	}
	partial := &partialObject{address: span.First, current: ParseVersion(stored.page.Records[0]), knownKeys: map[string]bool{}}
	for _, record := range state.Records {
		if _, isNoncurrent := storageapi.ParseNoncurrentKey(record.Key); isNoncurrent && (!record.Deleted || isClientDeletion(&record, filledIndex)) {
			partial.knownKeys[string(record.Key)] = true
		}
	}
	object.partial, object.mustBeAbsent, object.isChecked = partial, false, true
	object.commit.Conditions = []storageapi.Condition{{Key: partial.current.Key, Revision: partial.current.Revision}}
	return nil
}

// isClientDeletion reports whether a client has written tombstone after filledIndex, or a merge has repeated such a deletion.
func isClientDeletion(tombstone *storageapi.Record, filledIndex uint64) bool {
	stamps := &tombstone.Attributes.Stamps
	return tombstone.IsChangedAfter(filledIndex) || stamps.Write.Term != 0 && !stamps.IsDerived
}

// convertMissingVersion reports whether partial lacks the version of record, and then makes that noncurrent.
func (im *importer) convertMissingVersion(partial *partialObject, record *storageapi.Record) bool {
	version, current := ParseVersion(*record), &partial.current
	switch {
	case len(partial.knownKeys) == 0 && !current.HasLabel && version.IsCurrent() && version.IsSameWrite(current):
		return false
	case current.HasLabel && version.Label.GetSequence() >= current.Label.GetSequence():
		return false
	case !current.HasLabel || !current.IsCurrent() || version.IsCurrent() && !version.HasLabel:
		// Below wire.ClusterVersion4 the ID of a current version was encrypted, so an added version could be a duplicate, or overwritten content.
		im.options.ReportIncomplete(partial.address)
		return false
	case version.Label.ID == current.Label.ID:
		return false
	case version.IsCurrent():
		*record = version.Move(im.options.StartTime)
	}
	return !partial.knownKeys[string(record.Key)]
}

func (im *importer) commitMissingVersions(ctx context.Context, object *importedObject) error {
	object.commit.MarkInternal(storageapi.RestoredRevision)
	err := im.commit(ctx, &object.commit)
	if errors.Is(err, storageapi.ErrConditionFailed) {
		im.options.ReportIncomplete(object.partial.address)
	}
	for index := 0; index < len(object.partial.addedIDs) && err == nil; index++ {
		im.options.ReportAddedVersion(object.commit.User, object.partial.addedIDs[index])
	}
	return err
}
