package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"sync"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
)

// blobWriter reads a body chunk by chunk, while earlier chunks are encrypted and
// stored concurrently.
type blobWriter struct {
	request *userRequest
	blob    envelope.Blob
	// ctx is canceled with the first failure.
	ctx  context.Context
	fail context.CancelCauseFunc
	// window holds one element per chunk in memory.
	window  chan struct{}
	workers sync.WaitGroup
}

// uploadBlob stores body as one blob of the request's transaction, and returns
// the fields of the record that owns it. An empty blob has no BlobRef.
func (r *userRequest) uploadBlob(body s3api.Body) ([]envelope.Blob, []storageapi.BlobRef, error) {
	blob := envelope.Blob{Size: body.Size()}
	if blob.Size == 0 {
		return []envelope.Blob{blob}, nil, nil
	}
	rand.Read(blob.ID[:])
	if err := r.session.SetInterrupter(body); err != nil {
		return nil, nil, err
	}
	window, err := r.chunkBudget.reserveWindow((blob.Size + envelope.ChunkBytes - 1) / envelope.ChunkBytes)
	if err != nil {
		return nil, nil, err
	}
	defer r.chunkBudget.releaseWindow(window)

	writer := &blobWriter{request: r, blob: blob, window: make(chan struct{}, window)}
	if err := writer.writeBody(body); err != nil {
		return nil, nil, err
	}
	return []envelope.Blob{writer.blob}, []storageapi.BlobRef{r.transaction.upload.Finish()}, nil
}

func (w *blobWriter) writeBody(body s3api.Body) error {
	w.ctx, w.fail = context.WithCancelCause(w.request.ctx)
	defer w.fail(nil)
	var err error
	if w.request.transaction.upload, err = w.request.storage.BeginUpload(w.ctx, w.request.session.StorageID(), w.blob.ID); err != nil {
		return err
	}
	var readErr error
	for index := int64(0); index*envelope.ChunkBytes < w.blob.Size && readErr == nil && w.ctx.Err() == nil; index++ {
		readErr = w.readChunk(body, index)
	}
	w.workers.Wait()
	return cmp.Or(context.Cause(w.ctx), readErr)
}

// readChunk reads the chunk at index and starts storing it.
func (w *blobWriter) readChunk(body s3api.Body, index int64) error {
	w.window <- struct{}{}
	buffer := bufferpool.Get(envelope.SealedChunkBytes)
	releaseBuffer := func() {
		bufferpool.Put(buffer)
		<-w.window
	}
	chunk := buffer[:min(envelope.ChunkBytes, w.blob.Size-index*envelope.ChunkBytes)]
	count, err := io.ReadFull(body, chunk)
	if size := body.Size(); size < w.blob.Size {
		// The file of a POST form has ended, and its size is now known.
		w.blob.Size, chunk, err = size, chunk[:count], nil
	}
	if err != nil || count == 0 {
		clear(chunk)
		releaseBuffer()
		return err
	}
	w.workers.Go(func() {
		defer releaseBuffer()
		if err := w.storeChunk(index, chunk); err != nil {
			w.fail(err)
		}
	})
	return nil
}

func (w *blobWriter) storeChunk(index int64, chunk []byte) error {
	err := w.request.session.UseKey(func(userKey keymem.UserKey) error {
		chunk = envelope.SealSegments(userKey, w.blob.ID, index*envelope.SegmentsPerChunk, chunk)
		return nil
	})
	if err != nil {
		clear(chunk)
		return err
	}
	upload := w.request.transaction.upload
	return transferChunk(w.ctx, index == 0, func() error { return upload.PutChunk(w.ctx, uint32(index), chunk) })
}
