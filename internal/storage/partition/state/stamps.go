package state

import (
	"bytes"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// This file gives storageapi.Stamps to what a commit writes. A new version and a client's deletion store none, because
// theirs follow from the revision. A version that a commit moves, tags or expires keeps those of its previous record.

// recordEntry adds the current entry to the stamp history. The history begins with the first batch that has a time,
// because only nodes of wire.ClusterVersion5 can have applied such a batch.
func (a *Applier) recordEntry(header *storageapi.BatchHeader) {
	if state := a.transaction.GetState(); header.TimeMillis != 0 || state.HasStamps() {
		state.RecordEntry(a.entry.Term, a.entry.Index)
	}
}

// stampCommit sets the stamps of the mutations of command, before any takes effect.
func (a *Applier) stampCommit(command *storageapi.Command, revision uint64) (err error) {
	state := a.transaction.GetState()
	if !state.HasStamps() {
		return nil
	}
	isPlain := !command.IsInternal && len(command.Conditions) == 0
	for index := range command.Mutations {
		mutation := &command.Mutations[index]
		a.filterGivenStamps(command, mutation.Key, &mutation.Attributes.Stamps, mutation.Expiry.PayloadRevision, revision)
	}
	if len(command.NewConfig) > 0 {
		err = a.keepConfigStamps(command, revision)
	}
	for index := 0; index < len(command.Mutations) && err == nil && !isPlain && !a.isFillCommit; index++ {
		switch mutation := &command.Mutations[index]; {
		case !mutation.Attributes.Stamps.IsZero():
			if isRestoredCurrentWithID(mutation) {
				err = a.moveNullTombstone(command.User, mutation.Key, revision)
			}
		case mutation.Operation == storageapi.OperationPut:
			err = a.stampPut(command, mutation, revision)
		case mutation.Operation == storageapi.OperationDelete && !command.IsInternal && len(mutation.Key) == storageapi.ObjectIDBytes:
			// The deletion of the current version by its ID has its tombstone at the noncurrent key.
			mutation.Attributes.Stamps.IsVacated = findNoncurrentMutation(command, storageapi.OperationDelete, mutation.Key) != nil
		}
	}
	return err
}

// isRestoredCurrentWithID reports whether mutation restores a current version other than the null one.
func isRestoredCurrentWithID(mutation *storageapi.Mutation) bool {
	isCurrentPut := mutation.Operation == storageapi.OperationPut && len(mutation.Key) == storageapi.ObjectIDBytes
	if !isCurrentPut || mutation.Expiry.PayloadRevision != storageapi.RestoredRevision {
		return false
	}
	label, _, _ := storageapi.SplitVersionLabel(mutation.Key, mutation.Meta)
	return !label.ID.IsNull()
}

// filterGivenStamps keeps the stamps that a fill, a merge or the restore of an absent object has given to the record at key. Any other commit is a new write.
func (a *Applier) filterGivenStamps(command *storageapi.Command, key []byte, stamps *storageapi.Stamps, payloadRevision int64, revision uint64) {
	switch {
	case a.isFillCommit:
	case !command.IsInternal:
		*stamps = storageapi.Stamps{}
	case payloadRevision == storageapi.RestoredRevision:
		state := a.transaction.GetState()
		stamps.MarkRestored(state.GetStamp(revision), state.GetCoverage().SelectAddress(storageapi.NewPrefixSpan(command.User, key).First))
	}
}

// keepConfigStamps keeps the stamps of a config whose settings no client changes.
func (a *Applier) keepConfigStamps(command *storageapi.Command, revision uint64) error {
	previous, stamps, err := a.transaction.GetConfigWithStamps(command.User)
	if err == nil && len(previous) > 0 &&
		(command.IsInternal || bytes.Equal(export.ParseConfigValue(previous).Settings, export.ParseConfigValue(command.NewConfig).Settings)) {
		a.transaction.SetConfigStamps(command.User, revision, stamps)
	}
	return err
}

// findNoncurrentMutation returns the first mutation of command that applies operation to a noncurrent version of objectID, or nil.
func findNoncurrentMutation(command *storageapi.Command, operation storageapi.Operation, objectID []byte) *storageapi.Mutation {
	for index := range command.Mutations {
		mutation := &command.Mutations[index]
		if _, isNoncurrent := storageapi.ParseNoncurrentKey(mutation.Key); isNoncurrent && mutation.Operation == operation && bytes.HasPrefix(mutation.Key, objectID) {
			return mutation
		}
	}
	return nil
}

// requiresRecord reports whether command is conditional on an existing record at key, which its sender has therefore read.
func requiresRecord(command *storageapi.Command, key []byte) bool {
	return slices.ContainsFunc(command.Conditions, func(condition storageapi.Condition) bool {
		return !condition.Prefix && condition.Revision != 0 && bytes.Equal(condition.Key, key)
	})
}

// findSourceKey returns the key of the record whose version put continues, or nil if put is a new write.
func findSourceKey(command *storageapi.Command, put *storageapi.Mutation, label *storageapi.VersionLabel) []byte {
	currentKey := put.Key[:storageapi.ObjectIDBytes]
	_, isNoncurrent := storageapi.ParseNoncurrentKey(put.Key)
	isCurrent := len(put.Key) == storageapi.ObjectIDBytes
	if isCurrent && len(command.Conditions) > 1 {
		if promotedKey := storageapi.NewNoncurrentKey(currentKey, label.ID); requiresRecord(command, promotedKey) {
			return promotedKey
		}
	}
	switch {
	case isNoncurrent && requiresRecord(command, put.Key):
		return put.Key
	case isNoncurrent && requiresRecord(command, currentKey), isCurrent && label.TagChangeCount > 0 && requiresRecord(command, currentKey):
		return currentKey
	case command.IsInternal:
		return put.Key
	default:
		return nil
	}
}

func (a *Applier) stampPut(command *storageapi.Command, put *storageapi.Mutation, revision uint64) error {
	label, _, _ := storageapi.SplitVersionLabel(put.Key, put.Meta)
	isCurrent, sourceKey := len(put.Key) == storageapi.ObjectIDBytes, findSourceKey(command, put, &label)
	if sourceKey == nil {
		if isCurrent && !label.ID.IsNull() {
			return a.moveNullTombstone(command.User, put.Key, revision)
		}
		return nil
	}
	stamps, now := &put.Attributes.Stamps, a.transaction.GetState().GetStamp(revision)
	source, err := a.transaction.Get(command.User, sourceKey)
	if err != nil || source.Revision == 0 {
		stamps.Write = now
		return err
	}
	*stamps, err = a.transaction.ResolveStamps(command.User, &source)
	switch {
	case !bytes.Equal(sourceKey, put.Key):
		markVacated(command, sourceKey)
	case !command.IsInternal:
		stamps.Tags = now
	case isCurrent && (command.IsExpiry || findNoncurrentMutation(command, storageapi.OperationPut, put.Key) != nil):
		*stamps = storageapi.Stamps{Write: stamps.GetLastChange(), Restore: now, IsDerived: true} // The delete marker of an expiry.
	}
	return err
}

// markVacated marks the deletions of key, from which command moves a version.
func markVacated(command *storageapi.Command, key []byte) {
	for index := range command.Mutations {
		if mutation := &command.Mutations[index]; mutation.Operation == storageapi.OperationDelete && bytes.Equal(mutation.Key, key) {
			mutation.Attributes.Stamps = storageapi.Stamps{IsVacated: true}
		}
	}
}

// moveNullTombstone keeps the deletion of the null version, whose tombstone another version is about to replace
// at currentKey. It may concern a write of an earlier incarnation, which the partition does not cover.
func (a *Applier) moveNullTombstone(user wire.StorageID, currentKey []byte, revision uint64) error {
	if a.transaction.GetState().Incarnation == 0 {
		return nil
	}
	tombstone, err := a.transaction.GetTombstone(user, currentKey)
	if err != nil || tombstone.Revision == 0 {
		return err
	}
	stamps, err := a.transaction.ResolveStamps(user, &tombstone)
	if err != nil || stamps.IsVacated || stamps.HasVersionID {
		return err
	}
	nullKey := storageapi.NewNoncurrentKey(currentKey, storageapi.VersionID{})
	existing, err := a.transaction.Get(user, nullKey)
	if err == nil && existing.Revision == 0 {
		moved := engine.Entry{Revision: revision, Deleted: true, Expiry: storageapi.Expiry{PayloadRevision: storageapi.InitialRevision}}
		moved.Attributes.Stamps = stamps
		a.transaction.Put(user, nullKey, &moved)
	}
	return err
}

// findTombstoneStamps returns the stamps of the tombstone that deletion leaves at key.
func (a *Applier) findTombstoneStamps(command *storageapi.Command, deletion *storageapi.Mutation, key []byte) (storageapi.Stamps, error) {
	given := deletion.Attributes.Stamps
	if !command.IsInternal || !a.transaction.GetState().HasStamps() || given.IsVacated || !given.Write.IsZero() {
		return given, nil
	}
	entry, err := a.transaction.Get(command.User, key)
	if err != nil || entry.Revision == 0 {
		return storageapi.Stamps{IsVacated: true}, err
	}
	stamps, err := a.transaction.ResolveStamps(command.User, &entry)
	label, _, _ := storageapi.SplitVersionLabel(key, entry.Meta)
	stamps.IsDerived, stamps.HasVersionID = true, len(key) == storageapi.ObjectIDBytes && !label.ID.IsNull()
	return stamps, err
}
