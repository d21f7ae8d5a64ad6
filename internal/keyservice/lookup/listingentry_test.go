package lookup

import (
	"bytes"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

func TestListingEntriesOfBothFormatsDecode(t *testing.T) {
	key := keymem.UserKey{Key: keymem.GenerateKey()}
	defer key.Destroy()
	for _, version := range []wire.ClusterVersion{wire.ClusterVersion2, wire.ClusterVersion3} {
		for length := 1; length <= keyapi.MaxUserIDBytes; length++ {
			expected := strings.Repeat("u", length)
			if actual := decodeListingEntry(encodeListingEntry(wire.Subject{1}, key, expected, version), key); actual != expected {
				t.Errorf("cluster version %d: user ID = %q, expected %q", version, actual, expected)
			}
		}
	}
}

func TestModifiedListingEntryDoesNotDecrypt(t *testing.T) {
	key := keymem.UserKey{Key: keymem.GenerateKey()}
	defer key.Destroy()
	entry := encodeListingEntry(wire.Subject{1}, key, "halina", wire.ClusterVersion3)
	for index := range entry {
		modified := bytes.Clone(entry)
		modified[index] ^= 1
		if userID := decodeListingEntry(modified, key); userID != "" {
			t.Errorf("byte %d modified: user ID = %q, expected none", index, userID)
		}
	}
}
