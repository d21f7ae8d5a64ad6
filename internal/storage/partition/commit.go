package partition

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// applyCommit checks everything before it changes anything. A commit without
// conditions, moved blobs or prefixes never reads the index.
func (a *applier) applyCommit(command *storageapi.Command, revision uint64) (storageapi.Status, error) {
	for _, condition := range command.Conditions {
		if isMet, err := a.checkCondition(command.User, condition); !isMet || err != nil {
			return storageapi.StatusConditionFailed, err
		}
	}
	if status := a.checkUploads(command); status != storageapi.StatusOK {
		return status, nil
	}
	uploaded, moved := classifyBlobs(command)
	if areOwned, err := a.checkMovedBlobs(command, moved); !areOwned || err != nil {
		return storageapi.StatusBlobUnavailable, err
	}

	for _, upload := range command.FinishedUploads {
		delete(a.transaction.GetState().Uploads, upload.Handle)
	}
	a.committedBlobs = append(a.committedBlobs, uploaded...)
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

func (a *applier) checkCondition(user wire.StorageID, condition storageapi.Condition) (bool, error) {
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

// checkUploads requires that each upload is open, so no replica has reclaimed its
// chunks, and that each chunk is on a majority of the voters of this entry.
func (a *applier) checkUploads(command *storageapi.Command) storageapi.Status {
	for _, upload := range command.FinishedUploads {
		if !a.isUploadOpen(command.User, upload.Handle) {
			return storageapi.StatusBlobUnavailable
		}
		for _, holders := range upload.HolderSets {
			if !storageapi.IncludesMajority(holders, a.entry.Voters) {
				return storageapi.StatusUnderReplicated
			}
		}
	}
	return storageapi.StatusOK
}

// classifyBlobs splits the blobs that command writes into those of its uploads
// and those that it moves from other records.
func classifyBlobs(command *storageapi.Command) (uploaded []userBlob, moved map[uint64]struct{}) {
	var isUploaded map[uint64]bool
	for index := range command.Mutations {
		for _, blob := range command.Mutations[index].Blobs {
			if isUploaded == nil {
				isUploaded, moved = make(map[uint64]bool), make(map[uint64]struct{})
				for _, upload := range command.FinishedUploads {
					isUploaded[upload.Handle] = true
				}
			}
			if isUploaded[blob.Handle] {
				uploaded = append(uploaded, userBlob{user: command.User, blob: blob})
			} else {
				moved[blob.Handle] = struct{}{}
			}
		}
	}
	return uploaded, moved
}

// checkMovedBlobs reports whether the records that command replaces or deletes
// own all of moved, which it empties in that case.
func (a *applier) checkMovedBlobs(command *storageapi.Command, moved map[uint64]struct{}) (bool, error) {
	if len(moved) == 0 {
		return true, nil
	}
	removeOwned := func(item *engine.Item) bool {
		for _, blob := range item.Blobs {
			delete(moved, blob.Handle)
		}
		return len(moved) > 0
	}
	var err error
	for index := 0; index < len(command.Mutations) && len(moved) > 0 && err == nil; index++ {
		if mutation := &command.Mutations[index]; mutation.Operation == storageapi.OperationDeletePrefix {
			err = a.transaction.VisitPrefix(command.User, mutation.Key, removeOwned)
		} else {
			var item engine.Item
			item.Entry, err = a.transaction.Get(command.User, mutation.Key)
			removeOwned(&item)
		}
	}
	return len(moved) == 0, err
}

func (a *applier) applyMutation(command *storageapi.Command, index int, revision uint64) error {
	mutation := &command.Mutations[index]
	if mutation.Operation == storageapi.OperationDeletePrefix {
		return a.transaction.VisitPrefix(command.User, mutation.Key, func(item *engine.Item) bool {
			a.transaction.Put(item.User, item.Key, &engine.Entry{Revision: revision, Deleted: true})
			return true
		})
	}
	address := engine.NewAddress(a.entry.Location.Segment, a.entry.Location.Offset+uint32(command.PayloadOffsets[index]))
	a.transaction.Put(command.User, mutation.Key, &engine.Entry{
		Revision: revision, Deleted: mutation.Operation == storageapi.OperationDelete, ExpiresAt: mutation.ExpiresAt,
		Pointer: engine.NewPointer(address, mutation.Meta, mutation.Value), Blobs: mutation.Blobs,
	})
	// The log bypasses the page cache, and only the leader is asked for the value.
	if a.entry.IsLocal {
		a.engine.CachePayload(address, mutation.Meta, mutation.Value)
	}
	return nil
}
