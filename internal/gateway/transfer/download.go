package transfer

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// blobReader streams a range of a body. It fetches chunks ahead of its consumer,
// decrypts them piece by piece, and checks for a revocation before it releases
// each piece.
type blobReader struct {
	request *userdata.Request
	cancel  context.CancelFunc
	cursor  blobCursor
	// memory is the window. It covers the fetches and, apart from a moment, the current piece.
	memory   admission.Reservation
	openedAt time.Time
	// totalBytes is the length of the range, of which decryptedBytes have become pieces.
	totalBytes, decryptedBytes int64
	// fetches are the chunks in flight or in memory, in order.
	fetches    []*chunkFetch
	hasFetched bool
	// unread is the rest of the current piece, which is in pieceBuffer.
	unread, pieceBuffer []byte
}

// openBlobReader returns once the first chunk has arrived, so that most failures
// precede the response's status line.
func openBlobReader(ctx context.Context, store *userdata.Store, bucket string, cursor blobCursor) (io.ReadCloser, error) {
	request, err := store.OpenRequest(ctx, bucket)
	if err != nil {
		return nil, err
	}
	reader := &blobReader{request: request, cursor: cursor, memory: store.Memory.NewReservation(bucket), openedAt: time.Now(), totalBytes: cursor.remaining}
	request.Context, reader.cancel = context.WithCancel(ctx)
	err = reader.reserveFirstPiece(userdata.IsExemptFromRestrictions(ctx))
	if err == nil {
		_, err = reader.peekPiece()
	}
	if err != nil {
		reader.release()
		return nil, err
	}
	if reader.cursor.remaining > 0 {
		go retainBlobs(request.Context, store.Storage, request.KeyHandle.StorageID(), reader.cursor.blobRefs)
	}
	return reader, nil
}

// isSmall reports whether the range needs no reservation of memory.
func (r *blobReader) isSmall() bool { return r.totalBytes <= model.MaxSmallBodyBytes }

func (r *blobReader) reserveFirstPiece(isForAdmin bool) error {
	if r.isSmall() {
		return nil
	}
	priority := admission.PriorityNew
	if isForAdmin {
		priority = admission.PriorityAdmin
	}
	return r.memory.GrowTo(min(r.totalBytes, pieceBytes), priority)
}

// retainBlobs keeps the chunks of a download that does not fit in its window until ctx
// ends, however slow the client is, even if the object is replaced.
func retainBlobs(ctx context.Context, storage *storageclient.Client, user wire.StorageID, blobs []storageapi.BlobRef) {
	const renewalsPerLease = 5
	for wait.Sleep(ctx, storageapi.DownloadLease/renewalsPerLease) == nil {
		_ = storage.RetainBlobs(ctx, user, blobs...) // The next chunk's read reports a lasting failure.
	}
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
	if interrupter, isInterrupter := destination.(model.Interrupter); isInterrupter {
		// peekPiece reports a handle that has ended.
		_ = r.request.KeyHandle.SetInterrupter(interrupter)
		defer func() { _ = r.request.KeyHandle.SetInterrupter(nil) }()
	}
	for !r.isExhausted() {
		piece, err := r.peekPiece()
		if err != nil {
			return written, err
		}
		count, err := destination.Write(piece)
		written += int64(count)
		if err != nil {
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
		fetch.release()
	}
	r.releasePieceBuffer()
	r.memory.Release()
	r.request.Close()
	r.request = nil
}

func (r *blobReader) releasePieceBuffer() {
	clear(r.pieceBuffer[:cap(r.pieceBuffer)])
	bufferpool.Put(r.pieceBuffer)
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
	if err := cmp.Or(r.request.KeyHandle.Check(), fetchErr); err != nil {
		return nil, err
	}
	return r.unread, nil
}

// resizeWindow takes the full window while memory is ample, and otherwise the one that the
// client's speed justifies. It returns how many more bytes may be fetched.
func (r *blobReader) resizeWindow() int64 {
	if r.isSmall() {
		return r.cursor.remaining
	}
	unsentBytes := r.totalBytes - r.decryptedBytes
	fetchedBytes := unsentBytes - r.cursor.remaining
	if r.memory.GrowTo(min(unsentBytes, maxWindowBytes), admission.PriorityOptional) != nil {
		windowBytes := min(unsentBytes, computeWindowBytes(r.decryptedBytes, time.Since(r.openedAt)))
		_ = r.memory.GrowTo(windowBytes, admission.PriorityNew) // A narrower window is only slower.
		r.memory.ShrinkTo(max(windowBytes, fetchedBytes))
	}
	r.memory.ShrinkTo(unsentBytes)
	return r.memory.GetBytes() - fetchedBytes
}

// fillWindow starts the fetches for which the window has room. A wide window fetches whole chunks.
func (r *blobReader) fillWindow() error {
	var chunks []chunkRange
	freeBytes := r.resizeWindow()
	for r.cursor.remaining > 0 && freeBytes >= min(r.cursor.remaining, r.memory.GetBytes(), envelope.ChunkBytes) {
		chunk, err := r.cursor.takeRange(freeBytes)
		if err != nil {
			return err
		}
		chunks = append(chunks, chunk)
		freeBytes -= int64(chunk.length)
	}
	// The partition checked the user's erasure fence when it returned the record. That suffices for a read that
	// fits in one window. A longer one reads each chunk through the partition, which checks the fence again.
	hasPassedFence := !r.hasFetched && r.cursor.remaining == 0
	for _, chunk := range chunks {
		fetch := &chunkFetch{chunkRange: chunk, request: r.request, hasPassedFence: hasPassedFence, isFirst: !r.hasFetched, isSmallRead: r.isSmall()}
		fetch.start()
		r.fetches, r.hasFetched = append(r.fetches, fetch), true
	}
	return nil
}

// decryptPiece waits for the first chunk of the window and makes its next piece the
// current one. A failure consumes nothing, so that no later call can skip it.
func (r *blobReader) decryptPiece() (err error) {
	if err := r.fillWindow(); err != nil {
		return err
	}
	first := r.fetches[0]
	if err := first.waitForCiphertext(); err != nil {
		return err
	}
	encryptedBytes := len(first.getEncryptedPiece())
	isOversized := cap(r.pieceBuffer) > encryptedBytes+envelope.SegmentBytes
	if cap(r.pieceBuffer) < encryptedBytes || isOversized {
		r.releasePieceBuffer()
		r.pieceBuffer = bufferpool.Get(encryptedBytes)
	}
	r.unread, err = first.decryptPiece(r.pieceBuffer[:0])
	r.decryptedBytes += int64(len(r.unread))
	if first.length == 0 {
		first.release()
		r.fetches = r.fetches[1:]
	}
	return err
}
