package partition

import (
	"context"
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// The files named chunkfiles_* read and repair the blobs that earlier releases kept on the voters of
// their partition, and move them to volumes.

func (r *replica) serveGetChunk(decoder *wire.Decoder, reply []byte) ([]byte, error) {
	request := storageapi.DecodeChunkRequest(decoder)
	_, fenceErr := r.partition.GetConfigRevision(request.User)
	if err := errors.Join(decoder.Finish(), fenceErr); err != nil {
		return nil, err
	}
	r.partition.Chunks.RetainAfterRead(time.Now(), request.ChunkID)
	return r.appendChunkFile(r.appendAppliedIndex(reply), request)
}

// fetchChunk returns a peer's copy of a chunk whose local file is missing or damaged.
func (r *replica) fetchChunk(id storageapi.ChunkID) (chunk []byte, err error) {
	err = r.queryPeers(storageapi.MethodFetchChunk, id.SelectAll().Append(nil), r.partition.Chunks.Has(id), func(reply []byte) error {
		chunk = reply
		return nil
	})
	return chunk, err
}

func (r *replica) storeFetchedChunk(id storageapi.ChunkID, chunk []byte) error {
	if err := r.server.checkFreeDisk(r.server.config.ReservedDiskBytes); err != nil {
		return err
	}
	r.server.metrics.repairs.WithLabelValues("chunk").Inc()
	return r.partition.Chunks.Put(id, chunk)
}

// appendChunkFile appends a range of a chunk. It replaces a missing or damaged local
// copy with a peer's.
func (r *replica) appendChunkFile(buffer []byte, request storageapi.ChunkRequest) ([]byte, error) {
	result, err := r.partition.Chunks.AppendRange(buffer, request)
	if err == nil {
		return result, nil
	}
	isMissing := errors.Is(err, wire.ErrNotFound)
	if !isMissing {
		r.logFailure("read chunk", err)
	}
	chunk, fetchErr := r.fetchChunk(request.ChunkID)
	if errors.Is(fetchErr, wire.ErrNotFound) && !isMissing {
		return nil, err
	}
	if fetchErr != nil {
		return nil, fetchErr
	}
	if !isMissing {
		r.server.RequestScrub()
	}
	r.logFailure("store fetched chunk", r.storeFetchedChunk(request.ChunkID, chunk))
	chunk = chunk[min(int(request.Offset), len(chunk)):]
	return append(buffer, chunk[:min(int(request.Length), len(chunk))]...), nil
}

func (r *replica) serveFetchChunk(decoder *wire.Decoder, reply []byte) ([]byte, error) {
	if err := r.checkRecipient(decoder); err != nil {
		return nil, err
	}
	request := storageapi.DecodeChunkRequest(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	return r.partition.Chunks.AppendRange(reply, request)
}

// appendChunkFileInBulk is appendChunkFile for a whole chunk, as background I/O of class.
func (r *replica) appendChunkFileInBulk(ctx context.Context, class iosched.Class, buffer []byte, id storageapi.ChunkID) ([]byte, error) {
	const typicalChunkBytes = 1 << 20
	var extended []byte
	err := r.server.scheduler.Run(ctx, class, typicalChunkBytes, func() (err error) {
		extended, err = r.partition.Chunks.AppendRange(buffer, id.SelectAll())
		return err
	})
	if err == nil || ctx.Err() != nil {
		return extended, err
	}
	return r.appendChunkFile(buffer, id.SelectAll())
}
