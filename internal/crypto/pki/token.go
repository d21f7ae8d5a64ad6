package pki

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const tokenPrefix = "shredstore-token-v1."

// Token lets a node join one cluster in one role. It is a secret.
type Token struct {
	Role                 wire.Role            `json:"role"`
	Settings             wire.ClusterSettings `json:"settings"`
	AuthorityCertificate []byte               `json:"authority_certificate"`
	// Secret is the authority's private key in a key node's token, and the
	// proof that CheckJoinSecret accepts in any other.
	Secret []byte `json:"secret"`
	// InitialAccessKey is the first credential. Only a key node's token has it.
	InitialAccessKey wire.AccessKey `json:"initial_access_key,omitzero"`
}

// NewToken returns the join token for role.
func (a *Authority) NewToken(role wire.Role, settings wire.ClusterSettings) Token {
	token := Token{Role: role, Settings: settings, AuthorityCertificate: a.Certificate()}
	if role == wire.RoleKey {
		token.Secret = a.privateKey.Seed()
	} else {
		token.Secret = a.deriveJoinSecret(role)
	}
	return token
}

// CheckJoinSecret returns nil if secret comes from the storage or gateway
// token that NewToken made for role.
func (a *Authority) CheckJoinSecret(role wire.Role, secret []byte) error {
	if (role != wire.RoleStorage && role != wire.RoleGateway) || !hmac.Equal(secret, a.deriveJoinSecret(role)) {
		return fmt.Errorf("join token is not valid for role %s: %w", role, wire.ErrDenied)
	}
	return nil
}

func (a *Authority) deriveJoinSecret(role wire.Role) []byte {
	mac := hmac.New(sha256.New, a.privateKey.Seed())
	mac.Write([]byte("shredstore join v1\x00" + role.String()))
	return mac.Sum(nil)
}

// Authority returns the certificate authority in a key node's token.
func (t Token) Authority() (*Authority, error) {
	if t.Role != wire.RoleKey {
		return nil, fmt.Errorf("a %s token holds no certificate authority: %w", t.Role, wire.ErrDenied)
	}
	return parseAuthority(t.AuthorityCertificate, t.Secret)
}

// Encode returns the token as one line of text that ends in a checksum.
func (t Token) Encode() (string, error) {
	payload, err := json.Marshal(t)
	if err != nil {
		return "", fmt.Errorf("encode join token: %w", err)
	}
	return formatToken(payload), nil
}

// Format prints the token without its secrets.
func (t Token) Format(state fmt.State, _ rune) { fmt.Fprintf(state, "Token(%s)", t.Role) }

func formatToken(payload []byte) string {
	return fmt.Sprintf("%s%s.%08x", tokenPrefix, base64.RawURLEncoding.EncodeToString(payload), crc32.ChecksumIEEE(payload))
}

// ParseToken decodes the output of Encode. It ignores a byte order mark and
// white space, which editors and terminals add.
func ParseToken(text string) (Token, error) {
	text = strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), "")
	body, hasPrefix := strings.CutPrefix(text, tokenPrefix)
	if !hasPrefix {
		return Token{}, fmt.Errorf("join token does not start with %q: %w", tokenPrefix, wire.ErrInvalid)
	}
	encoded, _, _ := strings.Cut(body, ".")
	payload, err := base64.RawURLEncoding.DecodeString(encoded)
	var token Token
	if err != nil || formatToken(payload) != text || json.Unmarshal(payload, &token) != nil ||
		len(token.Secret) != ed25519.SeedSize {
		return Token{}, fmt.Errorf("join token is truncated or altered: %w", wire.ErrInvalid)
	}
	return token, nil
}
