package httpserver

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net/http/httputil"
)

// maxDiscardedBytes bounds the unread body that is skipped to keep a connection.
const maxDiscardedBytes = 256 << 10

// bodyReader reads the body of one request.
type bodyReader struct {
	source *bufio.Reader
	// awaitingClient is the client while it waits for "100 Continue".
	awaitingClient io.Writer
	// chunks decodes source if the body uses chunked transfer coding. Otherwise
	// the body ends after remainingBytes.
	chunks         io.Reader
	remainingBytes int64
	// err is io.EOF once source is at the start of the next request.
	err error
}

// start begins a body of contentLength bytes, or a chunked one if that is
// negative. It returns the whole body if that has already been received.
func (r *bodyReader) start(source *bufio.Reader, contentLength int64) (buffered []byte) {
	*r = bodyReader{source: source, remainingBytes: contentLength}
	if contentLength < 0 {
		r.chunks = httputil.NewChunkedReader(source)
	} else if contentLength <= int64(source.Buffered()) {
		buffered, _ = source.Peek(int(contentLength)) // Buffered bytes cannot fail.
	}
	return buffered
}

func (r *bodyReader) Read(buffer []byte) (count int, _ error) {
	switch r.sendContinue(); {
	case r.err != nil:
	case r.chunks != nil:
		if count, r.err = r.chunks.Read(buffer); errors.Is(r.err, io.EOF) {
			trailers, trailersErr := appendLines(nil, r.source)
			clear(trailers)
			r.err = cmp.Or(trailersErr, io.EOF)
		}
	case r.remainingBytes == 0:
		r.err = io.EOF
	default:
		count, r.err = r.source.Read(buffer[:min(int64(len(buffer)), r.remainingBytes)])
		if r.remainingBytes -= int64(count); r.remainingBytes > 0 && errors.Is(r.err, io.EOF) {
			r.err = io.ErrUnexpectedEOF
		}
	}
	return count, r.err
}

// sendContinue asks a client that is waiting for it to send the body.
func (r *bodyReader) sendContinue() {
	if r.awaitingClient != nil {
		_, r.err = io.WriteString(r.awaitingClient, "HTTP/1.1 100 Continue"+lineEnd+lineEnd)
		r.awaitingClient = nil
	}
}

// canDiscardRest predicts the result of discardRest. Of an accepted chunked body,
// a handler leaves at most the end marker unread.
func (r *bodyReader) canDiscardRest(isAccepted bool) bool {
	switch {
	case r.awaitingClient != nil:
		return false // The client may or may not send the body.
	case r.err != nil:
		return errors.Is(r.err, io.EOF)
	case r.chunks != nil:
		return isAccepted
	}
	return r.remainingBytes <= maxDiscardedBytes
}

// discardRest reports whether it has reached the start of the next request.
func (r *bodyReader) discardRest() bool {
	if r.chunks != nil {
		count, err := r.Read(make([]byte, 1))
		return count == 0 && errors.Is(err, io.EOF)
	}
	_, err := r.source.Discard(int(r.remainingBytes))
	return err == nil
}
