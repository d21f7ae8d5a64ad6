package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// testNode is an endpoint that counts its dials.
type testNode struct {
	*Endpoint
	info      PeerInfo
	dialCount atomic.Int32
}

func startTestNode(t *testing.T, authority *pki.Authority, name string, role wire.Role) *testNode {
	credentials, err := pki.NewCredentials(authority.Certificate(), name, role)
	testutil.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, errors.Join(err, authority.Certify(credentials)))
	node := &testNode{info: PeerInfo{ID: wire.NewNodeID(name), Role: role, Address: listener.Addr().String()}}
	node.Endpoint = NewEndpoint(Config{Credentials: credentials, Dial: func(ctx context.Context, peer PeerInfo) (net.Conn, error) {
		node.dialCount.Add(1)
		return NewTCPDialer(nil)(ctx, peer)
	}})
	t.Cleanup(node.Close)
	node.Serve(listener)
	return node
}

func (n *testNode) deliverMessage(t *testing.T, recipient *testNode) {
	senders := make(chan Peer, 1)
	recipient.HandleInline(1, n.Role(), func(request Request) { senders <- request.Peer })
	n.SetPeer(recipient.info)
	testutil.RequireNoError(t, n.Send(recipient.ID(), LaneDefault, 1, nil))
	if actual, expected := <-senders, (Peer{ID: n.ID(), Role: n.Role()}); actual.ID != expected.ID || actual.Role != expected.Role {
		t.Fatalf("sender = %v, expected %v", actual, expected)
	}
}

func TestStorageNodesShareOneConnection(t *testing.T) {
	authority, err := pki.NewAuthority(wire.ClusterID{})
	testutil.RequireNoError(t, err)
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		dialer, acceptor := startTestNode(t, authority, names[0], wire.RoleStorage), startTestNode(t, authority, names[1], wire.RoleStorage)
		for range 2 {
			dialer.deliverMessage(t, acceptor)
			acceptor.deliverMessage(t, dialer)
		}
		if dialCount := dialer.dialCount.Load() + acceptor.dialCount.Load(); dialCount != 1 {
			t.Errorf("dialCount = %d, expected 1", dialCount)
		}
		dialer.Close()
		testutil.WaitUntil(t, time.Minute, "the acceptor has dialed and failed", func() bool {
			_ = acceptor.Send(dialer.ID(), LaneDefault, 2, nil)
			return acceptor.IsDisconnected(dialer.ID(), LaneDefault)
		})
	}
}
