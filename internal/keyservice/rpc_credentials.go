package keyservice

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

const (
	maxKeyTokenLifetime = 7 * 24 * time.Hour
	maxTokenUses        = 1000
	// revocationArchiveTimeout bounds the wait until the key archive holds a revocation.
	revocationArchiveTimeout = 10 * time.Second
)

func (n *node) registerCredentialHandlers() {
	handleJSON(n, keyapi.MethodEnroll, wire.AnyCaller, leaderCall.enrollNode)
	handleJSON(n, keyapi.MethodCreateToken, wire.RoleGateway, leaderCall.createToken)
	handleJSON(n, keyapi.MethodListTokens, wire.RoleGateway, leaderCall.listTokens)
	handleJSON(n, keyapi.MethodRevokeToken, wire.RoleGateway, leaderCall.revokeToken)
	handleJSON(n, keyapi.MethodRetireLegacyTokens, wire.RoleGateway, leaderCall.retireLegacyTokens)
	handleJSON(n, keyapi.MethodRotateAuthority, wire.RoleGateway, leaderCall.rotateAuthority)
	handleJSON(n, keyapi.MethodRemoveNodes, wire.RoleKey, leaderCall.removeNodes)
	handleJSON(n, keyapi.MethodApproveAdminKey, wire.RoleKey, leaderCall.approveAdminKey)
}

// enrollNode issues a certificate to a node that is known, or that has a valid token.
// A key node that is not a member gets wire.RoleCandidate, with which it can ask to join.
func (c leaderCall) enrollNode(request keyapi.EnrollRequest) (reply keyapi.EnrollReply, err error) {
	credentials, err := c.getCredentials()
	if err != nil {
		return reply, err
	}
	if err := request.Verify(c.Settings.ClusterID); err != nil {
		return reply, err
	}
	role := request.Node.Role
	isKnown, err := c.isKnownNode(&request)
	if err != nil {
		return reply, err
	}
	use := &state.EnrollNode{
		TokenID: pki.TokenRecord{PublicKey: request.Token.PublicKey}.GetID(), Name: request.Node.Name, Role: role, Time: time.Now().UTC(),
	}
	if role == wire.RoleStorage {
		use.IdentityKey = request.Identity.PublicKey
	}
	mustRecord := false
	if err = credentials.CheckNotRemoved(request.Node.ID()); err == nil && !isKnown {
		mustRecord, err = use.Check(credentials)
	}
	// A member tells the controller its address itself, so a token cannot redirect it.
	if err == nil && (role != wire.RoleKey || membership.HasDeparted(c.state.View(), request.Node.ID())) {
		err = c.AdmitNode(c.ctx, request.Node)
	}
	if err == nil && mustRecord {
		_, err = c.propose(c.ctx, use)
	}
	if err != nil {
		return reply, err
	}
	if role == wire.RoleKey && !isKnown {
		role = wire.RoleCandidate
	}
	authority, err := c.openAuthority(credentials.Authorities)
	if err != nil {
		return reply, err
	}
	reply.Authorities = credentials.Authorities
	reply.Certificate, err = authority.IssueCertificate(request.Node.Name, role, request.PublicKey)
	return reply, err
}

// isKnownNode reports whether the node needs no token: a key node has proved a
// member's signing key, a storage node its identity key, and a gateway its certificate.
func (c leaderCall) isKnownNode(request *keyapi.EnrollRequest) (bool, error) {
	switch request.Node.Role {
	case wire.RoleKey:
		member := c.state.View().FindParticipant(c.peer.SigningKey)
		return member != nil && member.Signer.Name == request.Node.Name && member.Node == c.peer.ID, nil
	case wire.RoleStorage:
		key, err := c.state.GetIdentityKey(request.Node.Name)
		return len(key) > 0 && key.Equal(request.Identity.PublicKey), err
	default:
		return request.Node.Role == wire.RoleGateway && c.peer.Role == wire.RoleGateway && c.peer.ID == request.Node.ID(), nil
	}
}

func validateToken(token pki.TokenRecord, now time.Time) error {
	switch _, err := wire.ParseRole(token.Role.String()); {
	case err != nil:
		return err
	case len(token.PublicKey) != ed25519.PublicKeySize || token.IsLegacy || token.Nodes != nil:
		return fmt.Errorf("a new join token needs a public key and no history: %w", wire.ErrInvalid)
	case token.MaxUses < 0 || token.MaxUses > maxTokenUses:
		return fmt.Errorf("use count %d is not between 0, for no limit, and %d: %w", token.MaxUses, maxTokenUses, wire.ErrInvalid)
	case token.Role == wire.RoleKey && (token.ExpiresAt.IsZero() || token.ExpiresAt.Sub(now) > maxKeyTokenLifetime+time.Hour):
		return fmt.Errorf("a token for key nodes must expire within %s: %w", maxKeyTokenLifetime, wire.ErrInvalid)
	}
	return nil
}

// createToken returns the token of record without its secret. It names the current members.
func (c leaderCall) createToken(record pki.TokenRecord) (token pki.Token, err error) {
	credentials, err := c.getCredentials()
	if err == nil {
		err = validateToken(record, time.Now())
	}
	if err != nil {
		return token, err
	}
	token = pki.Token{Role: record.Role, Settings: c.Settings, AuthorityCertificate: credentials.Authorities[0], Authorities: credentials.Authorities}
	token.Settings.KeyNodes = membership.ListPeers(&state.Control{Members: c.state.View().Members})
	for _, peer := range c.Endpoint.ListPeers(wire.RoleKey) {
		if index := slices.IndexFunc(token.Settings.KeyNodes, func(member wire.NamedAddress) bool { return member.ID() == peer.ID }); index >= 0 {
			token.Settings.KeyNodes[index].Address = peer.Address
		}
	}
	_, err = c.propose(c.ctx, &state.CreateToken{Token: record, Time: time.Now().UTC()})
	return token, err
}

func (c leaderCall) listTokens(struct{}) ([]pki.TokenRecord, error) {
	credentials, err := c.getCredentials()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(credentials.Tokens), func(token pki.TokenRecord) bool { return token.IsExpired(time.Now()) }), nil
}

// commitRevocation returns nil once the key archive holds command, so that a
// recovery cannot undo it.
func (c leaderCall) commitRevocation(command state.Command) error {
	_, err := c.getCredentials()
	if err == nil {
		_, err = c.propose(c.ctx, command)
	}
	if err == nil && !c.archiver.waitForSequence(c.ctx, c.state.View().Mark.Sequence, revocationArchiveTimeout) {
		// Unlike wire.ErrUnavailable, this class is not retried, so the caller gets the reason.
		return fmt.Errorf("the change is in force, but the key archive does not hold it yet; repeat it: %w", wire.ErrOverloaded)
	}
	return err
}

func (c leaderCall) revokeToken(id string) (struct{}, error) {
	return struct{}{}, c.commitRevocation(&state.RevokeToken{ID: id})
}

func (c leaderCall) retireLegacyTokens(struct{}) (keyapi.AuthorityStatus, error) {
	err := c.commitRevocation(&state.RetireLegacyTokens{})
	return c.getAuthorityStatus(), err
}

func (c leaderCall) removeNodes(nodes []wire.NodeID) (struct{}, error) {
	return struct{}{}, c.commitRevocation(&state.RemoveNodes{Nodes: nodes})
}

// checkCandidate fails unless a caller that is not a member has the seal store that it names.
func (c leaderCall) checkCandidate(signingKey receipt.PublicKey) error {
	if c.peer.Role == wire.RoleCandidate && (c.peer.SigningKey != signingKey || signingKey == receipt.PublicKey{}) {
		return fmt.Errorf("node %s has not proved signing key %x: %w", c.peer.ID, signingKey, wire.ErrUnavailable)
	}
	return nil
}
