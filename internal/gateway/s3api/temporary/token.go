package temporary

import (
	"crypto/rand"
	"encoding/base32"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
)

const (
	// tokenPrefix is the version of the token format.
	tokenPrefix                     = "v1."
	accessKeyIDLength, secretLength = 20, 40
)

// ErrInvalidToken means that a text is not a session token.
var ErrInvalidToken = errors.New("the session token is malformed")

// Claims is the content of a session token. It is authentic once a signature has
// been verified with the result of DeriveSecret.
type Claims struct {
	AccessKeyID string `json:"id"`
	ParentKeyID string `json:"parent"`
	// ExpiresAt is a Unix time in seconds.
	ExpiresAt int64 `json:"expires"`
	Scope
}

// NewSession returns a session with a random access key ID, and its token.
func NewSession(parentKeyID string, scope Scope, expiresAt time.Time) (Claims, string, error) {
	session := Claims{AccessKeyID: ("ST" + rand.Text())[:accessKeyIDLength], ParentKeyID: parentKeyID, ExpiresAt: expiresAt.Unix(), Scope: scope}
	encoded, err := json.Marshal(session)
	if err != nil {
		return session, "", fmt.Errorf("encode the session: %w", err)
	}
	return session, tokenPrefix + base64.RawURLEncoding.EncodeToString(encoded), nil
}

// ParseToken decodes a token without authenticating it.
func ParseToken(token string) (*Claims, error) {
	text, hasPrefix := strings.CutPrefix(token, tokenPrefix)
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	session := new(Claims)
	if !hasPrefix || err != nil || json.Unmarshal(encoded, session) != nil {
		return nil, ErrInvalidToken
	}
	return session, nil
}

// DeriveSecret returns the secret access key that belongs to token.
func DeriveSecret(parentSecret, token string) string {
	sum := sigv4.ComputeHMAC([]byte(parentSecret), "shredstore session secret\x00", token)
	return base32.StdEncoding.EncodeToString(sum[:])[:secretLength]
}
