package temporary

import (
	"bytes"
	"crypto/rand"
	"encoding/base32"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/wipe"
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
	encoded, err := wipe.MarshalJSON(session)
	if err != nil {
		return session, "", fmt.Errorf("encode the session: %w", err)
	}
	return session, tokenPrefix + base64.RawURLEncoding.EncodeToString(encoded), nil
}

// ParseToken decodes a token without authenticating it.
func ParseToken(token string) (*Claims, error) { return ParseTokenInArena(new(wipe.Arena), token) }

// ParseTokenInArena is ParseToken, and keeps the prefixes, which are parts of object names, in arena.
func ParseTokenInArena(arena *wipe.Arena, token string) (*Claims, error) {
	text, hasPrefix := strings.CutPrefix(token, tokenPrefix)
	encoded, err := base64.RawURLEncoding.AppendDecode(arena.Reserve(base64.RawURLEncoding.DecodedLen(len(text))), wipe.AliasBytes(text))
	var decoded struct {
		Claims
		// These fields hide those of Claims with the same JSON names.
		Prefix      aliasedText `json:"prefix"`
		OtherGrants []struct {
			Grant
			Prefix aliasedText `json:"prefix"`
		} `json:"other_grants"`
	}
	if !hasPrefix || err != nil || json.Unmarshal(encoded, &decoded) != nil {
		return nil, ErrInvalidToken
	}
	session := &decoded.Claims
	session.Prefix = string(decoded.Prefix)
	for _, other := range decoded.OtherGrants {
		other.Grant.Prefix = string(other.Prefix)
		session.OtherGrants = append(session.OtherGrants, other.Grant)
	}
	return session, nil
}

// aliasedText is a JSON string that refers to its document. One with an escape is copied to memory that the collector zeroes.
type aliasedText string

func (t *aliasedText) UnmarshalJSON(encoded []byte) (err error) {
	if encoded[0] == '"' && !bytes.Contains(encoded, []byte(`\`)) {
		*t = aliasedText(wipe.AliasString(encoded[1 : len(encoded)-1]))
		return nil
	}
	keymem.Protect(func() { err = json.Unmarshal(encoded, (*string)(t)) })
	return err
}

// DeriveSecret returns the secret access key that belongs to token.
func DeriveSecret(parentSecret, token string) string {
	sum := sigv4.ComputeHMAC([]byte(parentSecret), "shredstore session secret\x00", token)
	return base32.StdEncoding.EncodeToString(sum[:])[:secretLength]
}
