package credentials

import (
	"context"
	"crypto/ed25519"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// caller is the client side of a node, which the test process runs.
type caller struct {
	self     placement.Node
	token    pki.Token
	endpoint *transport.Endpoint
	// identityKey is nil except for a storage node.
	identityKey ed25519.PrivateKey
}

func readNewToken(t *testing.T, cluster *harness.Cluster, role wire.Role, flags ...string) pki.Token {
	return testutil.RequireValue(node.ReadTokenFile(createToken(t, cluster, role.String(), flags...)))
}

func revokeToken(cluster *harness.Cluster, token pki.Token) {
	cluster.RunCLI("token", "revoke", token.NewRecord("").GetID())
}

// newCaller returns a caller that has no certificate.
func newCaller(t *testing.T, cluster *harness.Cluster, token pki.Token, name string, role wire.Role) *caller {
	credentials := testutil.RequireValue(pki.NewCredentials(token.AuthorityCertificate, name, role))
	// No process listens at this address, which is in the cluster's loopback range.
	c := &caller{self: placement.Node{Name: name, Role: role, Address: cluster.GetNode("gateway-1").IP + ":7009"}, token: token}
	if role == wire.RoleStorage {
		_, c.identityKey, _ = ed25519.GenerateKey(nil)
	}
	c.endpoint = newEndpoint(t, cluster, credentials)
	return c
}

func newEndpoint(t *testing.T, cluster *harness.Cluster, credentials *pki.Credentials) *transport.Endpoint {
	endpoint := transport.NewEndpoint(transport.Config{Credentials: credentials, PingTimeout: harness.Timeout})
	t.Cleanup(endpoint.Close)
	for _, role := range []wire.Role{wire.RoleKey, wire.RoleStorage, wire.RoleGateway} {
		for _, peer := range cluster.ListNodes(role) {
			if peer.IsRunning() {
				endpoint.SetPeer(transport.PeerInfo{ID: wire.NewNodeID(peer.Name), Role: role, Address: peer.GetFlag("--listen")})
			}
		}
	}
	return endpoint
}

// requestCertificate makes later calls present the certificate, if the key leader issues one.
func (c *caller) requestCertificate(t *testing.T) error {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	defer c.endpoint.Reconnect(wire.AllRoles)
	return keyclient.New(c.endpoint).Enroll(ctx, c.token, c.self, keyclient.StorageDisk{IdentityKey: c.identityKey})
}

func enrollCaller(t *testing.T, cluster *harness.Cluster, token pki.Token, name string) *caller {
	t.Helper()
	c := newCaller(t, cluster, token, name, token.Role)
	harness.RequireNoError(t, c.requestCertificate(t))
	return c
}

// enrollMember returns a caller with the seal store of keyNode, and the certificate that it obtains.
func enrollMember(t *testing.T, cluster *harness.Cluster, keyNode *harness.Node) *caller {
	t.Helper()
	c := &caller{
		self:     placement.Node{Name: keyNode.Name, Role: wire.RoleKey, Address: keyNode.GetFlag("--listen")},
		token:    pki.GenerateToken(wire.RoleKey),
		endpoint: newEndpoint(t, cluster, newMemberCredentials(t, cluster, keyNode)),
	}
	c.token.Settings = readToken(t, cluster, wire.RoleKey).Settings
	harness.RequireNoError(t, c.requestCertificate(t))
	return c
}
