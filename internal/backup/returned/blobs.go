package returned

import (
	"cmp"
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
)

// adoptBlobs gives commit a blob of reusable, or an upload, for each blob that it writes.
func (m *Merge) adoptBlobs(ctx context.Context, commit *storageapi.Commit, reusable map[storageapi.BlobID]storageapi.BlobRef) error {
	var adopted []*storageapi.BlobRef
	for _, mutation := range commit.Mutations {
		for index, blob := range mutation.Blobs {
			if existing, exists := reusable[blob.ID]; exists && existing.ChunkCount == blob.ChunkCount {
				mutation.Blobs[index] = existing
				delete(reusable, blob.ID)
			} else {
				adopted = append(adopted, &mutation.Blobs[index])
			}
		}
	}
	for _, blob := range adopted {
		upload, err := m.Storage.AdoptBlob(ctx, commit.User, *blob)
		if upload != nil {
			commit.Uploads = append(commit.Uploads, upload)
		}
		if errors.Is(err, storageclient.ErrNotAdopted) {
			err = m.copyBlob(ctx, commit, blob)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyBlob copies a blob that another record owns, or of which only a minority has the chunks.
func (m *Merge) copyBlob(ctx context.Context, commit *storageapi.Commit, blob *storageapi.BlobRef) error {
	upload, err := m.Storage.CopyBlob(ctx, commit.User, *blob, func(index uint32) ([]byte, error) {
		chunk, err := m.Storage.ReadChunkRange(ctx, commit.User, *blob, index, 0, blobapi.MaxChunkBytes)
		if err != nil {
			return nil, cmp.Or(ctx.Err(), errUnreadable)
		}
		return chunk.Bytes, nil
	})
	if err == nil {
		commit.Uploads = append(commit.Uploads, upload)
		*blob = upload.Finish()
	}
	return err
}
