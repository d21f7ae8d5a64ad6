package storageclient

import (
	"cmp"
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// ChunkRange is a part of a chunk, in a reusable buffer.
type ChunkRange = blobclient.ChunkRange

// SetVolumes gives the client access to blobs. Call it before the first request.
func (c *Client) SetVolumes(volumes *blobclient.Client) { c.volumes = volumes }

// GetVolumes returns the argument of SetVolumes, or nil.
func (c *Client) GetVolumes() *blobclient.Client { return c.volumes }

// GetChunk returns chunk index of blob, after passing the user's fence. It fails with
// wire.ErrNotFound if the blob's record was replaced and its chunks have been deleted,
// which the partition postpones for storageapi.DownloadLease after each call.
func (c *Client) GetChunk(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, index uint32) ([]byte, error) {
	chunk, err := c.GetChunkRange(ctx, user, blob, index, 0, blobapi.MaxChunkBytes)
	return chunk.Bytes, err
}

// GetChunkRange is GetChunk for at most length bytes from offset.
func (c *Client) GetChunkRange(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, index uint32, offset, length int) (ChunkRange, error) {
	fenceResult := make(chan error, 1)
	go func() { fenceResult <- c.RetainBlobs(ctx, user, blob) }()
	chunk, err := c.ReadChunkRange(ctx, user, blob, index, offset, length)
	if err := cmp.Or(<-fenceResult, err); err != nil {
		chunk.Release()
		return ChunkRange{}, err
	}
	return chunk, nil
}

// ReadChunkRange is GetChunkRange without a call to the partition. The caller has
// just passed the fence with the blob's record, or never decrypts the chunk.
func (c *Client) ReadChunkRange(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, index uint32, offset, length int) (ChunkRange, error) {
	if offset < 0 || offset > blobapi.MaxChunkBytes || length < 0 || index >= blob.ChunkCount {
		return ChunkRange{}, fmt.Errorf("chunk %d of %d, offset %d, length %d: %w", index, blob.ChunkCount, offset, length, wire.ErrInvalid)
	}
	length = min(length, blobapi.MaxChunkBytes)
	if blob.IsInChunkFiles() {
		return c.readChunkFile(ctx, storageapi.ChunkID{User: user, Blob: blob, Index: index}, offset, length)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return c.volumes.ReadChunk(ctx, blobapi.FindVolume(blob.Extents, index), user, blobapi.ChunkID{Upload: blob.Upload, Index: index}, offset, length)
}

// readChunkFile asks the leader, which checks the fence and retains the blob.
func (c *Client) readChunkFile(ctx context.Context, id storageapi.ChunkID, offset, length int) (ChunkRange, error) {
	request := storageapi.ChunkRequest{ChunkID: id, Offset: uint32(offset), Length: uint32(length)}
	reply, err := c.readUser(ctx, id.User, storageapi.MethodGetChunk, request.Append(nil))
	return ChunkRange{Bytes: reply.body}, err
}

// RetainBlobs keeps those of blobs that are in volumes for storageapi.DownloadLease,
// even if their record is replaced, and passes the user's fence if there are any.
func (c *Client) RetainBlobs(ctx context.Context, user wire.StorageID, blobs ...storageapi.BlobRef) error {
	request := storageapi.UploadsRequest{User: user}
	for _, blob := range blobs {
		if !blob.IsInChunkFiles() {
			request.Uploads = append(request.Uploads, blob.Upload)
		}
	}
	if len(request.Uploads) == 0 {
		return nil
	}
	_, err := c.readUser(ctx, user, storageapi.MethodRetainUploads, request.Append(nil))
	return err
}
