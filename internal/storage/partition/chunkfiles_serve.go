package partition

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// decodeChunkRequest decodes a client's request and checks the user's fence.
func (r *replica) decodeChunkRequest(decoder *wire.Decoder) (storageapi.ChunkRequest, error) {
	request := storageapi.DecodeChunkRequest(decoder)
	if decoder.Remaining() > storageapi.MaxChunkBytes || request.Blob.ChunkCount > storageapi.MaxChunkCount {
		return request, fmt.Errorf("chunk size %d or chunk count %d is too large: %w", decoder.Remaining(), request.Blob.ChunkCount, wire.ErrInvalid)
	}
	_, err := r.partition.GetConfigRevision(request.User)
	return request, errors.Join(decoder.Err(), err)
}

func (r *replica) serveGetChunk(decoder *wire.Decoder, reply []byte) ([]byte, error) {
	request, err := r.decodeChunkRequest(decoder)
	if err != nil {
		return nil, err
	}
	r.partition.Chunks.RetainAfterRead(time.Now(), request.ChunkID)
	return r.appendChunkFile(r.appendAppliedIndex(reply), request)
}

// servePutChunk does not require the upload to be open, because this replica may
// not have applied its beginning yet. Reclamation removes stray chunks.
func (r *replica) servePutChunk(decoder *wire.Decoder, reply []byte) ([]byte, error) {
	request, err := r.decodeChunkRequest(decoder)
	if err != nil {
		return nil, err
	}
	if err := r.server.checkFreeDisk(r.server.config.ReservedDiskBytes); err != nil {
		return nil, err
	}
	r.idle.recordActivity(request.Blob.Handle)
	chunk := decoder.Next(decoder.Remaining())
	if err := r.partition.Chunks.Put(request.ChunkID, chunk); err != nil {
		return nil, err
	}
	r.server.metrics.writtenChunkBytes.Add(float64(len(chunk)))
	return r.appendHolder(reply), nil
}

func (r *replica) serveReplicateBlob(decoder *wire.Decoder, reply []byte) ([]byte, error) {
	request, err := r.decodeChunkRequest(decoder)
	if err != nil {
		return nil, err
	}
	r.idle.recordActivity(request.Blob.Handle)
	lostCount, err := r.copyMissingChunks(slices.Collect(storageapi.EnumerateChunks(request.User, request.Blob)), nil)
	if lostCount > 0 {
		return nil, fmt.Errorf("no peer has %d chunks of the blob: %w", lostCount, wire.ErrNotFound)
	}
	return r.appendHolder(reply), err
}

func (r *replica) appendHolder(reply []byte) []byte {
	membership := r.group.GetStatus().Membership
	return storageapi.Holder{Replica: r.id, Voters: membership.Voters, MembershipIndex: membership.Index}.Append(reply)
}

// fetchChunk returns a peer's copy of a chunk.
func (r *replica) fetchChunk(id storageapi.ChunkID) (chunk []byte, err error) {
	err = r.queryPeers(storageapi.MethodFetchChunk, id.SelectAll().Append(nil), func(reply []byte) error {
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
