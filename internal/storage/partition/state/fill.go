package state

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// MaxResetRecordCount bounds the records, and the retained records, that one
// storageapi.CommandResetUser deletes.
const MaxResetRecordCount = 4096

// admitCommit admits a restore's commit only while its user is awaited, and any other commit only afterwards.
func (a *Applier) admitCommit(command *storageapi.Command) (isFill bool, _ storageapi.Status) {
	if count := len(command.Conditions); count > 0 && command.Conditions[count-1].IsFill() {
		fill, condition := &a.transaction.GetState().Fill, command.Conditions[count-1]
		command.Conditions = command.Conditions[:count-1]
		if condition.Revision != fill.Revision || !fill.IsAwaited(command.User) {
			return true, storageapi.StatusConditionFailed
		}
		return true, storageapi.StatusOK
	}
	if a.transaction.CheckRestored(command.User) != nil {
		return false, storageapi.StatusAwaitingRestore
	}
	return false, storageapi.StatusOK
}

// recordDeletions stores the revision of the deletions of command, which storageapi.NewUnchangedCondition tests.
func (a *Applier) recordDeletions(command *storageapi.Command, revision uint64) {
	if slices.ContainsFunc(command.Conditions, storageapi.Condition.IsNoDeletion) {
		return
	}
	for index := range command.Mutations {
		mutation := &command.Mutations[index]
		isDeletion := mutation.Operation == storageapi.OperationDelete || mutation.Operation == storageapi.OperationDeletePrefix
		if isDeletion && len(mutation.Key) > 0 {
			a.transaction.RecordDeletion(command.User, mutation.Key, revision)
		}
	}
}

func (a *Applier) applyRecoveryStep(command *storageapi.Command) storageapi.Status {
	switch state := a.transaction.GetState(); {
	case state.Incarnation == 0 || command.Argument != state.Incarnation:
		return storageapi.StatusConditionFailed
	case command.Kind == storageapi.CommandFinishRecovery:
		state.Fill.IsRecovering = false
	default:
		state.Fill.AreReplicasAbandoned = true
	}
	return storageapi.StatusOK
}

// changesContents is false for the commits of background work, such as a new expiry time.
func changesContents(command *storageapi.Command) bool {
	return len(command.NewConfig) > 0 || !command.IsInternal && slices.ContainsFunc(command.Mutations, func(mutation storageapi.Mutation) bool {
		return mutation.Operation <= storageapi.OperationDeletePrefix
	})
}

func (a *Applier) applyFillCommand(command *storageapi.Command, revision uint64) (storageapi.Status, error) {
	state, change := a.transaction.GetState(), command.Fill
	fill := &state.Fill
	switch {
	case command.Kind == storageapi.CommandRemoveLostSpans:
		fill.LostSpans = fill.LostSpans.Subtract(change.LostSpans)
	case command.Kind == storageapi.CommandAddCoverage:
		for _, source := range change.Sources {
			state.Stamps.Merged = state.Stamps.Merged.Join(source.Coverage).SelectUsers(state.Range)
		}
	case !fill.IsActive:
		return storageapi.StatusConditionFailed, nil
	case command.Kind == storageapi.CommandBeginFill:
		if fill.BackupID != change.BackupID {
			fill.HasLeftovers = fill.BackupID != ""
			fill.BackupID, fill.Revision, fill.Done, fill.Report = change.BackupID, revision, nil, nil
			state.InheritDates(change.Dates, a.entry.Index)
		}
		fill.Sources = change.Sources
	case change.Revision != fill.Revision:
		return storageapi.StatusConditionFailed, nil
	case command.Kind == storageapi.CommandResetUser:
		return a.resetUser(command.User, revision)
	case command.Kind == storageapi.CommandMarkFilled:
		replaceLostSpans(fill, change)
		fill.Done, fill.Report = wire.JoinRanges(slices.Concat(fill.Done, change.Done)...), change.Report
	case len(state.Range.ListGaps(fill.Done)) > 0:
		return storageapi.StatusConditionFailed, nil
	default:
		fill.IsActive, fill.Done, fill.Report, fill.EndRevision = false, nil, change.Report, revision
	}
	return storageapi.StatusOK, nil
}

// resetUser deletes the records that an earlier restore from another backup has copied for an awaited user who has
// never written. Those records are all still in that backup, so they are not retained even under a hold.
func (a *Applier) resetUser(user wire.StorageID, revision uint64) (storageapi.Status, error) {
	fill, userState := &a.transaction.GetState().Fill, a.transaction.GetUser(user)
	hasWritten, err := a.transaction.HasWritten(user)
	if err != nil || hasWritten || userState.IsFenced() || !fill.IsAwaited(user) {
		return storageapi.StatusOK, err
	}
	if configRevision := userState.GetRevision(); configRevision != 0 && configRevision < fill.Revision {
		a.transaction.SetConfig(user, revision, nil)
	}
	status := storageapi.StatusOK
	for _, isRetained := range []bool{false, true} {
		items, err := a.transaction.ListEntries(user, isRetained, MaxResetRecordCount, func(item *engine.Item) bool { return item.Revision < fill.Revision })
		for index := 0; index < len(items) && err == nil; index++ {
			err = a.deleteLeftover(&items[index], revision)
		}
		if err != nil {
			return 0, err
		}
		if len(items) == MaxResetRecordCount {
			status = storageapi.StatusDeferred
		}
	}
	return status, nil
}

// deleteLeftover frees the chunks that were copied for item. It only forgets those that were
// adopted, because the next backup, or a returned replica, may refer to them too.
func (a *Applier) deleteLeftover(item *engine.Item, revision uint64) error {
	tombstone := engine.Entry{Revision: revision, Deleted: true}
	tombstone.Attributes.Stamps.IsVacated = a.transaction.GetState().HasStamps()
	if err := a.transaction.AddDeletedName(item.User, item.Key, &tombstone, true); err != nil {
		return err
	}
	if item.Kind != engine.KindRecord {
		a.transaction.PutEntry(item.Kind, item.User, item.Key, &tombstone)
	} else if err := a.transaction.PutCounted(item.User, item.Key, &tombstone); err != nil {
		return err
	}
	return a.updateBlobUploads(item.User, item.Blobs, revision, func(upload *engine.Upload) {
		if upload.IsAdopted {
			upload.Phase = engine.UploadUnknown
		}
	})
}
