package keymem

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // Deprecated as not post-quantum. Exchanges run inside TLS, and 0.2.0 speaks X25519.

	"github.com/harbornote/shredstore/internal/api/wire"
)

// ephemeralKeyLifetime is how long Acquire returns the same ephemeral key.
const ephemeralKeyLifetime = 250 * time.Millisecond

// EphemeralPublicKey is the X25519 public key of an EphemeralKey.
type EphemeralPublicKey [32]byte

// Exchange provides short-lived ciphers for sending keys to another process.
// TLS and transport buffers cannot be wiped, so a key must never be in them
// unwrapped. The channel must be authenticated. The zero value is ready to use.
//
// The client acquires an ephemeral key, sends its public key with the request and
// holds the ephemeral key until the reply. The server acquires an ephemeral key, wraps keys
// with NewCipher(client public key) and random nonces, and replies with its own
// public key, from which the client gets the same cipher.
type Exchange struct {
	mutex   sync.Mutex
	current *EphemeralKey
}

// EphemeralKey is an ephemeral key pair and the secrets agreed with it.
type EphemeralKey struct {
	privateKey     Key
	publicKey      EphemeralPublicKey
	referenceCount atomic.Int64

	mutex      sync.Mutex
	sharedKeys map[EphemeralPublicKey]Key
}

// Acquire returns the current ephemeral key, which the caller must release.
func (e *Exchange) Acquire() *EphemeralKey {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.current == nil {
		e.current = newEphemeralKey()
		time.AfterFunc(ephemeralKeyLifetime, e.retireEphemeralKey)
	}
	e.current.referenceCount.Add(1)
	return e.current
}

func (e *Exchange) retireEphemeralKey() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.current.Release()
	e.current = nil
}

func newEphemeralKey() *EphemeralKey {
	ephemeralKey := &EphemeralKey{privateKey: GenerateKey(), sharedKeys: map[EphemeralPublicKey]Key{}}
	ephemeralKey.referenceCount.Store(1)
	ephemeralKey.privateKey.Expose(func(material []byte) { x25519.KeyGen((*x25519.Key)(&ephemeralKey.publicKey), (*x25519.Key)(material)) })
	return ephemeralKey
}

// PublicKey returns the value that the peer passes to NewCipher.
func (s *EphemeralKey) PublicKey() EphemeralPublicKey { return s.publicKey }

// NewCipher returns the cipher shared with peer, which the caller must destroy.
// Only the first call for each peer performs a key agreement.
func (s *EphemeralKey) NewCipher(peer EphemeralPublicKey) (*Cipher, error) {
	sharedKey, err := s.getSharedKey(peer)
	if err != nil {
		return nil, fmt.Errorf("ephemeral public key %x: %w: %w", peer, err, wire.ErrInvalid)
	}
	return sharedKey.DeriveCipher("shredstore key exchange v1"), nil
}

func (s *EphemeralKey) getSharedKey(peer EphemeralPublicKey) (Key, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sharedKey, exists := s.sharedKeys[peer]; exists {
		return sharedKey, nil
	}
	sharedKey, isValid := computeSharedKey(s.privateKey, peer)
	if !isValid {
		sharedKey.Destroy()
		return Key{}, errors.New("it is a point of low order")
	}
	s.sharedKeys[peer] = sharedKey
	return sharedKey, nil
}

// computeSharedKey leaves no secret on the heap. Package crypto/ecdh would, and an idle
// gateway may not collect garbage for minutes.
func computeSharedKey(privateKey Key, peer EphemeralPublicKey) (_ Key, isValid bool) {
	sharedKey, shared := allocateKey()
	privateKey.Expose(func(material []byte) {
		isValid = x25519.Shared((*x25519.Key)(shared), (*x25519.Key)(material), (*x25519.Key)(&peer))
	})
	return sharedKey, isValid
}

// Release ends one Acquire. The last release of a retired ephemeral key wipes it.
func (s *EphemeralKey) Release() {
	if s.referenceCount.Add(-1) > 0 {
		return
	}
	s.privateKey.Destroy()
	for _, sharedKey := range s.sharedKeys {
		sharedKey.Destroy()
	}
}
