package s3api

import (
	"errors"
	"io"
	"math/bits"
	"os"
	"sync"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

const (
	// maxBufferedBytes is the largest body that is held in memory and not
	// streamed: a 64 KiB payload and its chunk framing.
	maxBufferedBytes = model.MaxSmallBodyBytes
	// maxDocumentBytes bounds an XML or JSON body. A list of 10,000 parts with
	// SHA-256 checksums takes 2 MiB.
	maxDocumentBytes = 4 << 20
)

// bufferPools[n] holds buffers of 2^n KiB.
var bufferPools [8]sync.Pool

// bufferedBody is a request body, as sent, that has been read into memory.
type bufferedBody struct {
	isPresent bool
	bytes     []byte
	pool      *sync.Pool
	pooled    *[]byte
}

func (b *bufferedBody) allocate(sizeBytes int) {
	sizeClass := bits.Len(uint(sizeBytes-1) >> 10)
	b.pool = &bufferPools[sizeClass]
	if b.pooled, _ = b.pool.Get().(*[]byte); b.pooled == nil {
		b.pooled = new(make([]byte, 1024<<sizeClass))
	}
	b.bytes = (*b.pooled)[:sizeBytes]
}

func (b *bufferedBody) release() {
	if b.pool != nil {
		clear(b.bytes)
		b.pool.Put(b.pooled)
	}
}

// bufferSmallBody reads the body if it is known not to exceed maxBufferedBytes.
func (x *exchange) bufferSmallBody() error {
	length := x.request.ContentLength
	if x.body.isPresent || x.form != nil || length < 0 || length > maxBufferedBytes {
		return nil
	}
	x.body.isPresent = true
	if x.body.bytes = x.request.BufferedBody; int64(len(x.body.bytes)) == length {
		return nil
	}
	x.body.allocate(int(length))
	if _, err := io.ReadFull(x.request.Body, x.body.bytes); err != nil {
		return classifyReadError(err)
	}
	return x.recheckAccessKey()
}

// bufferDocument reads a body of up to maxDocumentBytes.
func (x *exchange) bufferDocument() error {
	if err := x.bufferSmallBody(); err != nil || x.body.isPresent {
		return err
	}
	if x.request.ContentLength > maxDocumentBytes {
		return model.ErrDocumentTooLarge
	}
	document, err := x.readFromClient(io.LimitReader(x.request.Body, maxDocumentBytes+1))
	switch {
	case errors.Is(err, model.ErrSlowDown):
		return err
	case err != nil:
		return classifyReadError(err)
	case len(document) > maxDocumentBytes:
		return model.ErrDocumentTooLarge
	case int64(len(document)) < x.request.ContentLength:
		return model.ErrIncompleteBody
	}
	x.body = bufferedBody{isPresent: true, bytes: document}
	return x.recheckAccessKey()
}

// readDocument returns a verified XML or JSON payload, which is zeroed with the request.
func (x *exchange) readDocument() ([]byte, error) {
	if err := x.bufferDocument(); err != nil {
		return nil, err
	}
	verified, err := x.openPayload(nil)
	if err != nil {
		return nil, err
	}
	return x.request.Arena.ReadAll(verified)
}

// classifyReadError attributes a failed read of the body to the client.
func classifyReadError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, sigv4.ErrSignatureMismatch), errors.Is(err, sigv4.ErrMalformedChunk):
		return model.ClassifyError(err)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return model.ErrRequestTimeout
	}
	return model.ErrIncompleteBody
}
