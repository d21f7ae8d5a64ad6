package engine

import (
	"bytes"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// UploadPhase is the state of an Upload.
type UploadPhase uint8

// The phases of an upload.
const (
	// UploadUnknown means that the index has no entry.
	UploadUnknown UploadPhase = iota
	// UploadOpen means that a commit may take the upload.
	UploadOpen
	// UploadOwned means that the upload was last written to the record at Owner.
	// The commit that replaces that record need not read the index: the later
	// revision of Owner, which lacks the upload, is what queues the deletion.
	UploadOwned
	// UploadReleased means that only a retained record can refer to the upload.
	UploadReleased
)

// Upload is what a partition knows about the chunks that one upload has left in
// volumes. It lasts from the start of the upload until they have been deleted.
type Upload struct {
	Revision uint64
	Phase    UploadPhase
	// IsOrphan means that the upload was found in a volume before it was opened.
	// The entry then outlives the chunks, because the opening may yet arrive.
	IsOrphan bool
	// IsAdopted means that a restore took the upload over with its chunks.
	IsAdopted bool
	// IsInherited keeps a true result of WasInherited when Revision or Owner changes. It needs wire.ClusterVersion5.
	IsInherited bool
	Owner       []byte
	Volumes     []blobapi.VolumeID
}

const (
	uploadFlagOrphan = 1 << iota
	uploadFlagAdopted
	uploadFlagInherited
)

// WasInherited reports whether a record referred to the upload when the incarnation with fill began, or a restore,
// a repair or a merge has adopted or copied it for one. Replicas of an earlier incarnation may then refer to it under any key.
func (u *Upload) WasInherited(fill *storageapi.RecoveryState) bool {
	return u.IsInherited || len(u.Owner) > 0 && (u.IsAdopted || fill.IsActive || u.Revision < fill.EndRevision)
}

// AddVolumes adds those of volumes that are not listed yet.
func (u *Upload) AddVolumes(volumes ...blobapi.VolumeID) {
	u.Volumes = append(u.Volumes, volumes...)
	slices.Sort(u.Volumes)
	u.Volumes = slices.Compact(u.Volumes)
}

func decodeUpload(entry *Entry) (Upload, error) {
	if entry.Revision == 0 {
		return Upload{}, nil
	}
	decoder := wire.NewDecoder(entry.Inline)
	phase, flags := UploadPhase(decoder.Byte()), decoder.Byte()
	upload := Upload{
		Revision: entry.Revision, Phase: phase, IsOrphan: flags&uploadFlagOrphan != 0, IsAdopted: flags&uploadFlagAdopted != 0,
		IsInherited: flags&uploadFlagInherited != 0, Owner: bytes.Clone(decoder.Bytes()), Volumes: storageapi.DecodeVolumes(decoder),
	}
	return upload, finishDecoding(decoder, "upload")
}

// GetUpload returns an upload of user.
func (t Transaction) GetUpload(user wire.StorageID, id blobapi.UploadID) (Upload, error) {
	entry, err := t.GetEntry(KindUpload, user, id[:])
	if err != nil {
		return Upload{}, err
	}
	return decodeUpload(&entry)
}

// PutUpload stores upload at revision. With UploadUnknown it deletes the entry.
func (t Transaction) PutUpload(user wire.StorageID, id blobapi.UploadID, revision uint64, upload *Upload) {
	var flags byte
	if upload.IsOrphan {
		flags |= uploadFlagOrphan
	}
	if upload.IsAdopted {
		flags |= uploadFlagAdopted
	}
	if upload.IsInherited {
		flags |= uploadFlagInherited
	}
	inline := wire.AppendBytes([]byte{byte(upload.Phase), flags}, upload.Owner)
	t.PutEntry(KindUpload, user, id[:], &Entry{
		Revision: revision, Deleted: upload.Phase == UploadUnknown, Inline: storageapi.AppendVolumes(inline, upload.Volumes),
	})
}

// GetUpload returns an upload of user. It fails with wire.ErrErased if the user is fenced.
func (p *Partition) GetUpload(user wire.StorageID, id blobapi.UploadID) (Upload, error) {
	entry, _, err := p.GetEntry(KindUpload, user, id[:])
	if err != nil {
		return Upload{}, err
	}
	return decodeUpload(&entry)
}

// Pin keeps the blobs that were live at its revision, for a running backup.
type Pin struct{ Revision, RenewalRevision uint64 }

// ListPins returns the pins by their ID.
func (p *Partition) ListPins() map[uint64]Pin {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return maps.Clone(p.state.Pins)
}
