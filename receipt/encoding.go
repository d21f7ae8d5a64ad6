package receipt

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"reflect"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxDocumentBytes bounds the size of a receipt or trust file.
const MaxDocumentBytes = 4 << 20

// maxNestingDepth exceeds that of every valid document. Decoding recurses, and a browser's stack is small.
const maxNestingDepth = 32

// Hash is a 32-byte value, written as lowercase hexadecimal digits.
type Hash [32]byte

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }

// PublicKey is an Ed25519 public key, written as lowercase hexadecimal digits.
type PublicKey [32]byte

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return Hash(k).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// ClusterID identifies a cluster. It is written as lowercase hexadecimal digits.
type ClusterID [16]byte

func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ClusterID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ClusterID) UnmarshalText(text []byte) error { return decodeHex(id[:], text) }

func decodeHex(destination, text []byte) error {
	if len(text) == hex.EncodedLen(len(destination)) && !bytes.ContainsAny(text, "ABCDEF") {
		if _, err := hex.Decode(destination, text); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%w: %.80q is not %d lowercase hexadecimal digits", ErrMalformed, text, 2*len(destination))
}

// DecodeText returns the UTF-8 text of a saved file, without a byte order mark.
// The file is UTF-8, or UTF-16 with a byte order mark as Windows PowerShell writes it.
func DecodeText(data []byte) ([]byte, error) {
	if len(data) > MaxDocumentBytes {
		return nil, fmt.Errorf("%w: document exceeds the limit of %d bytes", ErrMalformed, MaxDocumentBytes)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return text, nil
}

// decodeDocument accepts any member order, white space and string escaping, in
// the encodings of DecodeText. Unlike encoding/json, it rejects missing, unknown,
// repeated and differently cased members, so that every JSON parser sees the
// values that were verified.
func decodeDocument(data []byte, document any) error {
	data, err := decodeJSONText(data)
	if err != nil {
		return err
	}
	var actual, expected map[string]any
	if err := json.Unmarshal(data, &actual); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if actual["version"] != float64(FormatVersion) {
		return fmt.Errorf(`%w: member "version" is %.20v, expected the number %d`, ErrMalformed, actual["version"], FormatVersion)
	}
	if err := json.Unmarshal(data, document); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	restoreCheckpoints(actual)
	canonical, err := json.Marshal(document)
	if err != nil || json.Unmarshal(canonical, &expected) != nil ||
		!reflect.DeepEqual(actual, expected) || measureJSON(data).memberCount != measureJSON(canonical).memberCount {
		return fmt.Errorf("%w: a JSON member is missing, unknown, repeated or not in canonical form", ErrMalformed)
	}
	return nil
}

// decodeJSONText is DecodeText with a limit on the nesting.
func decodeJSONText(data []byte) ([]byte, error) {
	text, err := DecodeText(data)
	if depth := measureJSON(text).maxDepth; depth > maxNestingDepth {
		return nil, fmt.Errorf("%w: JSON is nested %d levels deep, expected at most %d", ErrMalformed, depth, maxNestingDepth)
	}
	return text, err
}

type jsonShape struct{ memberCount, maxDepth int }

// measureJSON is exact for valid JSON, and does not recurse.
func measureJSON(data []byte) (shape jsonShape) {
	isInString, depth := false, 0
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == ':':
			shape.memberCount++
		case character == '{' || character == '[':
			depth++
			shape.maxDepth = max(shape.maxDepth, depth)
		case character == '}' || character == ']':
			depth--
		}
	}
	return shape
}
