package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"sync"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

// blobWriter reads a body chunk by chunk, while earlier chunks are encrypted and
// stored concurrently.
type blobWriter struct {
	request *userdata.Request
	blob    envelope.Blob
	// ctx is canceled with the first failure.
	ctx  context.Context
	fail context.CancelCauseFunc
	// window holds one element per chunk in memory.
	window  chan struct{}
	workers sync.WaitGroup
	memory  admission.Reservation
}

// UploadBlob stores body as one blob of the request's transaction, and returns
// the fields of the record that owns it. An empty blob has no BlobRef.
func UploadBlob(r *userdata.Request, body model.Body) ([]envelope.Blob, []storageapi.BlobRef, error) {
	blob := envelope.Blob{Size: body.Size()}
	if blob.Size == 0 {
		return []envelope.Blob{blob}, nil, nil
	}
	rand.Read(blob.ID[:])
	if err := r.KeyHandle.SetInterrupter(body); err != nil {
		return nil, nil, err
	}
	writer := &blobWriter{request: r, blob: blob, window: make(chan struct{}, maxWindowChunks), memory: r.Memory.NewReservation(r.Bucket)}
	defer writer.memory.Release()
	defer r.Stages.EndStage(stages.Chunks)
	if err := writer.writeBody(body); err != nil {
		return nil, nil, err
	}
	return []envelope.Blob{writer.blob}, []storageapi.BlobRef{r.Transaction.Upload.Finish()}, nil
}

func (w *blobWriter) writeBody(body model.Body) error {
	w.ctx, w.fail = context.WithCancelCause(w.request.Context)
	defer w.fail(nil)
	var err error
	if w.request.Transaction.Upload, err = w.request.Storage.BeginUpload(w.ctx, w.request.KeyHandle.StorageID(), w.blob.ID); err != nil {
		return err
	}
	// One chunk takes 17 minutes at the lowest permitted rate. The client timeout ends an idle upload.
	go w.request.Transaction.Upload.KeepAlive(w.ctx)
	var readErr error
	for index := int64(0); index*envelope.ChunkBytes < w.blob.Size && readErr == nil && w.ctx.Err() == nil; index++ {
		readErr = w.readChunk(body, index)
	}
	w.workers.Wait()
	return cmp.Or(context.Cause(w.ctx), readErr)
}

// readChunk reads the chunk at index and starts storing it.
func (w *blobWriter) readChunk(body model.Body, index int64) error {
	w.window <- struct{}{}
	chunk, err := w.receiveChunk(body, int(min(envelope.ChunkBytes, w.blob.Size-index*envelope.ChunkBytes)))
	releaseBuffer := func() {
		bufferpool.Put(chunk)
		<-w.window
	}
	if size := body.Size(); size < w.blob.Size {
		// The file of a POST form has ended, and its size is now known.
		w.blob.Size, err = size, nil
	}
	if err != nil || len(chunk) == 0 {
		clear(chunk)
		releaseBuffer()
		return err
	}
	w.workers.Go(func() {
		defer releaseBuffer()
		if err := w.storeChunk(index, chunk); err != nil {
			w.fail(err)
		}
		progress.Report(w.ctx) // After the last read, only the stored chunks show that the request has not stalled.
	})
	return nil
}

// receiveChunk reads length bytes into a buffer that has room for their ciphertext. Unless memory
// is ample it first collects them in segments, so a slow client holds little more than it has sent.
func (w *blobWriter) receiveChunk(body model.Body, length int) (chunk []byte, err error) {
	var segments [][]byte
	for end := 0; end < length && err == nil && w.reserveBuffer(length, admission.PriorityOptional) != nil; {
		segmentBytes := min(length-end, envelope.SegmentBytes)
		end += segmentBytes
		if w.reserveBuffer(end, admission.PriorityNew) != nil {
			w.workers.Wait()
		}
		if err = w.reserveBuffer(end, admission.PriorityRunning); err == nil {
			var segment []byte
			segment, err = fillBuffer(bufferpool.Get(segmentBytes)[:0], segmentBytes, body)
			segments = append(segments, segment)
		}
	}
	chunk = bufferpool.Get(int(envelope.GetEncryptedSize(int64(length))))[:0]
	for _, segment := range segments {
		chunk = append(chunk, segment...)
		clear(segment)
		bufferpool.Put(segment)
	}
	if err != nil {
		return chunk, err
	}
	return fillBuffer(chunk, length, body)
}

// fillBuffer extends buffer to length, which its capacity must allow, with bytes from source.
func fillBuffer(buffer []byte, length int, source io.Reader) ([]byte, error) {
	count, err := io.ReadFull(source, buffer[len(buffer):length])
	buffer = buffer[:len(buffer)+count]
	clear(buffer[len(buffer):length]) // A failed read may have left plaintext there.
	return buffer, err
}

// reserveBuffer reserves memory for the chunks that are being stored and for length bytes of the
// next. Once an upload has had a whole chunk it keeps that much, so it can always finish.
func (w *blobWriter) reserveBuffer(length int, priority admission.Priority) error {
	if w.blob.Size <= model.MaxSmallBodyBytes {
		return nil
	}
	sizeBytes := int64((len(w.window)-1)*envelope.ChunkBytes + length)
	w.memory.ShrinkTo(max(sizeBytes, envelope.ChunkBytes))
	return w.memory.GrowTo(sizeBytes, priority)
}

func (w *blobWriter) storeChunk(index int64, chunk []byte) error {
	err := w.request.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
		chunk = envelope.EncryptSegments(userKey, w.blob.ID, index*envelope.SegmentsPerChunk, chunk)
		return nil
	})
	if err != nil {
		clear(chunk)
		return err
	}
	upload := w.request.Transaction.Upload
	return transferChunk(w.ctx, index == 0, func() error { return upload.PutChunk(w.ctx, uint32(index), chunk) })
}
