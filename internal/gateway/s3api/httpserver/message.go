// Package httpserver is the gateway's HTTP/1.1 and HTTPS front end. It owns the
// connections: their limit, their timeouts and their graceful shutdown. It refuses
// ambiguous framing, sends "100 Continue" only when the handler reads the body, and
// zeroes its buffers after each request. journal/http-front-end.md explains why it
// uses no HTTP server library.
package httpserver

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/sys/prefetch"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// MaxHeadBytes bounds the request line and the headers together.
const MaxHeadBytes = 16 << 10

// ErrHeadTooLarge means that a request exceeds MaxHeadBytes.
var ErrHeadTooLarge = errors.New("request head too large")

// ErrReadInterrupted means that the server has stopped reading a request for a reason of its own:
// Control.InterruptRead, or the connection limit. The client has kept within Config.ClientTimeout.
var ErrReadInterrupted = errors.New("the server has interrupted the read of the request")

// Handler answers requests. Its methods are called concurrently.
type Handler interface {
	// ServeRequest fills in response, which is empty. If ctx is a *steps.Context, the whole body has arrived, and after
	// an interrupted step the call is repeated with request and response as that step has left them.
	ServeRequest(ctx context.Context, request *Request, response *Response)
	// ServeProtocolError fills in the response to a request that could not be
	// read. err matches ErrHeadTooLarge, io.ErrUnexpectedEOF, ErrReadInterrupted or
	// os.ErrDeadlineExceeded, or else the request is malformed.
	ServeProtocolError(err error, response *Response)
}

// Request is an HTTP request. Its strings alias buffers that are zeroed
// once the response has been sent.
type Request struct {
	Method string
	// Target is the path and query, as sent.
	Target string
	// Headers has names in lower case, and includes "host".
	Headers []sigv4.Field
	// ContentLength is negative if the body uses chunked transfer coding.
	ContentLength int64
	// LacksFraming reports a PUT or POST with neither Content-Length nor
	// Transfer-Encoding. Its body is empty, and its connection is closed.
	LacksFraming bool
	// Body fails with io.ErrUnexpectedEOF if it is truncated, with os.ErrDeadlineExceeded
	// if the client has exceeded Config.ClientTimeout, and with ErrReadInterrupted.
	Body io.Reader
	// BufferedBody, unless empty, is the whole content of Body, which arrived with
	// the head.
	BufferedBody []byte
	Control      Control
	// Early is nil if the server cannot start a response early.
	Early EarlyWriter
	// ArrivedAt is when the machine received the end of the head, on the operating system's wall clock. It is zero if
	// that is unknown, and for a pipelined request.
	ArrivedAt time.Time
	// Arena is reset once the response has been sent.
	Arena wipe.Arena
	// HandlerState is for the Handler. It stays with the Request, which later requests reuse.
	HandlerState prefetch.Target
}

// Control acts on a request in flight, from any goroutine.
type Control interface {
	// InterruptRead makes reads of the body fail with ErrReadInterrupted once they reach the network.
	InterruptRead()
	// InterruptWrite makes writes of the response fail.
	InterruptWrite()
	// ReportProgress restarts the stall timeout of the request's context, as progress.Report does.
	ReportProgress()
	// GetInputAge returns the time since the kernel last received data from the client, or zero if that is unknown.
	GetInputAge() time.Duration
	// HasClientClosed reports whether the client has closed at least its side of the connection.
	HasClientClosed() bool
	// SetMonitor replaces the request's Monitor, and waits for a running call of the previous one.
	// The handler must set it to nil before it returns.
	SetMonitor(monitor Monitor)
	// RemoteAddr is as for a net.Conn.
	RemoteAddr() net.Addr
}

// Monitor lets a handler that is blocked react to a condition, without a timer for each request.
type Monitor interface {
	// CheckRequest is called four times a second. It must not block or call SetMonitor.
	CheckRequest()
}

// Response is an HTTP response.
type Response struct {
	Status int
	// Headers excludes Content-Length. Names are sent in the case given.
	Headers []sigv4.Field
	// Body is a reused buffer to append to with wipe.Append. It is zeroed once sent.
	Body []byte
	// BorrowedBody, unless nil, replaces Body. The server does not zero it, so it usually belongs to Request.Arena.
	BorrowedBody []byte
	// Stream, if set, replaces Body. It is always closed.
	Stream Stream
	// ContentLength is the length of Stream, or that reported for a HEAD request.
	ContentLength int64
	// Delay is how long the server holds the response back.
	Delay time.Duration
	// Release, unless nil, is called once the response has been sent or has failed.
	Release func()
}

// Stream is a response body that is produced while it is sent. An error from
// WriteTo aborts the connection.
type Stream interface {
	io.WriterTo
	io.Closer
}

// AddHeader appends a header.
func (r *Response) AddHeader(name, value string) {
	r.Headers = append(r.Headers, sigv4.Field{Name: name, Value: value})
}
