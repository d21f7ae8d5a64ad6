package storageclient

import (
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
)

// ChunkRange is a part of a chunk, in a reusable buffer.
type ChunkRange struct {
	Bytes  []byte
	buffer []byte
}

// Release offers the buffer for reuse and empties r. Calling it is optional.
func (r *ChunkRange) Release() {
	bufferpool.Put(r.buffer)
	*r = ChunkRange{}
}

// GetChunk returns chunk index of blob. It fails with wire.ErrNotFound if the
// blob's record was replaced and has been reclaimed, which the leader postpones
// while the blob is being read.
func (c *Client) GetChunk(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, index uint32) ([]byte, error) {
	chunk, err := c.GetChunkRange(ctx, user, blob, index, 0, storageapi.MaxChunkBytes)
	return chunk.Bytes, err
}

// GetChunkRange is GetChunk for at most length bytes from offset.
func (c *Client) GetChunkRange(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, index uint32, offset, length int) (ChunkRange, error) {
	if offset < 0 || offset > storageapi.MaxChunkBytes || length < 0 || index >= blob.ChunkCount {
		return ChunkRange{}, fmt.Errorf("chunk %d of %d, offset %d, length %d: %w", index, blob.ChunkCount, offset, length, wire.ErrInvalid)
	}
	request := storageapi.ChunkRequest{
		ChunkID: storageapi.ChunkID{User: user, Blob: blob, Index: index},
		Offset:  uint32(offset), Length: uint32(min(length, storageapi.MaxChunkBytes)),
	}
	reply, err := c.getUserRoute(user).read(ctx, storageapi.MethodGetChunk, request.Append(nil))
	return ChunkRange{Bytes: reply.body, buffer: reply.payload}, err
}
