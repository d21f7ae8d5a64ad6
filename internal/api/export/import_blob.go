package export

import (
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
)

// ErrDamagedBlob marks a failure of Source.ReadChunk that affects no other blob or record.
var ErrDamagedBlob = errors.New("the source's copy of the blob is damaged")

// BlobSeeker is a Source that can skip chunks without reading them.
type BlobSeeker interface {
	// SeekBlob makes ReadChunk continue with the blob at index of the current record.
	SeekBlob(index int)
}

// PartCopier is a BlobSeeker whose chunks need not pass through this node.
type PartCopier interface {
	// CopyPart writes some of the chunks that ReadChunk would return next to upload, or none.
	CopyPart(ctx context.Context, upload *storageclient.Upload) (chunkCount uint32)
}

// importBlobs adopts the blobs of the current record whose chunks have survived. It copies the
// others from the source, and updates their references.
func (im *importer) importBlobs(ctx context.Context, object *importedObject, blobs []storageapi.BlobRef) error {
	commit := &object.commit
	var skippedCount uint64
	for index, blob := range blobs {
		if len(blob.Extents) == 0 && blob.ChunkCount > 0 && im.options.LocateBlobs != nil {
			blob = im.options.LocateBlobs().CompleteReference(commit.User, blob)
			blobs[index] = blob
		}
		if commitRefersTo(commit, blob) { // An object that was renamed and renamed back has two versions with one upload.
			skippedCount += uint64(blob.ChunkCount)
			continue
		}
		// The commit of the current object would not end during the wait for it.
		mayShare := im.options.FillRevision != 0 && (object == im.object || !commitRefersTo(&im.object.commit, blob))
		adopted, err := im.client.AdoptBlob(ctx, commit.User, blob, mayShare)
		if adopted != nil {
			// What a failed adoption has found is deleted only by the commit that stores its copy.
			commit.Uploads = append(commit.Uploads, adopted)
		}
		switch {
		case err == nil:
			skippedCount += uint64(blob.ChunkCount)
			err = im.renewUploads(ctx, object)
		case errors.Is(err, storageclient.ErrNotAdopted):
			if err = im.seekBlob(index, skippedCount); err == nil {
				err = im.copyBlob(ctx, object, &blobs[index])
			}
			if errors.Is(err, ErrDamagedBlob) && im.options.FillRevision != 0 {
				err = im.keepDamagedBlob(ctx, commit, blob, adopted != nil, err)
			}
			skippedCount = 0
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// commitRefersTo reports whether commit has adopted the chunks of blob for another record.
func commitRefersTo(commit *storageapi.Commit, blob storageapi.BlobRef) bool {
	isAdopted := slices.ContainsFunc(commit.Uploads, func(upload storageapi.Upload) bool { return upload.Describe().ID == blob.Upload })
	return isAdopted && len(blob.Extents) > 0 &&
		slices.ContainsFunc(commit.Mutations, func(put storageapi.Mutation) bool { return slices.ContainsFunc(put.Blobs, blob.Equal) })
}

// keepDamagedBlob lets commit refer to the original chunks of a blob that could not be copied, and otherwise
// returns cause. The version is then like any other with lost chunks: a disk that returns or a repair makes it readable.
func (im *importer) keepDamagedBlob(ctx context.Context, commit *storageapi.Commit, blob storageapi.BlobRef, hasUpload bool, cause error) error {
	if hasUpload {
		return nil
	}
	upload, err := im.client.AdoptLostBlob(ctx, commit.User, blob)
	if errors.Is(err, storageclient.ErrNotAdopted) {
		return cause
	} else if err == nil {
		commit.Uploads = append(commit.Uploads, upload)
	}
	return err
}

// seekBlob advances the source to the blob at index, which follows skippedCount unread chunks.
func (im *importer) seekBlob(index int, skippedCount uint64) error {
	if seeker, isSeeker := im.source.(BlobSeeker); isSeeker {
		seeker.SeekBlob(index)
		return nil
	}
	for range skippedCount {
		if _, err := im.source.ReadChunk(); err != nil {
			return err
		}
	}
	return nil
}

func (im *importer) copyBlob(ctx context.Context, object *importedObject, blob *storageapi.BlobRef) error {
	commit := &object.commit
	upload, err := im.client.WriteBlob(ctx, commit.User, *blob, func(upload *storageclient.Upload, index uint32) (uint32, error) {
		if err := im.renewUploads(ctx, object); err != nil {
			return 0, err
		}
		if copier, isCopier := im.source.(PartCopier); isCopier {
			if chunkCount := copier.CopyPart(ctx, upload); chunkCount > 0 {
				return chunkCount, nil
			}
		}
		return 1, upload.CopyChunk(ctx, index, func(uint32) ([]byte, error) { return im.source.ReadChunk() })
	})
	if err != nil {
		return err
	}
	commit.Uploads = append(commit.Uploads, upload)
	*blob = upload.Finish()
	return nil
}
