// Package httpconn exchanges pre-encoded HTTP/1.1 requests over keep-alive
// connections, one request at a time per connection, at a fraction of the CPU
// cost of net/http. Conn blocks and supports TLS; Multiplexer serves thousands
// of plain TCP connections from one goroutine.
package httpconn

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

const (
	maxHeadBytes = 64 << 10
	// MaxBodyBytes is the size limit of a response body.
	MaxBodyBytes = 256 << 20
)

var (
	errIncomplete = errors.New("incomplete response")

	lineEnd = []byte("\r\n")
	headEnd = []byte("\r\n\r\n")
)

// Response is a complete response. Its slices alias the connection's buffer.
type Response struct {
	StatusCode int
	// ETag excludes the quotes.
	ETag []byte
	Body []byte

	closesConnection bool
	isChunked        bool
	contentLength    int
}

// parseResponse decodes data, which holds everything received since the request.
// It returns errIncomplete if more must be read; isEOF says that nothing will follow.
func parseResponse(data []byte, isEOF bool) (Response, error) {
	var response Response
	head, rest, hasHead := bytes.Cut(data, headEnd)
	err := errIncomplete
	switch {
	case len(head) > maxHeadBytes || len(rest) > 2*MaxBodyBytes:
		err = fmt.Errorf("response of %d bytes exceeds the size limit", len(data))
	case hasHead:
		if err = response.parseHead(head); err == nil {
			err = response.parseBody(rest, isEOF)
		}
	}
	if isEOF && errors.Is(err, errIncomplete) {
		err = io.ErrUnexpectedEOF
	}
	response.closesConnection = response.closesConnection || isEOF
	return response, err
}

func (r *Response) parseHead(head []byte) error {
	const codeStart, codeEnd = len("HTTP/1.1 "), len("HTTP/1.1 200")
	line, head := cutLine(head)
	if len(line) < codeEnd || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return fmt.Errorf("malformed status line %.40q", line)
	}
	r.contentLength, r.closesConnection = -1, bytes.HasPrefix(line, []byte("HTTP/1.0"))
	var err error
	r.StatusCode, err = strconv.Atoi(string(line[codeStart:codeEnd]))
	for err == nil && len(head) > 0 {
		switch line, head = cutLine(head); {
		case isHeader(line, "Content-Length"):
			r.contentLength, err = strconv.Atoi(string(getHeaderValue(line)))
		case isHeader(line, "Etag"):
			r.ETag = bytes.Trim(getHeaderValue(line), `"`)
		case isHeader(line, "Transfer-Encoding"):
			r.isChunked = bytes.EqualFold(getHeaderValue(line), []byte("chunked"))
		case isHeader(line, "Connection"):
			r.closesConnection = bytes.EqualFold(getHeaderValue(line), []byte("close"))
		}
	}
	if r.StatusCode == http.StatusNoContent || r.StatusCode == http.StatusNotModified {
		r.contentLength = 0
	}
	return err
}

// cutLine returns the first line of text without its LF, and the text after it.
func cutLine(text []byte) (line, rest []byte) {
	if length := bytes.IndexByte(text, '\n'); length >= 0 {
		return text[:length], text[length+1:]
	}
	return text, nil
}

func isHeader(line []byte, name string) bool {
	return len(line) > len(name) && line[len(name)] == ':' && bytes.EqualFold(line[:len(name)], []byte(name))
}

func getHeaderValue(line []byte) []byte { return bytes.TrimSpace(line[bytes.IndexByte(line, ':')+1:]) }

func (r *Response) parseBody(data []byte, isEOF bool) error {
	switch {
	case r.isChunked:
		// The first pass checks completeness, because the second overwrites data.
		if err := visitChunks(data, func([]byte) {}); err != nil {
			return err
		}
		r.Body = data[:0]
		return visitChunks(data, func(chunk []byte) { r.Body = append(r.Body, chunk...) })
	case r.contentLength < 0 && !isEOF, len(data) < r.contentLength:
		return errIncomplete
	case r.contentLength >= 0 && len(data) > r.contentLength:
		return fmt.Errorf("received %d body bytes with Content-Length %d", len(data), r.contentLength)
	}
	r.Body = data
	return nil
}

func visitChunks(data []byte, visit func(chunk []byte)) error {
	for {
		line, rest, hasLine := bytes.Cut(data, lineEnd)
		if !hasLine {
			return errIncomplete
		}
		digits, _, _ := bytes.Cut(line, []byte(";"))
		size, err := strconv.ParseUint(string(digits), 16, 31)
		switch {
		case err != nil:
			return fmt.Errorf("malformed chunk size %.40q", line)
		case size == 0 && bytes.HasSuffix(data, headEnd):
			return nil
		case size == 0 || len(rest) < int(size)+len(lineEnd):
			return errIncomplete
		}
		visit(rest[:size])
		data = rest[int(size)+len(lineEnd):]
	}
}
