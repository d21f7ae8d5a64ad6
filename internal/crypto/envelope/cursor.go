package envelope

import (
	"crypto/rand"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	cursorLabel       = "shredstore cursor v1"
	cursorPrefixLabel = "shredstore cursor prefix v1"
)

// EncryptCursor encrypts the state of a change feed under a new key. It hides the object ID in that state, and the
// partition's log index, which would show how much other users write.
func EncryptCursor(userKey keymem.UserKey, state []byte) []byte {
	header := make([]byte, headerBytes, headerBytes+len(state)+keymem.TagSize)
	header[0] = formatVersion
	rand.Read(header[1:])
	cipher := userKey.DeriveCipher(cursorLabel, header)
	defer cipher.Destroy()
	return cipher.Seal(header, metaNonce, state, nil)
}

// DecryptCursor returns the argument of EncryptCursor.
func DecryptCursor(userKey keymem.UserKey, ciphertext []byte) ([]byte, error) {
	if len(ciphertext) < headerBytes {
		return nil, fmt.Errorf("cursor has %d bytes, expected at least %d: %w", len(ciphertext), headerBytes, wire.ErrCorrupt)
	}
	cipher := userKey.DeriveCipher(cursorLabel, ciphertext[:headerBytes])
	defer cipher.Destroy()
	return cipher.Open(nil, metaNonce, ciphertext[headerBytes:], nil)
}

// HashCursorPrefix returns a keyed hash by which a cursor recognizes its prefix without holding it.
func HashCursorPrefix(userKey keymem.UserKey, prefix string) [8]byte {
	sum := userKey.Sum(cursorPrefixLabel, wipe.AliasBytes(prefix))
	return [8]byte(sum[:])
}
