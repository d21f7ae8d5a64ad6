package keyapi

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
)

// The RPCs that manage the nodes' credentials. They need wire.ClusterVersion2.
const (
	// MethodEnroll takes an EnrollRequest and returns an EnrollReply.
	MethodEnroll = wire.KeyMethodBase + 96 + iota
	// MethodCreateToken takes a pki.TokenRecord and returns a pki.Token without its secret.
	MethodCreateToken
	// MethodListTokens returns the valid pki.TokenRecord values.
	MethodListTokens
	// MethodRevokeToken takes a token's ID.
	MethodRevokeToken
	// MethodRetireLegacyTokens returns an AuthorityStatus.
	MethodRetireLegacyTokens
	// MethodRotateAuthority takes false to only return the AuthorityStatus.
	MethodRotateAuthority
	// MethodRemoveNodes takes node IDs.
	MethodRemoveNodes
	// MethodApproveAdminKey takes an AdminKeyRequest and returns an AdminKeyApproval.
	MethodApproveAdminKey
)

// EnrollRequest asks for a certificate of PublicKey. It reveals no secret, and a
// replay yields only a certificate of a key that the replayer lacks.
type EnrollRequest struct {
	Cluster   wire.ClusterID    `json:"cluster"`
	Node      placement.Node    `json:"node"`
	PublicKey ed25519.PublicKey `json:"public_key"`
	Token     Signature         `json:"token"`
	// Identity is made by the key on a storage node's disk.
	Identity Signature `json:"identity"`
	// HasMirror means that the storage node has files of the key archive. It is not signed.
	HasMirror bool `json:"has_mirror,omitempty"`
}

// Signature is one key's signature of an EnrollRequest.
type Signature struct {
	PublicKey ed25519.PublicKey `json:"public_key,omitempty"`
	Value     []byte            `json:"value,omitempty"`
}

// encodeSignedFields leaves out what later releases may add to placement.Node.
func (r *EnrollRequest) encodeSignedFields() []byte {
	encoded, err := json.Marshal([]any{
		"shredstore enrollment v1", r.Cluster, r.Node.Name, r.Node.Role, r.Node.Address, r.PublicKey, r.Identity.PublicKey,
	})
	if err != nil {
		panic(fmt.Sprint("encode enrollment request: ", err))
	}
	return encoded
}

// Sign sets both signatures. identityKey may be nil.
func (r *EnrollRequest) Sign(tokenKey, identityKey ed25519.PrivateKey) {
	if identityKey != nil {
		r.Identity.PublicKey = identityKey.Public().(ed25519.PublicKey)
		r.Identity.Value = ed25519.Sign(identityKey, r.encodeSignedFields())
	}
	r.Token = Signature{PublicKey: tokenKey.Public().(ed25519.PublicKey), Value: ed25519.Sign(tokenKey, r.encodeSignedFields())}
}

// Verify fails with wire.ErrDenied unless the request is for cluster, and each key in it has signed it.
func (r *EnrollRequest) Verify(cluster wire.ClusterID) error {
	isValid := func(signature Signature) bool {
		return len(signature.PublicKey) == ed25519.PublicKeySize && ed25519.Verify(signature.PublicKey, r.encodeSignedFields(), signature.Value)
	}
	if r.Cluster != cluster || !isValid(r.Token) || (r.Identity.PublicKey != nil && !isValid(r.Identity)) {
		return fmt.Errorf("the enrollment request is not signed for cluster %s: %w", cluster, wire.ErrDenied)
	}
	return nil
}

// EnrollReply carries a DER certificate from the newest of Authorities.
type EnrollReply struct {
	Certificate []byte             `json:"certificate"`
	Authorities pki.AuthorityChain `json:"authorities"`
}

// AuthorityStatus describes the certificate authority. A rotation is in progress
// while Generation is below TargetGeneration.
type AuthorityStatus struct {
	Generation       int `json:"generation"`
	TargetGeneration int `json:"target_generation"`
}

// RecoveredKeyPrefix starts the ID of an access key that key nodes approved. The rest
// is from wire.DeriveAccessKeyID, so that to approve an ID is to approve one secret.
const RecoveredKeyPrefix = "SR"

// AdminKeyRequest approves an admin key. Only the first approval has more than the ID.
type AdminKeyRequest struct {
	AccessKeyID string `json:"access_key_id"`
	Secret      string `json:"secret,omitempty"`
	// GatewayToken, if set, is the public key of a token that admits one gateway for a
	// day. Without a gateway, no admin key can create a token.
	GatewayToken ed25519.PublicKey `json:"gateway_token,omitempty"`
}

// AdminKeyApproval says how far the approval of a new admin key has come.
type AdminKeyApproval struct {
	AccessKeyID   string   `json:"access_key_id"`
	Approvers     []string `json:"approvers"`
	RequiredCount int      `json:"required_count"`
	IsActive      bool     `json:"active"`
}
