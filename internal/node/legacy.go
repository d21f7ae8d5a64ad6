package node

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// This file holds the enrollment of release 0.2.0, in which any key node issues
// certificates from generation 0. A rolling upgrade needs it until the cluster
// version has risen and the key leader has added generation 1.

type legacyRequest struct {
	Node      placement.Node    `json:"node"`
	Secret    []byte            `json:"secret"`
	PublicKey ed25519.PublicKey `json:"public_key"`
}

func (n *instance) usesLegacyEnrollment() bool {
	return n.Token.IsLegacy && n.credentials.GetTrust().GetGeneration() == 0
}

func (n *instance) newLegacyRequest() legacyRequest {
	request := legacyRequest{Node: n.self, PublicKey: n.credentials.PublicKey()}
	if n.usesLegacyEnrollment() && n.self.Role != wire.RoleKey {
		request.Secret = n.Token.Secret
	}
	return request
}

func (n *instance) serveLegacyEnrollment() {
	transport.HandleJSON(n.endpoint, methodEnrollLegacy, wire.AnyCaller, func(ctx context.Context, _ transport.Peer, request legacyRequest) ([]byte, error) {
		authority, err := n.Token.Authority()
		if err != nil || !n.usesLegacyEnrollment() {
			return nil, fmt.Errorf("the cluster has a later generation of its authority: %w", wire.ErrStale)
		}
		role := request.Node.Role
		if (role != wire.RoleStorage && role != wire.RoleGateway) || !hmac.Equal(request.Secret, n.Token.DeriveLegacyToken(role).Secret) {
			return nil, fmt.Errorf("join token is not valid for role %s: %w", role, wire.ErrDenied)
		}
		if err := n.admitNode(ctx, request.Node); err != nil {
			return nil, err
		}
		return authority.IssueCertificate(request.Node.Name, role, request.PublicKey)
	})
}

func (n *instance) enrollWithLegacyToken(ctx context.Context) error {
	certificate, err := transport.CallJSON[[]byte](ctx, transport.NewLeaderClient(n.endpoint), transport.LaneControl, methodEnrollLegacy, n.newLegacyRequest())
	if errors.Is(err, wire.ErrStale) {
		return errors.Join(err, n.fetchAuthorities(ctx))
	} else if err != nil {
		return err
	}
	return n.credentials.SetCertificate(certificate)
}
