package rawsocket

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func newSocketPair(t *testing.T) (client, server *Socket) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testutil.RequireNoError(t, err)
	defer listener.Close()
	wrapConnection := func(connection *net.TCPConn, err error) *Socket {
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		// The kernel then accepts only a part of each large write.
		testutil.RequireNoError(t, connection.SetWriteBuffer(4096))
		socket := new(Socket)
		socket.Initialize(connection)
		return socket
	}
	return wrapConnection(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))), wrapConnection(listener.AcceptTCP())
}

func TestStreamSurvivesPartialWritesAndEndsWithEOF(t *testing.T) {
	client, server := newSocketPair(t)
	expected := make([]byte, 4*maxDirectBytes)
	rand.Read(expected)
	go func() {
		defer client.Close()
		for part := range slices.Chunk(expected, maxDirectBytes) {
			if count, err := client.Write(part); count != len(part) || err != nil {
				t.Errorf("wrote %d of %d bytes, error = %v", count, len(part), err)
			}
		}
	}()
	if actual, err := io.ReadAll(server); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes with error %v, expected the %d bytes written", len(actual), err, len(expected))
	}
}

func TestDeadlineEndsBlockedRead(t *testing.T) {
	client, _ := newSocketPair(t)
	testutil.RequireNoError(t, client.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := client.Read(make([]byte, 1))
	testutil.RequireError(t, err, os.ErrDeadlineExceeded)
}
