package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/harbornote/shredstore/internal/bufferpool"
	"github.com/harbornote/shredstore/internal/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/keymem"
	"github.com/harbornote/shredstore/internal/storageclient"
	"github.com/harbornote/shredstore/internal/wire"
)

// segmentsPerPiece bounds the plaintext that one revocation check releases. A piece
// stays in the CPU's cache between its decryption and its write to the socket.
const segmentsPerPiece = 4

var errBlobReclaimed = fmt.Errorf("object was replaced and reclaimed during the read: %w", wire.ErrUnavailable)

// blobReader streams a range of a body. It fetches chunks ahead of its consumer,
// decrypts them piece by piece, and checks for a revocation before it releases
// each piece.
type blobReader struct {
	request *userRequest
	cancel  context.CancelFunc
	cursor  blobCursor
	window  int
	// fetches are the chunks in flight or in memory, in order.
	fetches    []*chunkFetch
	hasFetched bool
	// unread is the rest of the current piece, which is in pieceBuffer.
	unread, pieceBuffer []byte
}

// chunkFetch is the part of a chunk that has yet to be decrypted.
type chunkFetch struct {
	chunkRange
	// sealed and err are the result of fetchChunk, once done is closed.
	done   chan struct{}
	sealed storageclient.ChunkRange
	err    error
}

// openBlobReader returns once the first chunk has arrived, so that most failures
// precede the response's status line.
func (b *backend) openBlobReader(ctx context.Context, bucket string, cursor blobCursor) (io.ReadCloser, error) {
	request, err := b.openRequest(ctx, bucket)
	if err != nil {
		return nil, err
	}
	reader := &blobReader{request: request, cursor: cursor}
	request.ctx, reader.cancel = context.WithCancel(context.Background())
	reader.window, err = b.chunkBudget.reserveWindow((cursor.remaining + envelope.ChunkBytes - 1) / envelope.ChunkBytes)
	if err == nil {
		_, err = reader.peekPiece()
	}
	if err != nil {
		reader.release()
		return nil, err
	}
	return reader, nil
}

func (r *blobReader) Read(destination []byte) (int, error) {
	piece, err := r.peekPiece()
	if err != nil {
		return 0, err
	}
	count := copy(destination, piece)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *blobReader) WriteTo(destination io.Writer) (written int64, err error) {
	if interrupter, isInterrupter := destination.(s3api.Interrupter); isInterrupter {
		// peekPiece reports a session that has ended.
		_ = r.request.session.SetInterrupter(interrupter)
		defer func() { _ = r.request.session.SetInterrupter(nil) }()
	}
	for !r.isExhausted() {
		piece, err := r.peekPiece()
		if err != nil {
			return written, err
		}
		count, err := destination.Write(piece)
		if written += int64(count); err != nil {
			return written, err
		}
		r.unread = r.unread[count:]
	}
	return written, nil
}

func (r *blobReader) Close() error {
	if r.request != nil {
		r.release()
	}
	return nil
}

func (r *blobReader) release() {
	r.cancel()
	for _, fetch := range r.fetches {
		<-fetch.done
		fetch.sealed.Release()
	}
	bufferpool.Put(r.pieceBuffer)
	r.request.chunkBudget.releaseWindow(r.window)
	r.request.close()
	r.request = nil
}

func (r *blobReader) isExhausted() bool {
	return len(r.unread) == 0 && len(r.fetches) == 0 && r.cursor.remaining == 0
}

// peekPiece returns the next unread plaintext, which may be sent at once.
func (r *blobReader) peekPiece() ([]byte, error) {
	if r.isExhausted() {
		return nil, io.EOF
	}
	var fetchErr error
	if len(r.unread) == 0 {
		fetchErr = r.decryptPiece()
	}
	if err := cmp.Or(r.request.session.Check(), fetchErr); err != nil {
		return nil, err
	}
	return r.unread, nil
}

// fillWindow starts the fetches for which the window has room.
func (r *blobReader) fillWindow() error {
	for len(r.fetches) < r.window && r.cursor.remaining > 0 {
		chunk, err := r.cursor.takeRange()
		if err != nil {
			return err
		}
		fetch, isFirst := &chunkFetch{chunkRange: chunk, done: make(chan struct{})}, !r.hasFetched
		r.fetches, r.hasFetched = append(r.fetches, fetch), true
		go func() {
			defer close(fetch.done)
			fetch.sealed, fetch.err = r.request.fetchChunk(chunk, isFirst)
		}()
	}
	return nil
}

// decryptPiece waits for the first chunk of the window and makes its next piece the
// current one. A failure consumes nothing, so that no later call can skip it.
func (r *blobReader) decryptPiece() error {
	if err := r.fillWindow(); err != nil {
		return err
	}
	first := r.fetches[0]
	if <-first.done; first.err != nil {
		return first.err
	}
	sealed := first.sealed.Bytes[:min(len(first.sealed.Bytes), segmentsPerPiece*envelope.SealedSegmentBytes)]
	if cap(r.pieceBuffer) < len(sealed) {
		bufferpool.Put(r.pieceBuffer)
		r.pieceBuffer = bufferpool.Get(len(sealed))
	}
	var plaintext []byte
	err := r.request.session.UseKey(func(userKey keymem.UserKey) (err error) {
		plaintext, err = envelope.OpenSegments(r.pieceBuffer[:0], userKey, first.blobRef.ID, first.firstSegment, sealed)
		return err
	})
	if err != nil {
		return err
	}
	r.unread = plaintext[first.skippedBytes:min(len(plaintext), first.skippedBytes+first.length)]
	first.sealed.Bytes, first.skippedBytes = first.sealed.Bytes[len(sealed):], 0
	first.firstSegment += segmentsPerPiece
	if first.length -= len(r.unread); first.length == 0 {
		first.sealed.Release()
		r.fetches = r.fetches[1:]
	}
	return nil
}

// fetchChunk returns the sealed segments of chunk.
func (r *userRequest) fetchChunk(chunk chunkRange, isFirst bool) (sealed storageclient.ChunkRange, err error) {
	chunkIndex := uint32(chunk.firstSegment / envelope.SegmentsPerChunk)
	offset := int(chunk.firstSegment%envelope.SegmentsPerChunk) * envelope.SealedSegmentBytes
	err = transferChunk(r.ctx, isFirst, func() (err error) {
		sealed, err = r.storage.GetChunkRange(r.ctx, r.session.StorageID(), chunk.blobRef, chunkIndex, offset, chunk.sealedLength)
		return err
	})
	switch {
	case errors.Is(err, wire.ErrNotFound):
		err = errBlobReclaimed
	case err == nil && len(sealed.Bytes) != chunk.sealedLength:
		err = fmt.Errorf("chunk %d gave %d bytes, expected %d: %w", chunkIndex, len(sealed.Bytes), chunk.sealedLength, wire.ErrCorrupt)
	}
	return sealed, err
}
