package state

import (
	"cmp"
	"errors"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
)

// applyCommit checks everything before it changes anything. A commit without conditions, blobs
// or deletions never reads the index, unless its user is held or has a usage counter, or dates are in the future.
func (a *Applier) applyCommit(command *storageapi.Command, revision uint64) (storageapi.Status, error) {
	for _, condition := range command.Conditions {
		if isMet, err := a.checkCondition(command.User, condition); !isMet || err != nil {
			return storageapi.StatusConditionFailed, err
		}
	}
	if status, err := a.checkUploads(command); status != storageapi.StatusOK {
		return status, err
	}
	if areStaged, err := a.hasStagedRecords(command); !areStaged {
		return storageapi.StatusBlobUnavailable, err
	}
	uploaded, moved := classifyBlobs(command)
	if areOwned, err := a.checkMovedBlobs(command, moved); !areOwned || err != nil {
		return storageapi.StatusBlobUnavailable, err
	}
	if status, err := a.checkQuota(command, revision); status != storageapi.StatusOK {
		return status, err
	}

	if err := errors.Join(a.stampCommit(command, revision), a.closeUploads(command, revision)); err != nil {
		return 0, err
	}
	for _, blob := range uploaded {
		if blob.IsInChunkFiles() {
			a.CommittedBlobs = append(a.CommittedBlobs, UserBlob{User: command.User, Blob: blob})
		}
	}
	if len(command.NewConfig) > 0 {
		a.transaction.SetConfig(command.User, revision, command.NewConfig)
	}
	for index := range command.Mutations {
		if err := a.applyMutation(command, index, revision); err != nil {
			return 0, err
		}
	}
	return storageapi.StatusOK, nil
}

func (a *Applier) checkCondition(user wire.StorageID, condition storageapi.Condition) (bool, error) {
	if condition.IsNoDeletion() {
		hasChanged, err := a.transaction.MayHaveDeletedAfter(user, condition.Key, storageapi.GetEntryIndex(condition.Revision))
		if !hasChanged && err == nil && condition.IsUnchanged() {
			err = a.transaction.VisitPrefix(user, condition.Key, func(item *engine.Item) bool {
				hasChanged = item.Revision > condition.Revision && !storageapi.IsUploadKey(item.Key)
				return !hasChanged
			})
		}
		return !hasChanged, err
	}
	if condition.Prefix {
		isEmpty := true
		err := a.transaction.VisitPrefix(user, condition.Key, func(*engine.Item) bool {
			isEmpty = false
			return false
		})
		return isEmpty, err
	}
	entry, err := a.transaction.Get(user, condition.Key)
	if condition.Revision == storageapi.AnyRevision {
		return entry.Revision != 0, err
	}
	return entry.Revision == condition.Revision, err
}

// uploadKey identifies an upload to volumes or to chunk files.
type uploadKey struct {
	id     blobapi.UploadID
	handle uint64
}

// classifyBlobs splits the blobs that command writes into those of its uploads
// and those that it moves from other records.
func classifyBlobs(command *storageapi.Command) (uploaded []storageapi.BlobRef, moved map[uploadKey]storageapi.BlobRef) {
	var isUploaded map[uploadKey]bool
	for index := range command.Mutations {
		if command.Mutations[index].Operation == storageapi.OperationStage {
			continue
		}
		for _, blob := range command.Mutations[index].Blobs {
			if isUploaded == nil {
				isUploaded, moved = make(map[uploadKey]bool), make(map[uploadKey]storageapi.BlobRef)
				for _, upload := range command.FinishedUploads {
					isUploaded[uploadKey{upload.ID, upload.Handle}] = true
				}
			}
			if key := (uploadKey{blob.Upload, blob.Handle}); isUploaded[key] {
				uploaded = append(uploaded, blob)
			} else {
				moved[key] = blob
			}
		}
	}
	return uploaded, moved
}

// checkMovedBlobs reports whether the records that command replaces or deletes
// own all of moved, which it empties in that case.
func (a *Applier) checkMovedBlobs(command *storageapi.Command, moved map[uploadKey]storageapi.BlobRef) (bool, error) {
	if len(moved) == 0 {
		return true, nil
	}
	removeOwned := func(item *engine.Item) bool {
		for _, blob := range item.Blobs {
			if key := (uploadKey{blob.Upload, blob.Handle}); moved[key].Equal(blob) {
				delete(moved, key)
			}
		}
		return len(moved) > 0
	}
	var err error
	for index := 0; index < len(command.Mutations) && len(moved) > 0 && err == nil; index++ {
		if mutation := &command.Mutations[index]; mutation.Operation == storageapi.OperationDeletePrefix {
			err = a.transaction.VisitPrefix(command.User, mutation.Key, removeOwned)
		} else if mutation.Operation < storageapi.OperationDeletePrefix {
			var item engine.Item
			item.Entry, err = a.transaction.Get(command.User, mutation.Key)
			removeOwned(&item)
		}
	}
	return len(moved) == 0, err
}

// findPayloadRevision returns the Expiry.PayloadRevision of what mutation writes, which is zero for a client's change.
func (a *Applier) findPayloadRevision(command *storageapi.Command, mutation *storageapi.Mutation) (int64, error) {
	switch {
	case !command.IsInternal:
		return 0, nil
	case mutation.Operation == storageapi.OperationStage:
		return storageapi.StagedRevision, nil
	case mutation.Expiry.PayloadRevision != 0:
		return mutation.Expiry.PayloadRevision, nil
	}
	entry, err := a.transaction.Get(command.User, mutation.Key)
	return cmp.Or(entry.Expiry.PayloadRevision, int64(entry.Revision), storageapi.InitialRevision), err
}

func (a *Applier) applyMutation(command *storageapi.Command, index int, revision uint64) error {
	user, mutation := command.User, &command.Mutations[index]
	if err := a.applyReplacedDate(user, mutation, revision); err != nil {
		return err
	}
	payloadRevision, err := a.findPayloadRevision(command, mutation)
	if err != nil {
		return err
	}
	deleteRecord := func(key []byte) error {
		stamps, err := a.findTombstoneStamps(command, mutation, key)
		if err != nil {
			return err
		}
		return a.replaceRecord(user, key, &engine.Entry{
			Revision: revision, Deleted: true, Expiry: storageapi.Expiry{PayloadRevision: payloadRevision}, Attributes: storageapi.WriteAttributes{Stamps: stamps},
		})
	}
	switch mutation.Operation {
	case storageapi.OperationDelete:
		return deleteRecord(mutation.Key)
	case storageapi.OperationDeletePrefix:
		var deleteErr error
		err := a.transaction.VisitPrefix(user, mutation.Key, func(item *engine.Item) bool {
			deleteErr = deleteRecord(item.Key)
			return deleteErr == nil
		})
		return errors.Join(err, deleteErr)
	case storageapi.OperationDeleteRetained:
		return a.deleteRetainedRecord(user, mutation.Key, revision)
	case storageapi.OperationRelocate:
		return a.relocateBlobs(engine.KindRecord, user, mutation, payloadRevision, revision)
	case storageapi.OperationRelocateRetained:
		return a.relocateBlobs(engine.KindRetained, user, mutation, 0, revision)
	case storageapi.OperationSetExpiry, storageapi.OperationDropValue:
		return a.applyExpiryChange(user, mutation, payloadRevision, revision)
	case storageapi.OperationSetSize:
		return a.applySetSize(user, mutation, payloadRevision, revision)
	case storageapi.OperationPublish:
		return a.publishStaged(command, mutation.Key, payloadRevision, revision)
	case storageapi.OperationStampConfig:
		a.transaction.SetConfigStamps(user, revision, mutation.Attributes.Stamps)
		return nil
	default:
		return a.applyPut(command, index, payloadRevision, revision)
	}
}

func (a *Applier) applyPut(command *storageapi.Command, index int, payloadRevision int64, revision uint64) error {
	mutation := &command.Mutations[index]
	address := values.NewAddress(a.entry.Location.Segment, a.entry.Location.Offset+uint32(command.PayloadOffsets[index]))
	entry := engine.Entry{
		Revision: revision, Expiry: mutation.Expiry, Pointer: values.NewPointer(address, mutation.Meta, mutation.Value), Blobs: mutation.Blobs,
		Meta: mutation.Meta, Attributes: mutation.Attributes,
	}
	if command.IsRepair && mutation.Operation == storageapi.OperationPutRetained {
		return a.replaceRetainedPayload(command.User, mutation.Key, &entry)
	}
	if err := a.setDate(command.User, mutation.Key, &entry); err != nil {
		return err
	}
	entry.Expiry.PayloadRevision, entry.Expiry.IsAnnounced = payloadRevision, false
	switch mutation.Operation {
	case storageapi.OperationPutRetained:
		a.transaction.PutEntry(engine.KindRetained, command.User, NewRetainedKey(mutation.Key, &entry), &entry)
	case storageapi.OperationStage:
		a.transaction.PutEntry(engine.KindRetained, command.User, mutation.Key, &entry)
	default:
		return a.replaceRecord(command.User, mutation.Key, &entry)
	}
	return nil
}

func (a *Applier) replaceRecord(user wire.StorageID, key []byte, entry *engine.Entry) error {
	if err := errors.Join(a.recordDate(user, key, entry), a.retainRecord(user, key, entry.Revision)); err != nil {
		return err
	}
	if entry.Deleted {
		if err := a.transaction.AddDeletedName(user, key, entry, a.timeMillis != 0); err != nil {
			return err
		}
	}
	if err := a.transaction.PutCounted(user, key, entry); err != nil || len(entry.Blobs) == 0 {
		return err
	}
	return a.assignBlobs(user, key, entry.Blobs, entry.Revision)
}

// applyUserCommit applies the commit of a user who is not fenced.
func (a *Applier) applyUserCommit(command *storageapi.Command, configRevision, revision uint64) (storageapi.Status, error) {
	isFill, status := a.admitCommit(command)
	if status != storageapi.StatusOK {
		return status, nil
	}
	if !isFill && !command.IgnoreConfig && (command.ConfigRevision != configRevision || a.assumesLostConfig(command)) {
		return storageapi.StatusConfigChanged, nil
	}
	state := a.transaction.GetState()
	if command.ChecksDefaults && command.DefaultsGeneration != state.DefaultsGeneration {
		return storageapi.StatusDefaultsDiffer, nil
	}
	a.isFillCommit = isFill
	status, err := a.applyCommit(command, revision)
	if err != nil || status != storageapi.StatusOK || isFill || (state.Incarnation == 0 && !state.RecordsDeletions) {
		return status, err
	}
	if deletesLostSpans(command) {
		a.removeLostSpans(command.User)
	}
	a.recordDeletions(command, revision)
	if state.Fill.IsActive && changesContents(command) {
		err = a.transaction.RecordWrite(command.User, revision)
	}
	return status, err
}
