package eventloop_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/eventloop"
	"github.com/harbornote/shredstore/internal/sys/rawsocket"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const testTimeout = 20 * time.Second

// testConn passes each call of its Handler to a function, on the loop.
type testConn struct {
	eventloop.Conn
	handleInput, handleResumption func()
}

func (*testConn) Prefetch(int)        {}
func (c *testConn) HandleInput()      { c.handleInput() }
func (c *testConn) HandleResumption() { c.handleResumption() }

// echoInput answers what has arrived, and releases the connection.
func (c *testConn) echoInput() {
	var buffer [16]byte
	count, _, err := c.ReadIfReady(buffer[:])
	if err == nil {
		_, err = c.TryWrite(buffer[:count])
	}
	if err == nil || errors.Is(err, eventloop.ErrWouldBlock) {
		c.Release()
	} else {
		_ = c.Close()
	}
}

type testServer struct {
	t        *testing.T
	group    *eventloop.Group
	listener net.Listener
}

// startServer starts one loop.
func startServer(t *testing.T) *testServer {
	server := &testServer{t, testutil.RequireValue(eventloop.StartGroup(1, rawsocket.NewPoller)), testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { testutil.RequireNoError(t, errors.Join(server.group.Stop(), server.listener.Close())) })
	return server
}

// addConn returns both ends of a connection that echoes. The caller owns served.
func (s *testServer) addConn() (client *net.TCPConn, served *testConn) {
	client = testutil.RequireValue(net.Dial("tcp", s.listener.Addr().String())).(*net.TCPConn)
	testutil.RequireNoError(s.t, client.SetDeadline(time.Now().Add(testTimeout)))
	served = new(testConn)
	served.handleInput, served.handleResumption = served.echoInput, served.echoInput
	testutil.RequireNoError(s.t, s.group.AddConn(&served.Conn, testutil.RequireValue(s.listener.Accept()), served))
	s.t.Cleanup(func() { _, _ = client.Close(), served.Close() })
	return client, served
}

func requireEcho(t *testing.T, client net.Conn, expected string) {
	t.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(client, actual); err != nil || string(actual) != expected {
		t.Fatalf("echo = %q, %v; expected %q", actual, err, expected)
	}
}

func TestInputThatExceedsOneReadEndsWithEOF(t *testing.T) {
	client, served := startServer(t).addConn()
	expected := bytes.Repeat([]byte("0123456789"), 100)
	testutil.RequireValue(client.Write(expected))
	testutil.RequireNoError(t, client.CloseWrite())
	served.Release()
	if actual, err := io.ReadAll(client); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("echo has %d bytes and the error %v, expected %d bytes", len(actual), err, len(expected))
	}
}

func TestEventsBeyondOnePollNeedNoFurtherPacket(t *testing.T) {
	server := startServer(t)
	blockingClient, blocking := server.addConn()
	isBlocked, mayContinue := make(chan struct{}), make(chan struct{})
	blocking.handleInput = func() {
		close(isBlocked)
		<-mayContinue
	}
	blocking.Release()
	clients := make([]*net.TCPConn, 4*eventloop.MaxPolledEvents)
	for index := range clients {
		var served *testConn
		clients[index], served = server.addConn()
		served.Release()
	}
	testutil.RequireValue(blockingClient.Write([]byte("a")))
	<-isBlocked
	for _, client := range clients {
		testutil.RequireValue(client.Write([]byte("b")))
	}
	close(mayContinue)
	for _, client := range clients {
		requireEcho(t, client, "b")
	}
}

// So many suspended connections make the loop tick, and it must wait for packets again afterwards.
func TestOnlySuspendedConnectionsAreResumed(t *testing.T) {
	server := startServer(t)
	var suspended sync.WaitGroup
	clients, conns := make([]*net.TCPConn, 100), make([]*testConn, 100)
	for index := range clients {
		client, served := server.addConn()
		clients[index], conns[index] = client, served
		suspended.Add(1)
		served.handleInput = func() {
			served.Suspend()
			served.handleInput = served.echoInput
			suspended.Done()
		}
		served.handleResumption = func() {
			served.echoInput()
			served.handleResumption = func() { t.Error("a connection that is not suspended was resumed") }
		}
		served.Release()
		testutil.RequireValue(client.Write([]byte("a")))
	}
	suspended.Wait()
	for index, served := range conns {
		served.Resume()
		served.Resume()
		requireEcho(t, clients[index], "a")
	}
	for _, client := range clients {
		testutil.RequireValue(client.Write([]byte("b")))
		requireEcho(t, client, "b")
	}
}

func TestBlockingCallsEndWithProgressOrDeadline(t *testing.T) {
	client, served := startServer(t).addConn()
	const sizeBytes = 32 << 20
	var writer sync.WaitGroup
	writer.Go(func() { testutil.RequireValue(served.Write(make([]byte, sizeBytes))) })
	testutil.RequireValue(io.CopyN(io.Discard, client, sizeBytes))
	writer.Wait()

	time.AfterFunc(10*time.Millisecond, func() { _ = served.SetDeadline(time.Now().Add(10 * time.Millisecond)) })
	_, err := served.Read(make([]byte, 1))
	testutil.RequireError(t, err, os.ErrDeadlineExceeded)
	testutil.RequireNoError(t, served.SetDeadline(time.Time{}))
	time.AfterFunc(10*time.Millisecond, func() { _ = served.Close() })
	_, err = served.Write(make([]byte, sizeBytes))
	testutil.RequireError(t, err, net.ErrClosed)
}
