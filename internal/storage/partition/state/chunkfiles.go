package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// This file applies the commands for chunk files, in which earlier releases kept blobs on the voters of
// their partition. No new chunk file is written, but a log may still hold these commands.

// maxOpenUploads bounds the open uploads to chunk files of a partition.
const maxOpenUploads = 1 << 16

func (a *Applier) applyChunkFileCommand(command *storageapi.Command, revision uint64) storageapi.Status {
	switch state := a.transaction.GetState(); {
	case command.Kind == storageapi.CommandCloseChunkFiles:
		a.closeChunkFiles()
	case command.Kind == storageapi.CommandFinishMigration:
		state.ChunkFilePhase = engine.ChunkFilesMigrated
	case command.Kind == storageapi.CommandAbortChunkFiles:
		if a.isChunkFileUploadOpen(command.User, command.Upload.Handle) {
			delete(state.Uploads, command.Upload.Handle)
		}
	case a.transaction.GetUser(command.User).IsFenced():
		return storageapi.StatusErased
	case state.ChunkFilePhase != engine.ChunkFilesOpen:
		return storageapi.StatusChunkFilesClosed
	case len(state.Uploads) >= maxOpenUploads:
		return storageapi.StatusTooManyUploads
	default:
		state.Uploads[revision] = command.User
	}
	return storageapi.StatusOK
}

func (a *Applier) closeChunkFiles() {
	state := a.transaction.GetState()
	state.ChunkFilePhase = max(state.ChunkFilePhase, engine.ChunkFilesClosed)
}

func (a *Applier) isChunkFileUploadOpen(user wire.StorageID, handle uint64) bool {
	owner, isOpen := a.transaction.GetState().Uploads[handle]
	return isOpen && owner == user
}

// checkChunkFileUpload requires that the upload is open, so no replica has reclaimed its
// chunks, and that each chunk is on a majority of the voters of this entry.
func (a *Applier) checkChunkFileUpload(user wire.StorageID, upload storageapi.UploadDescription) storageapi.Status {
	if !a.isChunkFileUploadOpen(user, upload.Handle) {
		return storageapi.StatusBlobUnavailable
	}
	for _, holders := range upload.HolderSets {
		if !storageapi.IncludesMajority(holders, a.entry.Voters) {
			return storageapi.StatusUnderReplicated
		}
	}
	return storageapi.StatusOK
}

// relocateBlobs makes a record refer to the copies of its blobs. A copy whose original
// has left the record meanwhile stays released, and is deleted.
func (a *Applier) relocateBlobs(kind engine.EntryKind, user wire.StorageID, mutation *storageapi.Mutation, payloadRevision int64, revision uint64) error {
	entry, err := a.transaction.GetEntry(kind, user, mutation.Key)
	if err != nil {
		return err
	}
	var taken []storageapi.BlobRef
	for _, copied := range mutation.Blobs {
		index := slices.IndexFunc(entry.Blobs, func(blob storageapi.BlobRef) bool {
			isSelected := blob.IsInChunkFiles() || bytes.Equal(blob.Upload[:], mutation.Value)
			return isSelected && blob.ID == copied.ID && blob.ChunkCount == copied.ChunkCount
		})
		if index >= 0 {
			entry.Blobs[index], taken = copied, append(taken, copied)
		}
	}
	if len(taken) == 0 {
		return nil
	}
	entry.Revision, entry.Expiry.PayloadRevision = revision, cmp.Or(entry.Expiry.PayloadRevision, payloadRevision)
	a.transaction.PutEntry(kind, user, mutation.Key, &entry)
	if kind == engine.KindRetained {
		return nil
	}
	return a.assignBlobs(user, mutation.Key, taken, revision)
}
