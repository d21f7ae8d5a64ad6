package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const removedNodeName = "removed"

func newTestInstance(t *testing.T, name string, token pki.Token, address string, joinAddresses ...string) *instance {
	n, err := newInstance(Config{
		Token: token, Name: name, ListenAddress: address, JoinAddresses: joinAddresses, Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(t, err)
	n.endpoint = transport.NewEndpoint(transport.Config{Credentials: n.credentials})
	t.Cleanup(n.endpoint.Close)
	n.addSeeds(t.Context())
	return n
}

// startEnrollmentServer runs a key node that admits all but removedNodeName.
func startEnrollmentServer(t *testing.T) (server *instance, tokens Tokens) {
	authority, err := pki.NewAuthority(wire.ClusterID{})
	testutil.RequireNoError(t, err)
	tokens, err = DeriveTokens(authority.NewToken(wire.RoleKey, wire.ClusterSettings{}))
	testutil.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	server = newTestInstance(t, "key-1", tokens[wire.RoleKey], listener.Addr().String())
	testutil.RequireNoError(t, server.waitForCertificate(t.Context()))
	serveEnrollment(server.endpoint, authority, func(_ context.Context, node placement.Node) error {
		if node.Name == removedNodeName {
			return wire.ErrDenied
		}
		return nil
	})
	server.endpoint.Serve(listener)
	return server, tokens
}

func TestNodeEnrollsThroughJoinAddressAndRenews(t *testing.T) {
	server, tokens := startEnrollmentServer(t)
	transport.HandleJSON(server.endpoint, 1, wire.RoleStorage, func(_ context.Context, peer transport.Peer, _ int) (wire.NodeID, error) {
		return peer.ID, nil
	})
	n := newTestInstance(t, "storage-1", tokens[wire.RoleStorage], "127.0.0.1:0", server.self.Address)
	testutil.RequireNoError(t, n.waitForCertificate(t.Context()))
	id, err := transport.CallJSON[wire.NodeID](t.Context(), transport.NewLeaderClient(n.endpoint), transport.LaneControl, 1, 0)
	if err != nil || id != wire.NewNodeID("storage-1") {
		t.Fatalf("server identified node %s, error = %v", id, err)
	}

	firstExpiry := n.credentials.Expiry()
	go n.renewCertificate(t.Context(), 50*time.Millisecond)
	for deadline := time.Now().Add(time.Minute); !n.credentials.Expiry().After(firstExpiry); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the certificate was not renewed")
		}
	}
}

func TestEnrollmentIsRefused(t *testing.T) {
	server, tokens := startEnrollmentServer(t)
	relabeled := tokens[wire.RoleStorage]
	relabeled.Role = wire.RoleGateway
	for name, token := range map[string]pki.Token{"wrong-role": relabeled, removedNodeName: tokens[wire.RoleStorage]} {
		n := newTestInstance(t, name, token, "127.0.0.1:0", server.self.Address)
		if err := n.waitForCertificate(t.Context()); !errors.Is(err, wire.ErrDenied) {
			t.Errorf("%s: error = %v, expected ErrDenied", name, err)
		}
	}
}

// The admit function accepts the name, as the controller does until the key node
// has announced itself.
func TestNameOfAKeyNodeIsRefused(t *testing.T) {
	server, tokens := startEnrollmentServer(t)
	server.endpoint.SetPeer(transport.PeerInfo{ID: wire.NewNodeID("key-2"), Role: wire.RoleKey, Address: server.self.Address})
	for _, role := range []wire.Role{wire.RoleStorage, wire.RoleGateway} {
		n := newTestInstance(t, "key-2", tokens[role], "127.0.0.1:0", server.self.Address)
		if err := n.waitForCertificate(t.Context()); !errors.Is(err, wire.ErrConflict) {
			t.Errorf("%s: error = %v, expected ErrConflict", role, err)
		}
	}
}
