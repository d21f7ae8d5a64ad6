package httpserver

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"github.com/valyala/fasthttp"

	"github.com/harbornote/shredstore/internal/gateway/sigv4"
)

const (
	// maxPooledBodyBytes bounds the response buffers that are kept for reuse.
	maxPooledBodyBytes = 512 << 10
	// stackPaddingBytes keeps a quarter of a 16 KiB stack in use between requests.
	// Otherwise each garbage collection shrinks the stacks of idle connections,
	// which triples its duration (journal/heap-headroom.md).
	stackPaddingBytes = 3 << 10
)

var bodyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// session is a connection as fasthttp sees it, above TLS, with the memory that
// its requests reuse.
type session struct {
	net.Conn
	socket      *connection
	request     Request
	response    Response
	body        bodyReader
	headerNames []byte
	// bodyBuffer is the pool entry of response.Body while that is being sent.
	bodyBuffer *[]byte
}

func (s *Server) newProtocolServer() *fasthttp.Server {
	return &fasthttp.Server{
		Handler:      s.serveRequest,
		ErrorHandler: s.serveProtocolError,
		ConnState:    trackState,
		// fasthttp's messages quote requests, which are user data.
		Logger:         log.New(io.Discard, "", 0),
		Concurrency:    s.config.MaxConnections,
		ReadBufferSize: MaxHeadBytes,
		// With streaming, this only bounds what is read before the handler runs.
		MaxRequestBodySize:           1,
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		LazyRequestTime:              true,
		NoDefaultContentType:         true,
		NoDefaultServerHeader:        true,
	}
}

func (s *Server) serveConnection(socket *connection) {
	var stackPadding [stackPaddingBytes]byte
	defer runtime.KeepAlive(&stackPadding)
	current := &session{Conn: socket, socket: socket}
	if s.config.TLS != nil {
		current.Conn = tls.Server(socket, s.config.TLS)
	}
	_ = s.protocol.ServeConn(current) // The error is the client's, and may quote user data.
}

func trackState(conn net.Conn, state fasthttp.ConnState) {
	current, _ := conn.(*session)
	if state == fasthttp.StateActive || state == fasthttp.StateIdle {
		current.socket.startPhase(state == fasthttp.StateActive)
	}
	if state == fasthttp.StateIdle {
		current.socket.hasUnreadBody = false
		current.releaseResponse()
		if current.socket.isInterrupted.Load() {
			current.socket.InterruptRead() // No further request could be answered.
		}
	}
}

func (s *Server) serveRequest(exchange *fasthttp.RequestCtx) {
	current, _ := exchange.Conn().(*session)
	current.readRequest(&exchange.Request)
	s.config.Handler.ServeRequest(current.socket.requestContext, &current.request, current.prepareResponse())
	current.writeResponse(exchange)
	current.socket.hasUnreadBody = current.body.remainingBytes != 0
	if s.isDraining.Load() || current.socket.isInterrupted.Load() {
		exchange.SetConnectionClose()
	}
}

func (s *Server) serveProtocolError(exchange *fasthttp.RequestCtx, err error) {
	current, _ := exchange.Conn().(*session)
	if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
		err = ErrHeadTooLarge
	} else if current.socket.isInterrupted.Load() {
		err = os.ErrDeadlineExceeded
	}
	s.config.Handler.ServeProtocolError(err, current.prepareResponse())
	current.writeResponse(exchange)
	current.socket.hasUnreadBody = true
}

func (s *session) readRequest(source *fasthttp.Request) {
	headers, names := s.request.Headers[:0], s.headerNames[:0]
	for name, value := range source.Header.All() {
		start := len(names)
		names = append(names, name...)
		lowerASCII(names[start:])
		headers = append(headers, sigv4.Field{Name: aliasString(names[start:]), Value: aliasString(value)})
	}
	s.headerNames = names
	s.body = bodyReader{source: source.BodyStream()}
	if s.body.source != nil {
		s.body.remainingBytes = int64(source.Header.ContentLength())
	}
	s.request = Request{
		Method:        aliasString(source.Header.Method()),
		Target:        aliasString(source.Header.RequestURI()),
		Headers:       headers,
		ContentLength: s.body.remainingBytes,
		Body:          &s.body,
		Control:       s.socket,
	}
}

func (s *session) prepareResponse() *Response {
	s.bodyBuffer, _ = bodyBuffers.Get().(*[]byte)
	s.response = Response{Headers: s.response.Headers[:0], Body: (*s.bodyBuffer)[:0]}
	return &s.response
}

func (s *session) releaseResponse() {
	if s.bodyBuffer != nil && cap(s.response.Body) <= maxPooledBodyBytes {
		*s.bodyBuffer = s.response.Body
		bodyBuffers.Put(s.bodyBuffer)
	}
	s.bodyBuffer, s.response.Body, s.response.Stream = nil, nil, nil
}

func (s *session) writeResponse(exchange *fasthttp.RequestCtx) {
	target := &exchange.Response
	// Clients report the names of user metadata in the case that they receive.
	target.Header.DisableNormalizing()
	target.SetStatusCode(s.response.Status)
	for _, header := range s.response.Headers {
		target.Header.Add(header.Name, header.Value)
	}
	switch {
	case s.response.Stream != nil:
		target.SetBodyStream(writeOnlyStream{s.response.Stream}, int(s.response.ContentLength))
	case exchange.IsHead():
		target.Header.SetContentLength(int(s.response.ContentLength))
	case len(s.response.Body) > 0:
		target.SetBodyRaw(s.response.Body)
	}
}

// bodyReader tracks whether a request body has been read to its end.
type bodyReader struct {
	source io.Reader
	// remainingBytes is negative while the end of a chunked body is unknown.
	remainingBytes int64
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if r.remainingBytes == 0 {
		return 0, io.EOF
	}
	count, err := r.source.Read(buffer)
	r.remainingBytes -= int64(count)
	if errors.Is(err, io.EOF) {
		r.remainingBytes = 0
	}
	return count, err
}

// writeOnlyStream gives a Stream the Read method that fasthttp requires, and
// does not call when there is a WriteTo.
type writeOnlyStream struct{ Stream }

func (writeOnlyStream) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

func lowerASCII(text []byte) {
	for index, character := range text {
		if character >= 'A' && character <= 'Z' {
			text[index] += 'a' - 'A'
		}
	}
}

func aliasString(buffer []byte) string { return unsafe.String(unsafe.SliceData(buffer), len(buffer)) }
