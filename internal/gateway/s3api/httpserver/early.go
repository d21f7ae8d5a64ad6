package httpserver

import (
	"io"
	"net/http"
	"strconv"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// EarlyWriter sends the start of a 200 response while its handler still runs. It may be called from any goroutine, one
// call at a time, after the last read of the request's body and before the handler returns.
type EarlyWriter interface {
	// WriteEarly sends text, which is not empty. The first call sends the status and headers too. From then on,
	// Response.Body is the remainder of the body, and the other fields of the Response are not sent.
	WriteEarly(headers []sigv4.Field, text string) error
}

// earlyResponse is the state of EarlyWriter for one request.
type earlyResponse struct {
	isStarted bool
	// isChunked is false for HTTP/1.0, where closing the connection ends the body.
	isChunked bool
	err       error
}

func (s *requestState) WriteEarly(headers []sigv4.Field, text string) error {
	buffer := takeOutputBuffer()
	output := *buffer
	if !s.early.isStarted {
		s.early.isStarted = true
		s.body.sendContinue()
		head := Response{Status: http.StatusOK, Headers: headers}
		if s.early.isChunked {
			head.AddHeader("Transfer-Encoding", "chunked")
		}
		// A shutdown may begin before the response ends, and could then no longer be announced.
		output = appendResponseHead(output, &head, -1, responseOptions{date: s.connection.server.getDate(), closesConnection: true})
	}
	output = s.early.appendChunk(output, text)
	defer returnOutputBuffer(buffer, output)
	return s.early.write(s.stream, output)
}

// finishEarlyResponse sends the remainder of a response that WriteEarly has started.
func (s *requestState) finishEarlyResponse() error {
	if s.response.Release != nil {
		defer s.response.Release()
	}
	buffer := takeOutputBuffer()
	output := s.early.appendChunk(*buffer, wipe.AliasString(s.response.Body))
	if len(s.response.Body) > 0 {
		output = s.early.appendChunk(output, "")
	}
	defer returnOutputBuffer(buffer, output)
	return s.early.write(s.stream, output)
}

// appendChunk appends the last chunk if text is empty.
func (e *earlyResponse) appendChunk(output []byte, text string) []byte {
	if !e.isChunked {
		return wipe.Append(output, text)
	}
	output = wipe.Append(output, strconv.FormatInt(int64(len(text)), 16)+lineEnd)
	return wipe.Append(wipe.Append(output, text), lineEnd)
}

func (e *earlyResponse) write(client io.Writer, output []byte) error {
	if e.err == nil {
		_, e.err = client.Write(output)
	}
	return e.err
}
