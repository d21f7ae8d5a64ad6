package layers

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// ObjectAddress orders the items of a backup.
type ObjectAddress = storageapi.ObjectAddress

// GetUserRange returns the range from first up to and including last.
func GetUserRange(first, last wire.StorageID) wire.Range {
	for index := range slices.Backward(last[:]) {
		if last[index]++; last[index] != 0 {
			break
		}
	}
	return wire.Range{Start: first, End: last}
}

// coverRanges returns the smallest range that covers a and b.
func coverRanges(a, b wire.Range) wire.Range {
	if b.Start.Compare(a.Start) < 0 {
		a.Start = b.Start
	}
	if a.HasEnd() && (!b.HasEnd() || b.End.Compare(a.End) > 0) {
		a.End = b.End
	}
	return a
}

// getLastAddress returns the highest address of users.
func getLastAddress(users wire.Range) ObjectAddress {
	return storageapi.NewRangeSpan(users).Last
}

// Digest is a SHA-256 hash.
type Digest [sha256.Size]byte

// MarshalText returns the digest in hexadecimal.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText decodes the output of MarshalText.
func (d *Digest) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(d) {
		return fmt.Errorf("digest %.80q is not %d hexadecimal bytes: %w", text, len(d), wire.ErrInvalid)
	}
	*d = Digest(decoded)
	return nil
}
