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
	for length := 1; length <= keyapi.MaxUserIDBytes; length++ {
		expected := strings.Repeat("u", length)
		padded := append([]byte(expected), make([]byte, (listingPaddingBytes-length%listingPaddingBytes)%listingPaddingBytes)...)
		format1Entry := append(make([]byte, listingSubjectBytes), applyFormat1Keystream(key, padded)...)
		for index, entry := range [][]byte{format1Entry, encodeListingEntry(wire.Subject{1}, key, expected)} {
			if actual := decodeListingEntry(entry, key); actual != expected {
				t.Errorf("format %d: user ID = %q, expected %q", index+1, actual, expected)
			}
		}
	}
}

func TestModifiedListingEntryDoesNotDecrypt(t *testing.T) {
	key := keymem.UserKey{Key: keymem.GenerateKey()}
	defer key.Destroy()
	entry := encodeListingEntry(wire.Subject{1}, key, "halina")
	for index := range entry {
		modified := bytes.Clone(entry)
		modified[index] ^= 1
		if userID := decodeListingEntry(modified, key); userID != "" {
			t.Errorf("byte %d modified: user ID = %q, expected none", index, userID)
		}
	}
}
