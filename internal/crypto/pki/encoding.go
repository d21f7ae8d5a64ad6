package pki

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const savedPrefix = "shredstore-credentials-v1."

func formatLine(prefix string, payload []byte) string {
	return fmt.Sprintf("%s%s.%08x", prefix, base64.RawURLEncoding.EncodeToString(payload), crc32.ChecksumIEEE(payload))
}

// encodeLine returns prefix, the JSON of value in base64, and a checksum.
func encodeLine(prefix string, value any) (string, error) {
	payload, err := json.Marshal(value)
	return formatLine(prefix, payload), err
}

// decodeLine reports whether text is an intact output of encodeLine with prefix.
func decodeLine(prefix, text string, value any) bool {
	text = strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), "")
	encoded, _, _ := strings.Cut(strings.TrimPrefix(text, prefix), ".")
	payload, err := base64.RawURLEncoding.DecodeString(encoded)
	return err == nil && formatLine(prefix, payload) == text && json.Unmarshal(payload, value) == nil
}

// Saved is what a node with a disk keeps across restarts.
type Saved struct {
	Name string `json:"name"`
	// IdentitySeed is the private key with which a storage node renews its certificate.
	IdentitySeed []byte         `json:"identity_seed,omitempty"`
	Authorities  AuthorityChain `json:"authorities"`
	Membership   Membership     `json:"membership,omitzero"`
}

// Encode returns one line of text that ends in a checksum.
func (s Saved) Encode() (string, error) { return encodeLine(savedPrefix, s) }

// ParseSaved decodes the output of Saved.Encode.
func ParseSaved(text string) (saved Saved, err error) {
	if !decodeLine(savedPrefix, text, &saved) {
		return Saved{}, fmt.Errorf("saved credentials have a wrong header or checksum: %w", wire.ErrCorrupt)
	}
	return saved, nil
}
