package returned

import (
	"context"
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// chunkReturnTimeout is how long after its start a merge waits for chunks. The controller retires a lost volume to
	// which only a missing replica refers, and relearns it several seconds after the first of its disks has returned.
	chunkReturnTimeout = 15 * time.Second
	chunkRetryDelay    = 250 * time.Millisecond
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
		upload, err := m.Storage.AdoptBlob(ctx, commit.User, *blob, false)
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

// copyBlob copies a blob that another record owns, of which only a minority has the chunks, or whose chunks are lost.
func (m *Merge) copyBlob(ctx context.Context, commit *storageapi.Commit, blob *storageapi.BlobRef) error {
	upload, err := m.Storage.CopyBlob(ctx, commit.User, *blob, func(index uint32) ([]byte, error) {
		chunk, err := m.readChunk(ctx, commit.User, *blob, index)
		if errors.Is(err, errUnreadable) {
			return m.readOtherUploads(ctx, commit.User, *blob, index)
		}
		return chunk, err
	})
	if err == nil {
		commit.Uploads = append(commit.Uploads, upload)
		*blob = upload.Finish()
	}
	return err
}

// readOtherUploads reads a chunk from the copies of blob that a restore, a repair or a merge has written, such as the one
// for the old name of a renamed object. The partition keeps them after the deletion of their records, so the order
// in which the objects are merged does not matter.
func (m *Merge) readOtherUploads(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, index uint32) ([]byte, error) {
	for _, other := range m.LocateBlobs().ListReferences(user, blob) {
		if other.Upload == blob.Upload {
			continue
		}
		if chunk, err := m.readChunk(ctx, user, other, index); !errors.Is(err, errUnreadable) {
			return chunk, err
		}
	}
	return nil, errUnreadable
}

// readChunk fails with errUnreadable if the chunk is damaged, or is still missing or unavailable at m.chunkDeadline.
func (m *Merge) readChunk(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, index uint32) ([]byte, error) {
	for {
		var chunk storageclient.ChunkRange
		err := storageclient.RetryOverload(ctx, func() (err error) {
			chunk, err = m.Storage.ReadChunkRange(ctx, user, blob, index, 0, blobapi.MaxChunkBytes)
			return err
		})
		if err == nil || ctx.Err() != nil {
			return chunk.Bytes, ctx.Err()
		}
		mayReturn := wire.IsTransient(err) || errors.Is(err, wire.ErrNotFound) && !blob.IsInChunkFiles()
		if !mayReturn || time.Now().After(m.chunkDeadline) {
			return nil, errUnreadable
		}
		if err := wait.Sleep(ctx, chunkRetryDelay); err != nil {
			return nil, err
		}
	}
}
