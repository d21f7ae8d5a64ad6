package keyservice

import (
	"cmp"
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
	use, err := c.identifyNode(&request)
	if err != nil {
		return reply, err
	}
	role := request.Node.Role
	err = use.Check(credentials)
	if err == nil && (role == wire.RoleGateway || use.TokenID != "") {
		err = c.mirrorComparison.checkCredentialsTrusted()
		if err != nil && role == wire.RoleStorage && c.mirrorComparison.observeUnenrolledNode(c.ctx, &request) {
			err = nil
		}
	}
	if err == nil {
		err = c.checkTokenUseIsFree(use)
	}
	// A member tells the controller its address itself, so a token cannot redirect it.
	if err == nil && (role != wire.RoleKey || membership.HasDeparted(c.state.View(), request.Node.ID())) {
		err = c.AdmitNode(c.ctx, request.Node)
	}
	if err == nil && use.HasEffect() {
		_, err = c.propose(c.ctx, use)
	}
	if err == nil && use.TokenID != "" {
		err = c.waitUntilTokenUseIsArchived(request.Node.ID())
	}
	if err != nil {
		return reply, err
	}
	authority, err := c.openAuthority(credentials.Authorities)
	if err != nil {
		return reply, err
	}
	authority.SetRevokedKeys(c.listRevokedKeys())
	reply.Authorities = credentials.Authorities
	switch {
	case role != wire.RoleKey:
		reply.Certificate, err = authority.IssueCertificate(use.Name, role, request.PublicKey)
	case use.TokenID != "":
		reply.Certificate, err = authority.IssueCandidateCertificate(use.Name, use.TokenID, request.PublicKey)
	default:
		reply.Certificate, err = authority.IssueMemberCertificate(use.Name, c.peer.SigningKey, request.PublicKey)
	}
	return reply, err
}

// identifyNode returns a command that names the request's token only if the node has
// proved nothing else: a member's signing key, its identity key, or its certificate.
func (c leaderCall) identifyNode(request *keyapi.EnrollRequest) (*state.EnrollNode, error) {
	use := &state.EnrollNode{Name: request.Node.Name, Role: request.Node.Role, Time: c.scheduler.GetWallTime().UTC()}
	use.Process = state.NodeProcess{Address: request.Node.Address, CertificateKey: request.PublicKey}
	isKnown := c.peer.Role == use.Role && c.peer.ID == request.Node.ID()
	switch use.Role {
	case wire.RoleKey:
		member := c.state.View().FindParticipant(c.peer.SigningKey)
		isKnown = member != nil && member.Signer.Name == use.Name && member.Node == c.peer.ID
	case wire.RoleStorage:
		recorded, err := c.state.GetIdentityKey(use.Name)
		if err != nil || (len(recorded) > 0 && recorded.Equal(request.Identity.PublicKey)) {
			return use, err
		}
		// A certificate suffices for the first key, after an upgrade or a recovery.
		use.IdentityKey, isKnown = request.Identity.PublicKey, isKnown && len(recorded) == 0
	case wire.RoleGateway:
		isKnown = isKnown && c.checkCallerHasTokenUse() == nil
	default:
		return nil, fmt.Errorf("role %s cannot enroll: %w", use.Role, wire.ErrInvalid)
	}
	if !isKnown {
		use.TokenID = pki.TokenRecord{PublicKey: request.Token.PublicKey}.GetID()
	}
	return use, nil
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
		err = validateToken(record, c.scheduler.GetWallTime())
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
	_, err = c.propose(c.ctx, &state.CreateToken{Token: record, Time: c.scheduler.GetWallTime().UTC()})
	if err == nil {
		c.archiver.waitForWorkingCopies(c.ctx, c.state.View().Mark.Sequence)
	}
	return token, err
}

func (c leaderCall) listTokens(struct{}) ([]pki.TokenRecord, error) {
	credentials, err := c.getCredentials()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(credentials.Tokens), func(token pki.TokenRecord) bool { return token.IsExpired(c.scheduler.GetWallTime()) }), nil
}

// commitRevocation returns nil once the key archive holds command, so that a
// recovery cannot undo it.
func (c leaderCall) commitRevocation(command state.Command) error {
	_, err := c.getCredentials()
	if err == nil {
		_, err = c.propose(c.ctx, command)
	}
	if err == nil {
		err = c.waitUntilChangeIsArchived()
	}
	return err
}

// commitTokenRevocation also makes a recovery refuse each copy of the archive that lacks command. The mirrors could
// not expose such a copy, because the token's holder can answer for their storage nodes with empty disks.
func (c leaderCall) commitTokenRevocation(command state.Command) error {
	err := c.commitRevocation(command)
	if err == nil && !c.mirrors.waitForLaterMark(c.ctx, c.state.View().Mark.Sequence, changeArchiveTimeout) {
		return fmt.Errorf("the change is in force, but the seal stores have not recorded it yet; repeat it: %w", wire.ErrOverloaded)
	}
	return err
}

func (c leaderCall) revokeToken(id string) (struct{}, error) {
	credentials := &c.state.View().Credentials
	initialID := credentials.GetInitialKeyTokenID(c.scheduler.GetWallTime())
	// The state no longer describes a token whose revocation is repeated.
	mayBeInitial := id == initialID || (initialID == "" && !credentials.HasToken(id))
	err := c.verifyNotFound(c.commitTokenRevocation(&state.RevokeToken{ID: id}))
	if err == nil && mayBeInitial {
		err = c.waitForAuthorityFile()
	}
	return struct{}{}, err
}

func (c leaderCall) retireLegacyTokens(struct{}) (keyapi.AuthorityStatus, error) {
	err := c.commitTokenRevocation(&state.RetireLegacyTokens{})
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

// checkCandidateToken fails unless a candidate with a new seal store has a token that is
// still valid. Its certificate expires later than the token.
func (c leaderCall) checkCandidateToken(signer receipt.Member) error {
	view := c.state.View()
	if c.peer.Role != wire.RoleCandidate || view.FindParticipant(signer.PublicKey) != nil || slices.Contains(view.RetiredKeys, signer.PublicKey) {
		return nil
	}
	if c.peer.TokenID == "" {
		return fmt.Errorf("key node %s was replaced, and needs a join token to become a member again: %w", signer.Name, wire.ErrDenied)
	}
	use := state.EnrollNode{TokenID: c.peer.TokenID, Name: signer.Name, Role: wire.RoleKey, Time: c.scheduler.GetWallTime()}
	return cmp.Or(use.Check(&view.Credentials), c.mirrorComparison.checkCredentialsTrusted())
}
