package keyclient

import (
	"context"
	"crypto/ed25519"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// StorageDisk describes the data directory of a storage node. It is zero for the other roles.
type StorageDisk struct {
	IdentityKey ed25519.PrivateKey
	// HasMirror is as in keyapi.EnrollRequest.
	HasMirror bool
}

// Enroll obtains and installs a certificate for the client's endpoint, which is the node
// self. Connections that are already open keep their identity.
func (c *Client) Enroll(ctx context.Context, token pki.Token, self placement.Node, disk StorageDisk) error {
	request := keyapi.EnrollRequest{Cluster: token.Settings.ClusterID, Node: self, PublicKey: c.credentials.PublicKey(), HasMirror: disk.HasMirror}
	request.Sign(token.GetSigningKey(), disk.IdentityKey)
	reply, err := transport.CallJSON[keyapi.EnrollReply](ctx, c.leader, transport.LaneControl, keyapi.MethodEnroll, request)
	if err == nil {
		err = c.credentials.ExtendAuthorities(reply.Authorities)
	}
	if err == nil {
		err = c.credentials.SetCertificate(reply.Certificate)
	}
	// Whoever has the key token from `init` can issue from generation 0.
	if err == nil && (!c.credentials.GetCertificateStatus().IsCurrent || c.credentials.GetTrust().GetGeneration() == 0) {
		err = fmt.Errorf("the certificate is not from the newest generation of the authority: %w", wire.ErrStale)
	}
	return err
}

// CreateToken durably records a token with the role and limits of record, and returns it.
func (c *Client) CreateToken(ctx context.Context, record *pki.TokenRecord) (pki.Token, error) {
	generated := pki.GenerateToken(record.Role)
	record.PublicKey = generated.NewRecord("").PublicKey
	token, err := transport.CallJSON[pki.Token](ctx, c.changes, transport.LaneDefault, keyapi.MethodCreateToken, record)
	token.Secret = generated.Secret
	return token, err
}

// ListTokens returns the tokens that are neither revoked nor expired, oldest first.
func (c *Client) ListTokens(ctx context.Context) ([]pki.TokenRecord, error) {
	return transport.CallJSON[[]pki.TokenRecord](ctx, c.leader, transport.LaneDefault, keyapi.MethodListTokens, struct{}{})
}

// RevokeToken returns nil once the key archive holds the revocation. Retries are
// idempotent, and an unknown id gives wire.ErrNotFound.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	_, err := transport.CallJSON[struct{}](ctx, c.changes, transport.LaneDefault, keyapi.MethodRevokeToken, id)
	return err
}

// RetireLegacyTokens revokes the tokens of release 0.2.0 and the access key in them,
// and starts the rotation that ends their authority.
func (c *Client) RetireLegacyTokens(ctx context.Context) (keyapi.AuthorityStatus, error) {
	return transport.CallJSON[keyapi.AuthorityStatus](ctx, c.changes, transport.LaneDefault, keyapi.MethodRetireLegacyTokens, struct{}{})
}

// RotateAuthority returns the authority's status. If mustStart is set, it first
// starts a rotation, unless one is in progress.
func (c *Client) RotateAuthority(ctx context.Context, mustStart bool) (keyapi.AuthorityStatus, error) {
	return transport.CallJSON[keyapi.AuthorityStatus](ctx, c.changes, transport.LaneDefault, keyapi.MethodRotateAuthority, mustStart)
}

// RemoveNodes returns nil once the key archive holds the removal of nodes. Only key nodes may call it.
func (c *Client) RemoveNodes(ctx context.Context, nodes []wire.NodeID) error {
	_, err := transport.CallJSON[struct{}](ctx, c.leader, transport.LaneDefault, keyapi.MethodRemoveNodes, nodes)
	return err
}

// ApproveAdminKey approves key with the seal store that the caller's endpoint has proved.
func (c *Client) ApproveAdminKey(ctx context.Context, key keyapi.AdminKeyRequest) (keyapi.AdminKeyApproval, error) {
	return transport.CallJSON[keyapi.AdminKeyApproval](ctx, c.leader, transport.LaneControl, keyapi.MethodApproveAdminKey, key)
}
