// Package blobclient writes, reads and deletes the chunks of volumes.
package blobclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
)

// ErrVolumeClosed means that a volume is sealed, full or without a majority. The
// caller should write the chunk to another volume.
var ErrVolumeClosed = errors.New("volume accepts no writes")

var errNoVolumes = fmt.Errorf("no volume is known: %w", wire.ErrUnavailable)

// Client is safe for concurrent use.
type Client struct{}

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

// ChooseVolume returns an open volume that is not in excluded.
func (c *Client) ChooseVolume(context.Context, ...blobapi.VolumeID) (blobapi.VolumeID, error) {
	return 0, errNoVolumes
}

// WriteChunk returns nil once a majority of one generation of the volume has synced the chunk.
func (c *Client) WriteChunk(context.Context, blobapi.VolumeID, blobapi.ChunkHeader, []byte) error {
	return errNoVolumes
}

// ReadChunk returns at most length bytes of a chunk from offset.
func (c *Client) ReadChunk(_ context.Context, _ blobapi.VolumeID, _ blobapi.ChunkID, _, _ int) (ChunkRange, error) {
	return ChunkRange{}, errNoVolumes
}

// FindMissingChunks returns those of chunks that no replica of the volume holds intact.
func (c *Client) FindMissingChunks(context.Context, blobapi.VolumeID, []blobapi.ChunkID) ([]blobapi.ChunkID, error) {
	return nil, errNoVolumes
}

// DeleteUploads returns nil once a majority has synced the deletion of uploads.
func (c *Client) DeleteUploads(context.Context, blobapi.VolumeID, []blobapi.UploadID) error {
	return errNoVolumes
}
