package pki

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	tokenPrefix       = "shredstore-token-v2."
	legacyTokenPrefix = "shredstore-token-v1."

	// InitialTokenDescription starts the description of each token from `init`.
	InitialTokenDescription = "init"
)

// Token lets a node join one cluster in one role. It is a secret, but the cluster
// decides whether it is still valid.
type Token struct {
	Role     wire.Role            `json:"role"`
	Settings wire.ClusterSettings `json:"settings"`
	// AuthorityCertificate is generation 0. Authorities is the whole chain when the
	// token was created, and empty in a token from `init`.
	AuthorityCertificate []byte         `json:"authority_certificate"`
	Authorities          AuthorityChain `json:"authorities,omitempty"`
	// Secret yields the key that signs enrollment requests. In the key token from
	// `init` it is also the key of generation 0.
	Secret []byte `json:"secret"`
	// InitialTokens and InitialAccessKey are stored when the cluster is created. Only
	// the key token from `init` has them. InitialAccessKey is the stored part of
	// wire.GenerateSplitAccessKey, except in a legacy token.
	InitialTokens    []TokenRecord  `json:"initial_tokens,omitempty"`
	InitialAccessKey wire.AccessKey `json:"initial_access_key,omitzero"`
	// HasCreationPermit means that `init` left a creation permit in the key archive's directory.
	HasCreationPermit bool `json:"has_creation_permit,omitempty"`
	// IsLegacy marks a token of release 0.2.0 or earlier.
	IsLegacy bool `json:"-"`
}

// TokenRecord is what the cluster knows of a token. It is not secret.
type TokenRecord struct {
	PublicKey   ed25519.PublicKey `json:"public_key"`
	Role        wire.Role         `json:"role"`
	Description string            `json:"description,omitempty"`
	// ExpiresAt is zero if the token lasts until it is revoked.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// MaxUses is the number of node names that may enroll, or zero for any number.
	// Nodes holds those names, unless MaxUses is zero.
	MaxUses  int      `json:"max_uses,omitempty"`
	Nodes    []string `json:"nodes,omitempty"`
	IsLegacy bool     `json:"legacy,omitempty"`
}

// GetID returns the name by which an administrator revokes the token.
func (r TokenRecord) GetID() string {
	digest := sha256.Sum256(r.PublicKey)
	return hex.EncodeToString(digest[:8])
}

// IsExpired reports whether the token has expired at now.
func (r TokenRecord) IsExpired(now time.Time) bool {
	return !r.ExpiresAt.IsZero() && !now.Before(r.ExpiresAt)
}

// GenerateToken returns a token of role with a random secret and nothing else.
func GenerateToken(role wire.Role) Token {
	token := Token{Role: role, Secret: make([]byte, ed25519.SeedSize)}
	_, _ = rand.Read(token.Secret) // It never fails.
	return token
}

// NewBootstrapToken returns the key token from which a cluster is created.
func (a *Authority) NewBootstrapToken(settings wire.ClusterSettings) Token {
	return Token{Role: wire.RoleKey, Settings: settings, AuthorityCertificate: a.Certificate(), Secret: a.privateKey.Seed()}
}

func deriveSecret(secret []byte, label string) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(label))
	return mac.Sum(nil)
}

// GetSigningKey returns the key that signs enrollment requests.
func (t Token) GetSigningKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(deriveSecret(t.Secret, "shredstore token key v1"))
}

// NewRecord returns a record of the token that has no limits.
func (t Token) NewRecord(description string) TokenRecord {
	return TokenRecord{PublicKey: t.GetSigningKey().Public().(ed25519.PublicKey), Role: t.Role, Description: description, IsLegacy: t.IsLegacy}
}

// DeriveLegacyToken returns the storage or gateway token that belongs to the
// legacy key token t.
func (t Token) DeriveLegacyToken(role wire.Role) Token {
	return Token{
		Role: role, Settings: t.Settings, AuthorityCertificate: t.AuthorityCertificate, IsLegacy: true,
		Secret: deriveSecret(t.Secret, "shredstore join v1\x00"+role.String()),
	}
}

// ListInitialTokens returns the records of the tokens that `init` wrote together
// with the key token t.
func (t Token) ListInitialTokens() []TokenRecord {
	if !t.IsLegacy {
		return t.InitialTokens
	}
	const description = InitialTokenDescription + ", before release 0.3.0"
	return []TokenRecord{
		t.NewRecord(description), t.DeriveLegacyToken(wire.RoleStorage).NewRecord(description), t.DeriveLegacyToken(wire.RoleGateway).NewRecord(description),
	}
}

// Authority returns generation 0. It fails unless t is the key token from `init`.
func (t Token) Authority() (*Authority, error) {
	return OpenAuthority(t.AuthorityCertificate, t.Secret)
}

// NewCredentials returns credentials that trust the token's authorities.
func (t Token) NewCredentials(name string) (*Credentials, error) {
	credentials, err := NewCredentials(t.AuthorityCertificate, name, t.Role)
	if err != nil {
		return nil, err
	}
	return credentials, credentials.ExtendAuthorities(t.Authorities)
}

// Encode returns the token as one line of text that ends in a checksum.
func (t Token) Encode() (string, error) {
	if t.IsLegacy {
		return encodeLine(legacyTokenPrefix, t)
	}
	return encodeLine(tokenPrefix, t)
}

// Format prints the token without its secrets.
func (t Token) Format(state fmt.State, _ rune) { fmt.Fprintf(state, "Token(%s)", t.Role) }

// ParseToken decodes the output of Encode. It ignores a byte order mark and
// white space, which editors and terminals add.
func ParseToken(text string) (token Token, err error) {
	if token.IsLegacy = decodeLine(legacyTokenPrefix, text, &token); !token.IsLegacy && !decodeLine(tokenPrefix, text, &token) ||
		len(token.Secret) != ed25519.SeedSize {
		return Token{}, fmt.Errorf("join token does not start with %q, or is truncated or altered: %w", tokenPrefix, wire.ErrInvalid)
	}
	return token, nil
}
