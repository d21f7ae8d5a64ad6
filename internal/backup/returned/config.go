package returned

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/returned/stampmerge"
)

// mergeConfig merges the settings, and the progress of a migration, which changes without them.
func (m *Merge) mergeConfig(ctx context.Context, item *object) error {
	user := item.address.User
	stored, err := m.fetchConfig(ctx, user)
	if err != nil {
		return err
	}
	current, returned := export.ParseConfigValue(stored.Value), export.ParseConfigValue(item.records[0].Value)
	merged, commit := current, &storageapi.Commit{User: user, ConfigRevision: stored.Revision}
	outcome := m.compareSettings(item, stored, bytes.Equal(current.Settings, returned.Settings))
	// The generation changes with the lifecycle rules and the versioning state.
	hasOtherRules := current.GetGeneration() != returned.GetGeneration()
	if hasOtherRules && (outcome == nil || errors.Is(outcome, export.ErrUnordered)) {
		m.usersWithUnmergedRules.Store(user, nil)
	}
	if err := m.detectNewerRules(item, stored); err != nil {
		return err
	}
	replacesSettings := outcome == nil
	switch {
	case replacesSettings:
		merged = returned
		merged.SuspendOutdatedRules(m.watermarks.GetWatermark(user).RuleGeneration)
		merged.NeedsPass = hasOtherRules || current.NeedsPass || returned.NeedsPass
		merged.GraceEnd = max(current.GraceEnd, returned.GraceEnd)
		if hasOtherRules && m.mayLackNewerRules() {
			// A missing replica may have replaced these rules, which would also expire the writes since the restore.
			merged.GraceEnd = m.getGraceEnd()
		}
		commit.IsInternal, commit.Mutations = true, []storageapi.Mutation{storageapi.NewConfigStamp(item.records[0].Attributes.Stamps)}
	case !errors.Is(outcome, errNothingNew) && !errors.Is(outcome, errRecovered) && !errors.Is(outcome, export.ErrUnordered):
		return outcome
	case len(stored.Value) == 0:
		return outcome
	}
	if !merged.Progress.IsEnded && (current.Progress.IsEnded || returned.Progress.IsEnded) {
		merged.Progress = export.MigrationProgress{IsEnded: true}
	}
	if outcome != nil && merged.Progress == current.Progress {
		return outcome
	} else if errors.Is(outcome, errNothingNew) || errors.Is(outcome, errRecovered) {
		outcome = nil
	}
	if m.IsDryRun {
		return outcome
	}
	commit.NewConfig = merged.Encode()
	if err = m.commit(ctx, commit); err == nil && replacesSettings {
		m.usersWithUnmergedRules.Delete(user)
	}
	return cmp.Or(err, outcome)
}

// fetchConfig returns no config if a damaged backup has lost it.
func (m *Merge) fetchConfig(ctx context.Context, user wire.StorageID) (config storageapi.UserConfig, err error) {
	err = storageclient.RetryOverload(ctx, func() (err error) {
		config, err = m.Storage.GetConfig(ctx, user)
		return err
	})
	if errors.Is(err, wire.ErrLostInBackup) {
		return storageapi.UserConfig{}, nil
	}
	return config, err
}

// compareSettings returns nil if the returned settings replace those of stored.
func (m *Merge) compareSettings(item *object, stored storageapi.UserConfig, areIdentical bool) error {
	order, isAbsent := m.getOrder(item.address.User), !export.ParseConfigValue(stored.Value).HasSettings()
	switch {
	case !export.ParseConfigValue(item.records[0].Value).HasSettings():
		return errNothingNew
	case areIdentical && m.StartIndex != 0 && storageapi.GetEntryIndex(stored.Revision) > m.StartIndex:
		return errRecovered
	case areIdentical, order == orderSuperseded:
		return errNothingNew
	case order == orderOnlyAbsent && isAbsent:
		return nil
	case order >= orderOnlyAbsent:
		return export.ErrUnordered
	}
	storedCopy := stampmerge.Copy{Coverage: m.storedCoverage.SelectAddress(item.address)}
	if !isAbsent {
		stamps, err := m.Target.GetConfigStamps(item.address.User, stored.Revision)
		if err != nil {
			return err
		}
		storedCopy.Records = []storageapi.Record{{Attributes: storageapi.WriteAttributes{Stamps: stamps}}}
	}
	isNewer, err := stampmerge.IsConfigNewer(&storedCopy, &stampmerge.Copy{Records: item.records, Coverage: m.returnedCoverage.SelectAddress(item.address)})
	if isNewer && order == orderByLowerBound && !isAbsent {
		return export.ErrUnordered
	} else if !isNewer {
		return cmp.Or(err, errNothingNew)
	}
	return nil
}
