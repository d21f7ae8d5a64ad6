package keymem

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const maxLabelBytes = 63

var (
	innerPad = slices.Repeat([]byte{0x36}, sha256.BlockSize)
	outerPad = slices.Repeat([]byte{0x5c}, sha256.BlockSize)
)

// computeHMAC writes HMAC-SHA-256(k, prefix || parts...) to output. crypto/hmac
// keeps the padded key in heap objects that cannot be wiped; this composition
// of RFC 2104 stays on the stack. If it were inlined, the compiler would stop
// inlining sha256.New in the closure, and every buffer would escape.
//
//go:noinline
func (k Key) computeHMAC(output *[sha256.Size]byte, prefix []byte, parts [][]byte) {
	k.Expose(func(material []byte) {
		var paddedKey, block [sha256.BlockSize]byte
		var innerSum [sha256.Size]byte
		copy(paddedKey[:], material)

		digest := sha256.New()
		subtle.XORBytes(block[:], paddedKey[:], innerPad)
		digest.Write(block[:])
		digest.Write(prefix)
		for _, part := range parts {
			digest.Write(part)
		}
		digest.Sum(innerSum[:0])

		digest.Reset()
		subtle.XORBytes(block[:], paddedKey[:], outerPad)
		digest.Write(block[:])
		digest.Write(innerSum[:])
		digest.Sum(output[:0])
	})
}

func (k Key) computeLabeledHMAC(output *[sha256.Size]byte, label string, parts [][]byte) {
	if len(label) > maxLabelBytes {
		panic(fmt.Sprintf("label has %d bytes, limit is %d", len(label), maxLabelBytes))
	}
	var prefix [maxLabelBytes + 1]byte
	k.computeHMAC(output, prefix[:copy(prefix[:], label)+1], parts)
}

// Sum returns HMAC-SHA-256(k, label || 0x00 || parts...) for a result that is
// not secret. Parts are concatenated, so at most one may vary in length. Never
// pass one label to both Sum and Derive.
func (k Key) Sum(label string, parts ...[]byte) (sum [sha256.Size]byte) {
	k.computeLabeledHMAC(&sum, label, parts)
	return sum
}

// Derive is Sum for a secret result, which the caller must destroy.
func (k Key) Derive(label string, parts ...[]byte) Key {
	derived, material := allocateKey()
	k.computeLabeledHMAC(material, label, parts)
	return derived
}

// UserKey is the key from which all keys of one user's data are derived.
type UserKey struct{ Key }

// StorageID returns the name of the key's user on storage nodes.
func (k UserKey) StorageID() (id wire.StorageID) {
	sum := k.Sum("shredstore storage id v1")
	copy(id[:], sum[:])
	return id
}

// SubjectKey is the cluster's permanent key for pseudonymous user identifiers.
type SubjectKey struct{ Key }

// DeriveSubject returns subject = SHA-256(salt || userID) and
// salt = HMAC-SHA-256(k, userID).
func (k SubjectKey) DeriveSubject(userID string) (subject wire.Subject, salt [sha256.Size]byte) {
	var buffer [128]byte
	message := append(buffer[:len(salt)], userID...)
	k.computeHMAC(&salt, message[len(salt):], nil)
	copy(message, salt[:])
	return sha256.Sum256(message), salt
}
