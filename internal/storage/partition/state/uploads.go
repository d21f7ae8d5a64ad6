package state

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// applyUploadCommand changes an upload that no commit has taken, or reports that its
// chunks are gone. Whatever its outcome, it records the volumes that it names, even
// for a fenced user, because the chunks there would otherwise never be deleted.
func (a *Applier) applyUploadCommand(command *storageapi.Command, revision uint64) (storageapi.Status, error) {
	a.closeChunkFiles()
	upload, err := a.getUploadForUpdate(command.User, command.Upload.ID)
	if err != nil || (command.Argument != 0 && command.Argument != upload.Revision) {
		return storageapi.StatusConditionFailed, err
	}
	isFenced, isKnown := a.transaction.GetUser(command.User).IsFenced(), upload.Phase != engine.UploadUnknown
	isShared, err := a.isSharedAdoption(command, &upload)
	if err != nil {
		return 0, err
	}
	upload.AddVolumes(command.Upload.Volumes...)
	switch kind := command.Kind; {
	case kind == storageapi.CommandForgetUpload:
		upload.Volumes = nil
		if !upload.IsOrphan || isFenced {
			upload.Phase = engine.UploadUnknown
		}
	case kind == storageapi.CommandOpenUpload && !isKnown:
		upload.Phase = engine.UploadOpen
	case kind.IsAdoption() && (!isKnown || upload.Phase == engine.UploadOpen || isShared):
		upload.Phase, upload.IsAdopted = engine.UploadOpen, true
	case kind == storageapi.CommandAbortUpload && upload.Phase == engine.UploadOpen && upload.IsAdopted && !isFenced:
		// The next attempt at an interrupted restore needs the chunks. If there is none, a sweep finds them.
		upload.Phase = engine.UploadUnknown
	case !isKnown:
		upload.Phase, upload.IsOrphan = engine.UploadReleased, kind == storageapi.CommandReportOrphan
	case kind == storageapi.CommandAbortUpload && upload.Phase == engine.UploadOpen:
		upload.Phase = engine.UploadReleased
	}
	a.transaction.PutUpload(command.User, command.Upload.ID, revision, &upload)
	needsOpenUpload := command.Kind == storageapi.CommandOpenUpload || command.Kind == storageapi.CommandRenewUpload ||
		command.Kind.IsAdoption()
	switch {
	case needsOpenUpload && isFenced:
		return storageapi.StatusErased, nil
	case needsOpenUpload && upload.Phase != engine.UploadOpen:
		return storageapi.StatusBlobUnavailable, nil
	default:
		return storageapi.StatusOK, nil
	}
}

// isSharedAdoption reports whether command may open upload again. No upload to which a record refers has been declared dead.
func (a *Applier) isSharedAdoption(command *storageapi.Command, upload *engine.Upload) (bool, error) {
	if command.Kind != storageapi.CommandAdoptSharedUpload || upload.Phase != engine.UploadOwned || !upload.IsAdopted {
		return false, nil
	}
	owner, err := a.transaction.Get(command.User, upload.Owner)
	return slices.ContainsFunc(owner.Blobs, func(blob storageapi.BlobRef) bool { return blob.Upload == command.Upload.ID }), err
}

// checkUploads requires that each upload is open, so none of its chunks has been deleted.
func (a *Applier) checkUploads(command *storageapi.Command) (storageapi.Status, error) {
	for _, finished := range command.FinishedUploads {
		if finished.Handle != 0 {
			if status := a.checkChunkFileUpload(command.User, finished); status != storageapi.StatusOK {
				return status, nil
			}
		} else if upload, err := a.transaction.GetUpload(command.User, finished.ID); err != nil || upload.Phase != engine.UploadOpen {
			return storageapi.StatusBlobUnavailable, err
		}
	}
	return storageapi.StatusOK, nil
}

// getUploadForUpdate returns an upload with IsInherited set from its Revision and Owner, which the caller may replace.
func (a *Applier) getUploadForUpdate(user wire.StorageID, id blobapi.UploadID) (engine.Upload, error) {
	upload, err := a.transaction.GetUpload(user, id)
	if state := a.transaction.GetState(); state.Incarnation != 0 && state.HasStamps() {
		upload.IsInherited = upload.WasInherited(&state.Fill)
	}
	return upload, err
}

func (a *Applier) updateUpload(user wire.StorageID, id blobapi.UploadID, revision uint64, change func(*engine.Upload)) error {
	upload, err := a.getUploadForUpdate(user, id)
	if err == nil {
		change(&upload)
		a.transaction.PutUpload(user, id, revision, &upload)
	}
	return err
}

// closeUploads releases the uploads of a commit. Its mutations then take the ones
// that they refer to.
func (a *Applier) closeUploads(command *storageapi.Command, revision uint64) error {
	// An internal commit stores copies of existing blobs. An earlier replica may refer to one, and its own chunks may be lost.
	state := a.transaction.GetState()
	isInheritedCopy := command.IsInternal && state.Incarnation != 0 && state.HasStamps()
	for _, finished := range command.FinishedUploads {
		if finished.Handle != 0 {
			delete(a.transaction.GetState().Uploads, finished.Handle)
			continue
		}
		err := a.updateUpload(command.User, finished.ID, revision, func(upload *engine.Upload) {
			upload.Phase = engine.UploadReleased
			upload.IsInherited = upload.IsInherited || isInheritedCopy
			upload.AddVolumes(finished.Volumes...)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// updateBlobUploads calls change for the upload of each of blobs that is in volumes.
func (a *Applier) updateBlobUploads(user wire.StorageID, blobs []storageapi.BlobRef, revision uint64, change func(*engine.Upload)) (err error) {
	for index := 0; index < len(blobs) && err == nil; index++ {
		if !blobs[index].IsInChunkFiles() {
			err = a.updateUpload(user, blobs[index].Upload, revision, change)
		}
	}
	return err
}

// assignBlobs makes the record at key the owner of blobs.
func (a *Applier) assignBlobs(user wire.StorageID, key []byte, blobs []storageapi.BlobRef, revision uint64) error {
	return a.updateBlobUploads(user, blobs, revision, func(upload *engine.Upload) { upload.Phase, upload.Owner = engine.UploadOwned, key })
}

func (a *Applier) applyPin(command *storageapi.Command, revision uint64) storageapi.Status {
	pins := a.transaction.GetState().Pins
	switch pin, exists := pins[command.Argument]; {
	case command.Kind == storageapi.CommandUnpinBlobs:
		delete(pins, command.Argument)
	case exists:
		pins[command.Argument] = engine.Pin{Revision: pin.Revision, RenewalRevision: revision}
	case command.Kind == storageapi.CommandRenewPin:
		return storageapi.StatusNotFound
	default:
		pins[command.Argument] = engine.Pin{Revision: revision, RenewalRevision: revision}
	}
	return storageapi.StatusOK
}
