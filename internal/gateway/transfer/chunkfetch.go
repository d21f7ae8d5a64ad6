package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/chunkcache"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// segmentsPerPiece bounds the plaintext that one revocation check releases. A piece
// stays in the CPU's cache between its decryption and its write to the socket.
const (
	segmentsPerPiece = 4
	pieceBytes       = segmentsPerPiece * envelope.SegmentBytes
)

// ErrBlobReclaimed fails a download for which a chunk cannot be read from any volume.
var ErrBlobReclaimed = fmt.Errorf("no volume has an intact copy of a chunk, because it is lost or the object was replaced during the read: %w", wire.ErrUnavailable)

// chunkFetch obtains a range of one chunk from the cache or from storage, and
// decrypts it piece by piece.
type chunkFetch struct {
	// chunkRange's skippedBytes and length describe what has yet to be decrypted.
	chunkRange
	request *userdata.Request
	// hasPassedFence lets the fetch use the cache, or a volume without the partition.
	hasPassedFence bool
	// isFirst marks the fetch that precedes the response's status line.
	isFirst bool
	// isSmallRead marks a request that keeps its ticket of the gateway's queue while it waits.
	isSmallRead bool

	// The fields below are valid once pending is done.
	pending    sync.WaitGroup
	ciphertext storageclient.ChunkRange
	err        error
	// isCached means that ciphertext belongs to the cache, so it must not be reused.
	isCached bool
	// isCacheable means that ciphertext is a whole chunk that the cache lacked.
	isCacheable bool
	// decryptedBytes is the length of the prefix of ciphertext that has been decrypted.
	decryptedBytes int
}

func (f *chunkFetch) getKey() chunkcache.Key {
	return chunkcache.Key{
		User: f.request.KeyHandle.StorageID(), Blob: f.blobRef.ID, Index: uint32(f.firstSegment / envelope.SegmentsPerChunk),
	}
}

func (f *chunkFetch) start() {
	offset := int(f.firstSegment%envelope.SegmentsPerChunk) * envelope.EncryptedSegmentBytes
	if f.hasPassedFence {
		if cached := f.request.ChunkCache.Get(f.getKey()); len(cached) >= offset+f.encryptedLength {
			f.ciphertext.Bytes, f.isCached = cached[offset:][:f.encryptedLength], true
			return
		}
		f.isCacheable = f.isWholeChunk
	}
	f.pending.Go(func() { f.err = f.readFromStorage(offset) })
}

// waitForCiphertext repeats a fetch that failed transiently, for up to chunkRetryTimeout from the call.
// A fetch runs ahead of the client, so the outage that it met may have ended long ago.
func (f *chunkFetch) waitForCiphertext() error {
	for deadline := time.Now().Add(chunkRetryTimeout); ; f.start() {
		f.pending.Wait()
		if !f.isRetriable() || time.Now().After(deadline) || wait.Sleep(f.request.Context, chunkRetryDelay) != nil {
			return f.err
		}
		f.hasPassedFence = false
	}
}

// isRetriable lets a first fetch fail at once, unless its replicas may only be slow.
func (f *chunkFetch) isRetriable() bool {
	if f.isFirst {
		return !f.isSmallRead && errors.Is(f.err, blobclient.ErrReplicaUnresponsive)
	}
	return f.err != nil && !errors.Is(f.err, ErrBlobReclaimed) && (wire.IsTransient(f.err) || errors.Is(f.err, context.DeadlineExceeded))
}

func (f *chunkFetch) readFromStorage(offset int) error {
	r, key := f.request, f.getKey()
	read := r.Storage.GetChunkRange
	if f.hasPassedFence {
		read = r.Storage.ReadChunkRange
	}
	err := transferChunk(r.Context, f.isFirst, func() (err error) {
		f.ciphertext, err = read(r.Context, key.User, f.blobRef, key.Index, offset, f.encryptedLength)
		return err
	})
	switch {
	case errors.Is(err, wire.ErrNotFound) || errors.Is(err, wire.ErrCorrupt):
		return ErrBlobReclaimed
	case err == nil && len(f.ciphertext.Bytes) != f.encryptedLength:
		return fmt.Errorf("chunk %d gave %d bytes, expected %d: %w", key.Index, len(f.ciphertext.Bytes), f.encryptedLength, wire.ErrCorrupt)
	}
	return err
}

func (f *chunkFetch) getEncryptedPiece() []byte {
	return f.ciphertext.Bytes[f.decryptedBytes:min(f.encryptedLength, f.decryptedBytes+segmentsPerPiece*envelope.EncryptedSegmentBytes)]
}

// decryptPiece decrypts the next piece into buffer and returns its requested part.
func (f *chunkFetch) decryptPiece(buffer []byte) ([]byte, error) {
	ciphertext, firstSegment := f.getEncryptedPiece(), f.firstSegment+int64(f.decryptedBytes/envelope.EncryptedSegmentBytes)
	err := f.request.KeyHandle.UseKey(func(userKey keymem.UserKey) (err error) {
		buffer, err = envelope.DecryptSegments(buffer, userKey, f.blobRef.ID, firstSegment, ciphertext)
		return err
	})
	if err != nil {
		return nil, err
	}
	piece := buffer[f.skippedBytes:min(len(buffer), f.skippedBytes+f.length)]
	f.decryptedBytes, f.skippedBytes, f.length = f.decryptedBytes+len(ciphertext), 0, f.length-len(piece)
	return piece, nil
}

// release waits for the fetch and frees its buffer. Only a chunk that has been
// authenticated to its end is offered to the cache.
func (f *chunkFetch) release() {
	f.pending.Wait()
	if f.isCacheable && f.length == 0 {
		f.request.ChunkCache.Offer(f.getKey(), f.ciphertext.Bytes)
	}
	if f.isCached {
		f.ciphertext.Bytes = nil
	}
	f.ciphertext.Release()
}
