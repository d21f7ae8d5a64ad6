package httpserver

import (
	"context"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// blockingHandler holds the event loop or the worker of each request for /block until released is closed.
type blockingHandler struct {
	echoHandler
	blocked, released chan struct{}
}

func (h blockingHandler) ServeRequest(ctx context.Context, request *Request, response *Response) {
	if request.Target == "/block" {
		h.blocked <- struct{}{}
		<-h.released
	}
	h.echoHandler.ServeRequest(ctx, request, response)
}

// starvedServer has one client, and accepted is the server's side of its connection.
type starvedServer struct {
	handler  blockingHandler
	address  string
	client   net.Conn
	accepted *connection
	release  func()
}

func startStarvedServer(t *testing.T) *starvedServer {
	handler := blockingHandler{blocked: make(chan struct{}), released: make(chan struct{})}
	server, address := startServer(t, handler)
	s := &starvedServer{handler: handler, address: address, release: sync.OnceFunc(func() { close(handler.released) })}
	s.client = testutil.RequireValue(net.Dial("tcp", address))
	t.Cleanup(func() {
		s.release()
		_ = s.client.Close()
	})
	testutil.WaitUntil(t, testTimeout, "the server has the connection", func() bool { return server.CountConnections() == 1 })
	s.accepted = server.listConnections()[0]
	return s
}

// blockEventLoops relies on successive connections going to successive loops.
func (s *starvedServer) blockEventLoops(t *testing.T) {
	for range runtime.GOMAXPROCS(0) {
		sendRequest(t, s.address, "/block")
		<-s.handler.blocked
	}
}

// exceedTimeouts takes one sample that is longer than the idle and client timeouts, and then releases the server.
func (s *starvedServer) exceedTimeouts() {
	s.accepted.checkTimeouts(time.Hour, timeouts{idle: time.Minute, client: time.Minute, toleratedLag: time.Minute, stall: 2 * time.Hour})
	s.release()
}

func TestUnreadInputDoesNotCountAgainstTheClient(t *testing.T) {
	const head, body = putHead + "Content-Length: 4\r\n\r\n", "body"
	for name, parts := range map[string][]string{
		"idle connection": {"", head + body}, "head": {putHead, head[len(putHead):] + body}, "body": {head, body},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStarvedServer(t)
			if parts[0] != "" {
				testutil.RequireValue(io.WriteString(s.client, parts[0]))
				testutil.WaitUntil(t, testTimeout, "a worker awaits input", s.accepted.isReading.Load)
			}
			s.blockEventLoops(t)
			testutil.RequireValue(io.WriteString(s.client, parts[1]))
			testutil.WaitUntil(t, testTimeout, "the kernel has the input", func() bool {
				// A worker that had not blocked yet reads the input without its loop.
				return s.accepted.isSocketReady(unix.POLLIN) || s.accepted.progress.Load() >= int64(len(head+body))
			})
			s.exceedTimeouts()
			if actual := readResponseBody(t, s.client); actual != body {
				t.Errorf("response body = %q, expected %q", actual, body)
			}
		})
	}
}

// The flag isWriting stands for a writer that has not run since its client acknowledged everything.
func TestWritableSocketDoesNotCountAgainstTheClient(t *testing.T) {
	s := startStarvedServer(t)
	testutil.RequireValue(io.WriteString(s.client, "GET /block HTTP/1.1\r\nHost: a\r\n\r\n"))
	<-s.handler.blocked
	s.accepted.isWriting.Store(true)
	if s.exceedTimeouts(); s.accepted.isInterrupted.Load() {
		t.Error("isInterrupted = true, expected false while the socket is writable")
	}
}
