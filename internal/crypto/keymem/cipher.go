package keymem

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"fmt"
	"reflect"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Sizes of AES-256-GCM values in bytes.
const (
	NonceSize      = 12
	TagSize        = 16
	WrappedKeySize = NonceSize + KeySize + TagSize
)

// ErrAuthentication means that a ciphertext does not match its key, nonce or
// additional data. It matches wire.ErrCorrupt.
var ErrAuthentication = fmt.Errorf("ciphertext authentication failed: %w", wire.ErrCorrupt)

// Nonce is an AES-GCM nonce.
type Nonce [NonceSize]byte

// GenerateNonce returns a random nonce.
func GenerateNonce() (nonce Nonce) {
	rand.Read(nonce[:])
	return nonce
}

// WrappedKey is an encrypted key: nonce, ciphertext and tag.
type WrappedKey [WrappedKeySize]byte

// Nonce returns the nonce that was passed to Wrap.
func (w *WrappedKey) Nonce() Nonce { return Nonce(w[:NonceSize]) }

// Cipher is AES-256-GCM. It holds a copy of its key on the heap until Destroy,
// independent of the Key that it came from. Seal and Open are safe for
// concurrent use; Wrap and Unwrap are not.
type Cipher struct {
	aead cipher.AEAD
	// scratch replaces local variables that would escape through aead.
	scratch WrappedKey
}

// NewCipher returns a cipher under k, which the caller must destroy.
func (k Key) NewCipher() *Cipher {
	created := &Cipher{aead: newAEAD(k.getMaterial())}
	k.getMaterial() // Detects a concurrent Destroy.
	return created
}

// DeriveCipher returns a cipher under k.Derive(label, parts...), which the
// caller must destroy.
//
//go:noinline
func (k Key) DeriveCipher(label string, parts ...[]byte) *Cipher {
	// Inlining could move the scratch buffer to a stack, which the runtime
	// copies without wiping when it grows.
	created := new(Cipher)
	material := (*[KeySize]byte)(created.scratch[:])
	k.computeLabeledHMAC(material, label, parts)
	created.aead = newAEAD(material)
	clear(material[:])
	return created
}

// newAEAD runs outside Protect because it allocates; its two key schedules are
// zeroed explicitly instead. See journal/key-wiping.md.
func newAEAD(material *[KeySize]byte) cipher.AEAD {
	block, err := aes.NewCipher(material[:])
	if err != nil {
		panic(fmt.Sprintf("create AES-256 cipher: %v", err))
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(fmt.Sprintf("create GCM: %v", err))
	}
	zeroPointee(block) // aead holds its own copy of the key schedule.
	return aead
}

func zeroPointee(pointer any) { reflect.ValueOf(pointer).Elem().SetZero() }

// Destroy wipes the key schedule; later operations panic. It does nothing for a
// nil or destroyed cipher.
func (c *Cipher) Destroy() {
	if c != nil && c.aead != nil {
		zeroPointee(c.aead)
		c.aead = nil
	}
}

// Seal appends the ciphertext and tag to destination, as cipher.AEAD does.
func (c *Cipher) Seal(destination, nonce, plaintext, additionalData []byte) []byte {
	return c.aead.Seal(destination, nonce, plaintext, additionalData)
}

// Open appends the plaintext to destination, or returns ErrAuthentication.
func (c *Cipher) Open(destination, nonce, ciphertext, additionalData []byte) ([]byte, error) {
	plaintext, err := c.aead.Open(destination, nonce, ciphertext, additionalData)
	if err != nil {
		return nil, ErrAuthentication
	}
	return plaintext, nil
}

// Wrap encrypts key. Under one cipher key, a nonce must not be used for two
// different inputs.
func (c *Cipher) Wrap(key Key, nonce Nonce, additionalData []byte) WrappedKey {
	prefix := c.scratch[:copy(c.scratch[:], nonce[:])]
	key.Expose(func(material []byte) { c.aead.Seal(prefix, prefix, material, additionalData) })
	return c.scratch
}

// Unwrap decrypts a key, which the caller must destroy, or returns
// ErrAuthentication.
func (c *Cipher) Unwrap(wrapped WrappedKey, additionalData []byte) (Key, error) {
	c.scratch = wrapped
	key, material := allocateKey()
	var err error
	Protect(func() {
		_, err = c.aead.Open(material[:0], c.scratch[:NonceSize], c.scratch[NonceSize:], additionalData)
	})
	if err != nil {
		key.Destroy()
		return Key{}, ErrAuthentication
	}
	return key, nil
}
