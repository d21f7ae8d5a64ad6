package repository

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const documentVersion = 1

// document is a JSON value with a format version and a checksum.
type document struct {
	Version int             `json:"version"`
	SHA256  string          `json:"sha256"`
	Content json.RawMessage `json:"content"`
}

// EncodeDocument returns value as versioned, checksummed JSON.
func EncodeDocument(value any) ([]byte, error) {
	content, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return wrapContent(content), nil
}

func wrapContent(content []byte) []byte {
	return fmt.Appendf(nil, `{"version":%d,"sha256":"%x","content":%s}`+"\n", documentVersion, sha256.Sum256(content), content)
}

// DecodeDocument decodes the output of EncodeDocument into value. Any change to
// encoded gives an error that wraps wire.ErrCorrupt and includes name.
func DecodeDocument(name string, encoded []byte, value any) error {
	var parsed document
	err := json.Unmarshal(encoded, &parsed)
	if err == nil && parsed.Version != documentVersion {
		return fmt.Errorf("file %s has format version %d, expected %d: %w", name, parsed.Version, documentVersion, wire.ErrCorrupt)
	}
	if err != nil || string(wrapContent(parsed.Content)) != string(encoded) || json.Unmarshal(parsed.Content, value) != nil {
		return fmt.Errorf("file %s fails its checksum: %w", name, wire.ErrCorrupt)
	}
	return nil
}
