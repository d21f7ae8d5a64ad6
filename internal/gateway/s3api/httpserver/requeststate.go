package httpserver

import (
	"bufio"
	"io"
	"net/http"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/sys/steps"
)

// readBufferBytes holds the head and the body of nearly every note.
const readBufferBytes = 16 << 10

// requestState is the memory of a request. An idle connection has none, so a new request gets the one that its
// processor has released last, which is still in the CPU's cache.
type requestState struct {
	connection *connection
	// stream is connection, or the TLS connection above it.
	stream io.ReadWriter
	reader bufio.Reader
	// readBuffer is the memory of reader. Beyond readBytes it is zero.
	readBuffer []byte
	readBytes  int
	head       []byte
	// isPipelined means that the request arrived before the previous one ended, and so has waited for that.
	isPipelined bool
	// options and readErr are the results of readRequest.
	options       connectionOptions
	readErr       error
	body          bodyReader
	request       Request
	response      Response
	early         earlyResponse
	step          steps.Context
	finishRequest func(*requestState) (isReusable bool)

	initialResponseHeaders [8]sigv4.Field
	initialRequestHeaders  [16]sigv4.Field
	initialHead            [1024]byte
}

func (s *Server) takeState(c *connection) *requestState {
	state, isPooled := s.states.Get().(*requestState)
	if !isPooled {
		state = newRequestState()
	}
	state.connection, state.stream, state.request.Control, c.state = c, c.getStream(), c, state
	return state
}

func newRequestState() *requestState {
	created := new(requestState)
	created.reader = *bufio.NewReaderSize(created, readBufferBytes)
	empty, _ := created.reader.Peek(0) // Peeking at no bytes cannot fail.
	created.readBuffer = empty[:cap(empty)]
	created.head = created.initialHead[:0]
	created.request = Request{Headers: created.initialRequestHeaders[:0], Body: &created.body, Early: created}
	created.response.Headers = created.initialResponseHeaders[:0]
	return created
}

// release requires that wipeInput has followed the last read.
func (s *requestState) release() {
	c := s.connection
	s.reader.Reset(s)
	s.isPipelined = false
	s.connection, s.stream, s.request.Control, c.state = nil, nil, nil, nil
	c.server.states.Put(s)
}

// Read is the source of s.reader.
func (s *requestState) Read(buffer []byte) (int, error) {
	count, err := s.stream.Read(buffer)
	s.readBytes += count
	return count, err
}

func (s *requestState) wipeInput() {
	clear(s.readBuffer[:min(s.readBytes, readBufferBytes)])
	s.readBytes = 0
	if secure := s.connection.secure; secure != nil {
		secure.input.markStale()
	}
}

// serveRequest blocks.
func (s *requestState) serveRequest() (isReusable bool) {
	s.beginRequest()
	return s.answerRequest()
}

func (s *requestState) beginRequest() {
	s.options, s.readErr = s.readRequest()
	s.early = earlyResponse{isChunked: !s.options.isVersion10}
}

func (s *requestState) readRequest() (options connectionOptions, err error) {
	s.request.Method = ""
	if s.head, err = appendLines(s.head[:0], &s.reader); err == nil && len(s.head) == 0 && !s.connection.hasSkippedLineEnd {
		s.head, err = appendLines(s.head, &s.reader) // The CRLF of skipLineEnd has arrived in two parts.
	}
	if s.connection.hasSkippedLineEnd = false; err != nil {
		return options, err
	}
	if s.request.ArrivedAt = s.connection.arrivedAt; s.isPipelined {
		s.request.ArrivedAt = time.Time{}
	}
	if options, err = parseHead(s.head, &s.request); err != nil {
		return options, err
	}
	if length := s.request.ContentLength; length > int64(s.reader.Buffered()) && length <= readBufferBytes && !s.connection.mayBlock {
		_, _ = s.reader.Peek(int(length)) // The body's reader meets any error again.
	}
	s.request.BufferedBody = s.body.start(&s.reader, s.request.ContentLength)
	if options.expectsContinue {
		s.body.awaitingClient = s.stream
	}
	return options, nil
}

// answerRequest follows beginRequest, and blocks.
func (s *requestState) answerRequest() (isReusable bool) {
	if handler := s.connection.server.config.Handler; s.readErr == nil {
		handler.ServeRequest(s.connection.requestContext, &s.request, &s.response)
	} else {
		handler.ServeProtocolError(s.readErr, &s.response)
	}
	return s.sendResponse()
}

// sendResponse reports whether the connection can carry another request.
func (s *requestState) sendResponse() (isReusable bool) {
	c := s.connection
	time.Sleep(s.response.Delay)
	isAccepted := s.response.Status < http.StatusMultipleChoices
	if isAccepted {
		// botocore misreads the next response if a success is not preceded by this.
		s.body.sendContinue()
	}
	closesConnection := s.readErr != nil || s.options.closesConnection || c.server.isDraining.Load() ||
		c.isInterrupted.Load() || !s.body.canDiscardRest(isAccepted)
	var err error
	if s.early.isStarted {
		closesConnection, err = true, s.finishEarlyResponse()
	} else {
		err = writeResponse(s.stream, &s.response, responseOptions{
			date: c.server.getDate(), isHead: s.request.Method == http.MethodHead, closesConnection: closesConnection,
		})
	}
	clear(s.response.Headers)
	s.response = Response{Headers: s.response.Headers[:0], Body: recycleBody(s.response.Body)}
	clear(s.head)
	s.request.Arena.Reset()
	return err == nil && !closesConnection && s.body.discardRest() && !c.isInterrupted.Load()
}

// endRequest follows a response after which the connection is reusable.
func (s *requestState) endRequest() {
	// Otherwise the buffer holds the start of a pipelined request.
	if s.reader.Buffered() == 0 {
		s.wipeInput()
	}
	s.connection.startPhase(false)
	s.isPipelined = true
}
