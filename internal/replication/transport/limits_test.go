package transport

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestSilentConnectionsAreLimitedAndLockOutNoPeer(t *testing.T) {
	authority := testutil.RequireValue(pki.NewAuthority(wire.ClusterID{1}))
	server := startTestNode(t, authority, "storage-1", wire.RoleStorage)
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	limited := NewEndpoint(server.config)
	limited.unverifiedConnections.MaxCount = 2
	limited.Serve(listener)
	defer limited.Close()
	var connections []net.Conn
	for range 3 {
		connection := testutil.RequireValue(net.Dial("tcp", listener.Addr().String()))
		defer connection.Close()
		connections = append(connections, connection)
	}
	testutil.RequireNoError(t, connections[0].SetReadDeadline(time.Now().Add(handshakeTimeout*9/10)))
	if _, err := connections[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("Read() on the oldest connection = %v, expected its closure before the handshake timeout", err)
	}
	server.Endpoint, server.info.Address = limited, listener.Addr().String()
	peer := startTestNode(t, authority, "storage-2", wire.RoleStorage)
	peer.deliverMessage(t, server)
}
