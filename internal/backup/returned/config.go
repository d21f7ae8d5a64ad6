package returned

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// mergeConfig merges the config of item. If that brings back a migration, it ends it for a user whom a client has written since the fill.
func (m *Merge) mergeConfig(ctx context.Context, item *export.Item) error {
	outcome, returned := m.mergeConfigValue(ctx, item), export.ParseConfigValue(item.Record.Value)
	if returned.Progress.Run == "" || outcome != nil && !errors.Is(outcome, errIdentical) && !errors.Is(outcome, errRecovered) {
		return outcome
	}
	// The check follows the commit of the settings, because gateways end the migration for every write after that.
	stored, err := m.fetchConfig(ctx, item.User)
	if err != nil && !errors.Is(err, wire.ErrLostInBackup) {
		return err
	}
	current := export.ParseConfigValue(stored.Value)
	if current.Progress.IsEnded {
		return outcome
	}
	if isWritten, err := m.isWrittenBefore(item.User, stored.Revision, returned.GetMarkerKey()); err != nil || !isWritten {
		return cmp.Or(err, outcome)
	} else if m.IsDryRun {
		return nil
	}
	commit := &storageapi.Commit{User: item.User, ConfigRevision: stored.Revision}
	current.AddProgress(commit, export.MigrationProgress{IsEnded: true})
	return m.commit(ctx, commit)
}

// isWrittenBefore reports whether a client may have changed a record of user between the fill and revision.
// It ignores the tombstone at markerKey, which an earlier merge of the same settings has left.
func (m *Merge) isWrittenBefore(user wire.StorageID, revision storageapi.Revision, markerKey []byte) (bool, error) {
	filledIndex, err := m.Target.GetFilledIndex(user)
	if err != nil || storageapi.GetEntryIndex(revision) <= filledIndex {
		return false, err
	}
	isEarlierChange := func(record storageapi.Record) bool {
		return record.IsChangedAfter(filledIndex) && record.GetChangeRevision() < revision && !bytes.Equal(record.Key, markerKey)
	}
	// Reading by the first byte of the key bounds the memory for a user with many records.
	for prefix := range math.MaxUint8 + 1 {
		state, err := m.Target.ReadObjectState(user, []byte{byte(prefix)})
		if err != nil || !state.KnowsChangesAfter(filledIndex) || slices.ContainsFunc(state.Records, isEarlierChange) {
			return true, err
		}
	}
	return false, nil
}

// mergeConfigValue merges the settings, and then the migration's progress unless it was written with them.
func (m *Merge) mergeConfigValue(ctx context.Context, item *export.Item) error {
	stored, err := m.Storage.GetConfig(ctx, item.User)
	if err != nil && !errors.Is(err, wire.ErrLostInBackup) {
		return err
	}
	current, returned := export.ParseConfigValue(stored.Value), export.ParseConfigValue(item.Record.Value)
	progress := returned.Progress
	if len(stored.Value) > 0 {
		progress = progress.Merge(current.Progress)
	}
	commit := &storageapi.Commit{User: item.User, ConfigRevision: stored.Revision}
	outcome := m.compareSettings(item, returned, current, stored.Revision)
	keepsSettings := errors.Is(outcome, errIdentical) || errors.Is(outcome, errRecovered) || errors.Is(outcome, errChanged) || errors.Is(outcome, export.ErrUnordered)
	switch {
	case outcome == nil:
		commit.NewConfig = export.ConfigValue{Settings: returned.Settings, Progress: progress}.Encode()
		commit.Mutations = []storageapi.Mutation{{Operation: storageapi.OperationDelete, Key: returned.GetMarkerKey()}}
	case !keepsSettings || len(stored.Value) == 0 || progress == current.Progress:
		return outcome
	default:
		current.AddProgress(commit, progress)
	}
	if !m.IsDryRun {
		if err := m.commit(ctx, commit); err != nil {
			return err
		}
	}
	return requireProof(!errors.Is(outcome, export.ErrUnordered), nil)
}

// compareSettings returns nil if the settings of returned replace those of current, the config at storedRevision. It cannot
// decrypt them. If both copies have changed, the changes may concern different settings, so neither supersedes the other.
func (m *Merge) compareSettings(item *export.Item, returned, current export.ConfigValue, storedRevision storageapi.Revision) error {
	if isIdentical := bytes.Equal(current.Settings, returned.Settings); isIdentical && m.StartIndex != 0 && storageapi.GetEntryIndex(storedRevision) > m.StartIndex {
		return errRecovered
	} else if isIdentical {
		return errIdentical
	}
	marker, markerErr := m.Target.ReadObjectState(item.User, returned.GetMarkerKey())
	filledIndex, err := m.getBaseIndex(item.User)
	filledIndex, order := m.adjustForSharedLog(filledIndex, marker.TombstoneHorizon, m)
	if err == nil && storageapi.GetEntryIndex(storedRevision) > filledIndex {
		storedRevision, err = current.FindSettingsRevision(m.Target, item.User, storedRevision)
	}
	if err := errors.Join(markerErr, err); err != nil {
		return err
	} else if len(marker.Records) > 0 && marker.Records[0].Expiry.GetRecoveredRevision() == 0 {
		return errChanged // A marker from recordDeletions describes the returned config, and not the partition's.
	}
	d := difference{
		user: item.User, returned: getReturnedRevision(&item.Record), stored: storedRevision,
		isChanged: storageapi.GetEntryIndex(storedRevision) > filledIndex, existsInPartition: len(current.Settings) > 0,
	}
	if err := order.checkNewer(&d); err != nil {
		return err
	}
	return requireProof(!d.isChanged, nil)
}
