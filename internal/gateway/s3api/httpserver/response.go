package httpserver

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/harbornote/shredstore/internal/sys/bufferpool"
	"github.com/harbornote/shredstore/internal/sys/bytescan"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	// maxPooledBytes bounds the buffers that are kept for reuse.
	maxPooledBytes = 512 << 10
	// maxCopiedBodyBytes is the largest body that shares a write with its head.
	maxCopiedBodyBytes = 64 << 10
)

// outputBuffers holds the empty *[]byte in which responses are encoded.
var outputBuffers = sync.Pool{New: func() any { return new([]byte) }}

// smallBodyBytes is the size above which a body takes a buffer from package bufferpool.
const smallBodyBytes = 16 << 10

// GrowBody is wipe.Grow for a slice that becomes Response.Body.
func GrowBody(body []byte, extraBytes int) []byte {
	requiredBytes := len(body) + extraBytes
	if requiredBytes <= max(cap(body), smallBodyBytes) {
		return wipe.Grow(body, extraBytes)
	}
	// Few sizes keep the pools short.
	grown := bufferpool.Get((requiredBytes/maxCopiedBodyBytes + 1) * maxCopiedBodyBytes)[:len(body)]
	copy(grown, body)
	clear(body)
	return grown
}

// recycleBody zeroes a Response.Body, and returns that of the next response. Thousands of requests wait at once, so
// their buffers must stay small.
func recycleBody(body []byte) []byte {
	if clear(body); cap(body) <= smallBodyBytes {
		return body[:0]
	}
	bufferpool.Put(body)
	return nil
}

func takeOutputBuffer() *[]byte { return outputBuffers.Get().(*[]byte) }

// returnOutputBuffer zeroes and keeps grown, which was appended to *buffer.
func returnOutputBuffer(buffer *[]byte, grown []byte) {
	clear(grown)
	if cap(grown) <= maxPooledBytes {
		*buffer = grown[:0]
	} else {
		bufferpool.Put(grown)
	}
	outputBuffers.Put(buffer)
}

// responseOptions is what the server, and not the handler, decides about a response.
type responseOptions struct {
	date                     string
	isHead, closesConnection bool
}

// writeResponse sends response and closes its stream.
func writeResponse(client io.Writer, response *Response, options responseOptions) error {
	body, stream := response.Body, response.Stream
	if response.BorrowedBody != nil {
		body = response.BorrowedBody
	}
	length := int64(len(body))
	if stream != nil {
		defer stream.Close()
	}
	if response.Release != nil {
		defer response.Release()
	}
	switch {
	case response.Status == http.StatusNoContent || response.Status == http.StatusNotModified:
		body, stream, length = nil, nil, -1
	case options.isHead:
		body, stream, length = nil, nil, response.ContentLength
	case stream != nil:
		body, length = nil, response.ContentLength
	}
	buffer := takeOutputBuffer()
	output := appendResponseHead(*buffer, response, length, options)
	if len(body) <= maxCopiedBodyBytes {
		output, body = wipe.Append(output, body), nil
	}
	_, err := client.Write(output)
	returnOutputBuffer(buffer, output)
	switch {
	case err != nil:
	case stream != nil:
		err = writeStream(client, stream, length)
	case len(body) > 0:
		_, err = client.Write(body)
	}
	return err
}

func writeStream(client io.Writer, stream Stream, length int64) error {
	written, err := stream.WriteTo(client)
	if written != length {
		return cmp.Or(err, fmt.Errorf("stream wrote %d bytes, expected %d", written, length))
	}
	return err
}

// appendResponseHead omits Content-Length if length is negative.
func appendResponseHead(buffer []byte, response *Response, length int64, options responseOptions) []byte {
	buffer = strconv.AppendInt(append(buffer, "HTTP/1.1 "...), int64(response.Status), 10)
	buffer = append(append(buffer, ' '), http.StatusText(response.Status)...)
	buffer = append(append(buffer, lineEnd+"Date: "...), options.date...)
	if length >= 0 {
		buffer = strconv.AppendInt(append(buffer, lineEnd+"Content-Length: "...), length, 10)
	}
	if options.closesConnection {
		buffer = append(buffer, lineEnd+"Connection: close"...)
	}
	for _, header := range response.Headers {
		buffer = wipe.Grow(buffer, len(lineEnd+": "+lineEnd+lineEnd)+len(header.Name)+len(header.Value))
		buffer = append(append(append(buffer, lineEnd...), header.Name...), ": "...)
		if bytescan.HasControl(header.Value) {
			header.Value = lineBreakRemover.Replace(header.Value)
		}
		buffer = append(buffer, header.Value...)
	}
	return append(buffer, lineEnd+lineEnd...)
}

// lineBreakRemover keeps a value within its header. Handlers refuse such values.
var lineBreakRemover = strings.NewReplacer("\r", " ", "\n", " ")
