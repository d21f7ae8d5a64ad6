package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
)

var errIdentityChanged = errors.New("the peer's certificate is no longer accepted")

// GetCredentials returns what the endpoint presents and trusts.
func (e *Endpoint) GetCredentials() *pki.Credentials { return e.config.Credentials }

// VerifyListenerKey fails unless the process at the address of peer has publicKey as its TLS key. It need not have enrolled.
func (e *Endpoint) VerifyListenerKey(ctx context.Context, peer PeerInfo, publicKey ed25519.PublicKey) error {
	ctx, closeSocket := context.WithCancel(ctx)
	defer closeSocket()
	raw, err := e.config.Dial(ctx, peer)
	if err != nil {
		return err
	}
	config := pki.NewKeyProofConfig(publicKey)
	config.NextProtos = e.config.listProtocolNames()
	_, err = performHandshake(ctx, raw, tls.Client, config, new(atomic.Uint64))
	return err
}

// identifyPeer returns the peer of socket, and calls disconnect if a later change
// of trust, before ctx ends, gives it another identity.
func (e *Endpoint) identifyPeer(ctx context.Context, socket *secureSocket, disconnect func()) Peer {
	credentials, certificates, connectedAt := e.config.Credentials, socket.ConnectionState().PeerCertificates, time.Now()
	trust := credentials.GetTrust()
	peer := credentials.IdentifyPeer(certificates, connectedAt)
	e.startGoroutine(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-trust.Replaced():
			}
			trust = credentials.GetTrust()
			if credentials.IdentifyPeer(certificates, connectedAt) != peer {
				disconnect()
				return
			}
		}
	})
	return peer
}

// denyRemovedNodes follows the removals that the credentials have from the key service.
func (e *Endpoint) denyRemovedNodes() {
	for {
		trust := e.config.Credentials.GetTrust()
		for _, node := range trust.Membership.RemovedNodes {
			e.DenyPeer(node)
		}
		select {
		case <-e.ctx.Done():
			return
		case <-trust.Replaced():
		}
	}
}

// newRoleError refuses a call. A node whose role is about to change may try again.
func newRoleError(peer Peer, method wire.Method) error {
	if peer.HasOutdatedCertificate || peer.Role == wire.RoleCandidate {
		return fmt.Errorf("method %#x needs a current certificate, and this node has role %s: %w", method, peer.Role, wire.ErrUnavailable)
	}
	return fmt.Errorf("role %s may not call method %#x: %w", peer.Role, method, wire.ErrDenied)
}
