package httpserver

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime"

	"github.com/harbornote/shredstore/internal/api/sigv4"
)

const (
	// readBufferBytes holds the head and the body of a typical small write.
	readBufferBytes = 4 << 10
	// stackPaddingBytes keeps a quarter of a 16 KiB stack in use between requests.
	// Otherwise each garbage collection shrinks the stacks of idle connections,
	// which triples its duration (journal/heap-headroom.md).
	// The frames of a read and the runtime's guard make up the rest of that quarter.
	stackPaddingBytes = 3 << 10
)

// httpConnection is the HTTP state of a connection. Its memory has left the CPU's caches
// by the next request, so a typical request touches few allocations.
type httpConnection struct {
	server *Server
	socket connection
	// stream is socket, or the TLS connection above it.
	stream   io.ReadWriter
	tlsInput tlsInput
	reader   bufio.Reader
	// readBuffer is the memory of reader.
	readBuffer []byte
	head       []byte
	body       bodyReader
	request    Request
	response   Response
	early      earlyResponse

	initialResponseHeaders [8]sigv4.Field
	initialRequestHeaders  [16]sigv4.Field
	initialHead            [1024]byte
}

func (s *Server) newHTTPConnection(socket net.Conn) *httpConnection {
	created := &httpConnection{server: s}
	created.socket.Initialize(socket)
	created.socket.EnableArrivalTimes()
	created.socket.startPhase(false)
	created.stream = &created.socket
	if s.config.TLS != nil {
		created.tlsInput.connection = &created.socket
		created.stream = tls.Server(&created.tlsInput, s.config.TLS)
	}
	created.reader = *bufio.NewReaderSize(created.stream, readBufferBytes)
	empty, _ := created.reader.Peek(0) // Peeking at no bytes cannot fail.
	created.readBuffer = empty[:cap(empty)]
	created.head = created.initialHead[:0]
	created.request = Request{Headers: created.initialRequestHeaders[:0], Body: &created.body, Control: &created.socket, Early: created}
	created.response.Headers = created.initialResponseHeaders[:0]
	return created
}

// serveRequests returns once it has closed the connection.
func (s *httpConnection) serveRequests() {
	var stackPadding [stackPaddingBytes]byte
	defer runtime.KeepAlive(&stackPadding)
	defer s.socket.Close()
	defer func() { clear(s.tlsInput.memory) }()
	for {
		if _, err := s.reader.Peek(1); err != nil {
			return
		}
		s.request.ArrivedAt = s.socket.GetArrivalTime()
		s.socket.startPhase(true)
		if !s.serveRequest() || s.socket.isInterrupted.Load() {
			break
		}
		// Otherwise the buffer holds the start of a pipelined request.
		if s.reader.Buffered() == 0 {
			s.wipeInput()
		}
		s.socket.startPhase(false)
	}
	s.wipeInput()
	if secure, isSecure := s.stream.(*tls.Conn); isSecure && !s.socket.isInterrupted.Load() {
		_ = secure.CloseWrite() // The client may already have left.
	}
	s.socket.discardInput(s.readBuffer)
}

func (s *httpConnection) wipeInput() {
	receivedBytes := s.socket.receivedBytes
	clear(s.readBuffer[:min(receivedBytes, readBufferBytes)])
	s.socket.receivedBytes = 0
	if s.server.config.TLS != nil {
		clear(s.readBuffer) // A TLS record may have been received during an earlier request.
		s.tlsInput.staleBytes += receivedBytes
	}
}

// serveRequest reports whether the connection can carry another request.
func (s *httpConnection) serveRequest() bool {
	bodyBuffer := bodyBuffers.takeBuffer()
	s.response.Body = *bodyBuffer
	options, err := s.readRequest()
	s.early = earlyResponse{isChunked: !options.isVersion10}
	if err == nil {
		s.server.config.Handler.ServeRequest(s.socket.requestContext, &s.request, &s.response)
	} else {
		s.server.config.Handler.ServeProtocolError(err, &s.response)
	}
	isAccepted := s.response.Status < http.StatusMultipleChoices
	if isAccepted {
		// botocore misreads the next response if a success is not preceded by this.
		s.body.sendContinue()
	}
	closesConnection := err != nil || options.closesConnection || s.server.isDraining.Load() ||
		s.socket.isInterrupted.Load() || !s.body.canDiscardRest(isAccepted)
	if s.early.isStarted {
		closesConnection, err = true, s.finishEarlyResponse()
	} else {
		err = writeResponse(s.stream, &s.response, responseOptions{
			date: *s.server.date.Load(), isHead: s.request.Method == http.MethodHead, closesConnection: closesConnection,
		})
	}
	bodyBuffers.returnBuffer(bodyBuffer, s.response.Body)
	clear(s.response.Headers)
	s.response = Response{Headers: s.response.Headers[:0]}
	clear(s.head)
	s.request.Arena.Reset()
	return err == nil && !closesConnection && s.body.discardRest()
}

func (s *httpConnection) readRequest() (options connectionOptions, err error) {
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
		s.body.awaitingClient = s.stream
	}
	return options, nil
}
