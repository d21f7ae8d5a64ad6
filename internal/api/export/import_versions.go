package export

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// FilledVersion is what the backup that has filled a partition proves of a version. It is zero if that is nothing.
type FilledVersion struct {
	// Label is valid if HasLabel.
	Label               storageapi.VersionLabel
	HasLabel, IsDeleted bool
}

// FindFilledFunc returns the FilledVersion that has noncurrentKey while it is noncurrent.
type FindFilledFunc func(ctx context.Context, user wire.StorageID, noncurrentKey []byte) (FilledVersion, error)

// partialObject is an existing object in ImportOptions.LostSpans, to which an import adds the older versions that it lacks.
type partialObject struct {
	address storageapi.ObjectAddress
	current Version
	// knownKeys holds the noncurrent versions that exist, or that a client has deleted since the partition was restored.
	knownKeys map[string]bool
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
		if _, isNoncurrent := storageapi.ParseNoncurrentKey(record.Key); isNoncurrent && (!record.Deleted || record.IsChangedAfter(filledIndex)) {
			partial.knownKeys[string(record.Key)] = true
		}
	}
	object.partial, object.mustBeAbsent, object.isChecked = partial, false, true
	object.commit.Conditions = []storageapi.Condition{{Key: partial.current.Key, Revision: partial.current.Revision}}
	return nil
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
	return err
}
