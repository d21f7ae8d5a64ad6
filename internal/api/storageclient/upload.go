package storageclient

import (
	"context"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// Upload is a blob that is being written. It expires if no chunk or commit
// arrives within the storage nodes' upload timeout.
type Upload struct {
	*volumeWriter
	isClosed atomic.Bool
}

// BeginUpload starts a blob of user. It does not wait for the user's partition,
// which learns of the upload while the first chunk is being written.
func (c *Client) BeginUpload(ctx context.Context, user wire.StorageID, id storageapi.BlobID) (*Upload, error) {
	return c.beginUploadWithID(ctx, user, id, blobapi.NewUploadID())
}

func (c *Client) beginUploadWithID(ctx context.Context, user wire.StorageID, id storageapi.BlobID, upload blobapi.UploadID) (*Upload, error) {
	writer, err := c.beginVolumeUpload(ctx, user, id, upload)
	if err != nil {
		return nil, err
	}
	return &Upload{volumeWriter: writer}, nil
}

// PutChunk returns once a majority of replicas has synced chunk index. Calls may
// run concurrently, and a repeated call must carry the same data, which PutChunk
// does not retain.
func (u *Upload) PutChunk(ctx context.Context, index uint32, data []byte) error {
	if len(data) > blobapi.MaxChunkBytes {
		return storageapi.NewLimitError("chunk size", len(data), blobapi.MaxChunkBytes)
	}
	if index >= storageapi.MaxChunkCount {
		return storageapi.NewLimitError("chunk index", int(index), storageapi.MaxChunkCount-1)
	}
	return u.putChunk(ctx, index, data)
}

// KeepAlive renews the upload until ctx ends. It suits a caller whose next chunk may take
// longer than the upload timeout.
func (u *Upload) KeepAlive(ctx context.Context) {
	for wait.Sleep(ctx, renewalInterval) == nil {
		_ = u.Renew(ctx) // The next chunk or the commit reports a lasting failure.
	}
}

// Abort releases the chunks in the background. It has no effect on a blob that
// has been committed, so it is safe to defer.
func (u *Upload) Abort() {
	if !u.isClosed.Swap(true) {
		u.abort()
	}
}

// MarkCommitted makes a later Abort do nothing.
func (u *Upload) MarkCommitted() { u.isClosed.Store(true) }
