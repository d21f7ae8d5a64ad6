package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/harbornote/shredstore/internal/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/keymem"
	"github.com/harbornote/shredstore/internal/wire"
)

// maxPieceBytes bounds the plaintext that one revocation check releases.
const maxPieceBytes = 256 << 10

var errBlobReclaimed = fmt.Errorf("object was replaced and reclaimed during the read: %w", wire.ErrUnavailable)

// blobReader streams a range of a body. It fetches and decrypts chunks ahead of
// its consumer, and checks for a revocation before it releases each piece.
type blobReader struct {
	request *userRequest
	cancel  context.CancelFunc
	cursor  blobCursor
	window  int
	// fetches are the chunks in flight, in order.
	fetches    []*chunkFetch
	hasFetched bool
	// unread is the rest of the current chunk.
	unread []byte
}

// chunkFetch is the result of fetchChunk, once done is closed.
type chunkFetch struct {
	done      chan struct{}
	plaintext []byte
	err       error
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
	}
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
		fetchErr = r.awaitChunk()
	}
	if err := cmp.Or(r.request.session.Check(), fetchErr); err != nil {
		return nil, err
	}
	return r.unread[:min(len(r.unread), maxPieceBytes)], nil
}

// awaitChunk fills the window and makes its first chunk the current one. A
// failed fetch stays first, so that no later call can skip it.
func (r *blobReader) awaitChunk() error {
	for len(r.fetches) < r.window && r.cursor.remaining > 0 {
		chunk, err := r.cursor.takeRange()
		if err != nil {
			return err
		}
		fetch, isFirst := &chunkFetch{done: make(chan struct{})}, !r.hasFetched
		r.fetches, r.hasFetched = append(r.fetches, fetch), true
		go func() {
			defer close(fetch.done)
			fetch.plaintext, fetch.err = r.request.fetchChunk(chunk, isFirst)
		}()
	}
	first := r.fetches[0]
	if <-first.done; first.err == nil {
		r.fetches[0] = nil
		r.unread, r.fetches = first.plaintext, r.fetches[1:]
	}
	return first.err
}

// fetchChunk returns the requested plaintext of chunk.
func (r *userRequest) fetchChunk(chunk chunkRange, isFirst bool) ([]byte, error) {
	chunkIndex := uint32(chunk.firstSegment / envelope.SegmentsPerChunk)
	offset := int(chunk.firstSegment%envelope.SegmentsPerChunk) * envelope.SealedSegmentBytes
	var sealed, plaintext []byte
	err := transferChunk(r.ctx, isFirst, func() (err error) {
		sealed, err = r.storage.GetChunkRange(r.ctx, r.session.StorageID(), chunk.blobRef, chunkIndex, offset, chunk.sealedLength)
		return err
	})
	switch {
	case errors.Is(err, wire.ErrNotFound):
		return nil, errBlobReclaimed
	case err != nil:
		return nil, err
	case len(sealed) != chunk.sealedLength:
		return nil, fmt.Errorf("chunk %d gave %d bytes, expected %d: %w", chunkIndex, len(sealed), chunk.sealedLength, wire.ErrCorrupt)
	}
	err = r.session.UseKey(func(userKey keymem.UserKey) error {
		plaintext, err = envelope.OpenSegments(userKey, chunk.blobRef.ID, chunk.firstSegment, sealed)
		return err
	})
	if err != nil {
		return nil, err
	}
	return plaintext[chunk.skippedBytes:][:chunk.length], nil
}
