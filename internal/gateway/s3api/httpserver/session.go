package httpserver

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"

	"github.com/harbornote/shredstore/internal/gateway/sigv4"
)

// readBufferBytes holds the head and the body of a typical small write.
const readBufferBytes = 4 << 10

// session is the HTTP state of a connection. Its memory has left the CPU's caches
// by the next request, so all that a typical request touches is one allocation.
type session struct {
	server *Server
	socket connection
	// stream is socket, or the TLS connection above it.
	stream   io.ReadWriter
	reader   bufio.Reader
	head     []byte
	body     bodyReader
	request  Request
	response Response

	initialResponseHeaders [6]sigv4.Field
	initialRequestHeaders  [16]sigv4.Field
	initialHead            [1024]byte
}

func (s *Server) newSession(socket net.Conn) *session {
	created := &session{server: s}
	created.socket.initialize(socket)
	created.socket.startPhase(false)
	if created.stream = &created.socket; s.config.TLS != nil {
		created.stream = tls.Server(&created.socket, s.config.TLS)
	}
	created.reader = *bufio.NewReaderSize(created.stream, readBufferBytes)
	created.head = created.initialHead[:0]
	created.request = Request{Headers: created.initialRequestHeaders[:0], Body: &created.body, Control: &created.socket}
	created.response.Headers = created.initialResponseHeaders[:0]
	return created
}

// serveRequests returns once it has closed the connection.
func (s *session) serveRequests() {
	defer s.socket.Close()
	for {
		if _, err := s.reader.Peek(1); err != nil {
			return
		}
		s.socket.startPhase(true)
		if !s.serveRequest() || s.socket.isInterrupted.Load() {
			break
		}
		s.socket.startPhase(false)
	}
	if secure, isSecure := s.stream.(*tls.Conn); isSecure && !s.socket.isInterrupted.Load() {
		_ = secure.CloseWrite() // The client may already have left.
	}
	s.socket.discardInput()
}

// serveRequest reports whether the connection can carry another request.
func (s *session) serveRequest() bool {
	bodyBuffer := bodyBuffers.takeBuffer()
	s.response.Body = *bodyBuffer
	options, err := s.readRequest()
	if err == nil {
		s.server.config.Handler.ServeRequest(s.socket.requestContext, &s.request, &s.response)
	} else {
		s.server.config.Handler.ServeProtocolError(err, &s.response)
	}
	closesConnection := err != nil || options.closesConnection || s.server.isDraining.Load() || s.socket.isInterrupted.Load() ||
		!s.body.canDiscardRest(s.response.Status < http.StatusMultipleChoices)
	err = writeResponse(s.stream, &s.response, responseOptions{
		date: *s.server.date.Load(), isHead: s.request.Method == http.MethodHead, closesConnection: closesConnection,
	})
	bodyBuffers.returnBuffer(bodyBuffer, s.response.Body)
	s.response = Response{Headers: s.response.Headers[:0]}
	return err == nil && !closesConnection && s.body.discardRest()
}

func (s *session) readRequest() (options connectionOptions, err error) {
	s.request.Method = ""
	if s.head, err = appendLines(s.head[:0], &s.reader); err == nil && len(s.head) == 0 {
		s.head, err = appendLines(s.head, &s.reader) // Some clients end a body with an extra CRLF.
	}
	if err != nil {
		return options, err
	}
	if options, err = parseHead(s.head, &s.request); err != nil {
		return options, err
	}
	s.request.BufferedBody = s.body.start(&s.reader, s.request.ContentLength)
	if options.expectsContinue {
		_, err = io.WriteString(s.stream, "HTTP/1.1 100 Continue"+lineEnd+lineEnd)
	}
	return options, err
}
