package envelope

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// This file defines the ciphertexts that clients keep: cursors and the messages of KMS calls. Each is
// formatVersion, a random salt, and the output of AES-GCM under a key that is derived from those.
const (
	cursorLabel       = "shredstore cursor v1"
	cursorPrefixLabel = "shredstore cursor prefix v1"
	messageLabel      = "shredstore message v1"
)

func sealSalted(userKey keymem.UserKey, label string, plaintext, additionalData []byte) []byte {
	header := make([]byte, headerBytes, headerBytes+len(plaintext)+keymem.TagSize)
	header[0] = formatVersion
	rand.Read(header[1:])
	cipher := userKey.DeriveCipher(label, header)
	defer cipher.Destroy()
	return cipher.Seal(header, metaNonce, plaintext, additionalData)
}

// openSalted decrypts the output of sealSalted in place.
func openSalted(userKey keymem.UserKey, label string, ciphertext, additionalData []byte) ([]byte, error) {
	if len(ciphertext) < headerBytes {
		return nil, fmt.Errorf("ciphertext has %d bytes, expected at least %d: %w", len(ciphertext), headerBytes, wire.ErrCorrupt)
	}
	cipher := userKey.DeriveCipher(label, ciphertext[:headerBytes])
	defer cipher.Destroy()
	sealed := ciphertext[headerBytes:]
	return cipher.Open(sealed[:0], metaNonce, sealed, additionalData)
}

// EncryptCursor encrypts the state of a change feed. It hides the object ID in that state, and the
// partition's log index, which would show how much other users write.
func EncryptCursor(userKey keymem.UserKey, state []byte) []byte {
	return sealSalted(userKey, cursorLabel, state, nil)
}

// DecryptCursor decrypts the output of EncryptCursor in place.
func DecryptCursor(userKey keymem.UserKey, ciphertext []byte) ([]byte, error) {
	return openSalted(userKey, cursorLabel, ciphertext, nil)
}

// HashCursorPrefix returns a keyed hash by which a cursor recognizes its prefix without holding it.
func HashCursorPrefix(userKey keymem.UserKey, prefix string) [8]byte {
	sum := userKey.Sum(cursorPrefixLabel, wipe.AliasBytes(prefix))
	return [8]byte(sum[:])
}

// EncryptMessage encrypts plaintext for a client. The result holds neither the user's ID nor encryptionContext.
func EncryptMessage(userKey keymem.UserKey, plaintext []byte, encryptionContext map[string]string) []byte {
	additionalData := encodeContext(encryptionContext)
	defer clear(additionalData)
	return sealSalted(userKey, messageLabel, plaintext, additionalData)
}

// DecryptMessage decrypts the output of EncryptMessage in place, given an equal encryptionContext.
func DecryptMessage(userKey keymem.UserKey, ciphertext []byte, encryptionContext map[string]string) ([]byte, error) {
	additionalData := encodeContext(encryptionContext)
	defer clear(additionalData)
	return openSalted(userKey, messageLabel, ciphertext, additionalData)
}

// encodeContext returns each name and its value in the order of the names, both after their 32-bit lengths.
func encodeContext(encryptionContext map[string]string) (encoded []byte) {
	const lengthBytes = 4
	for _, name := range slices.Sorted(maps.Keys(encryptionContext)) {
		for _, text := range []string{name, encryptionContext[name]} {
			encoded = append(wire.AppendUint32(wipe.Grow(encoded, lengthBytes+len(text)), uint32(len(text))), text...)
		}
	}
	return encoded
}
