package seal

import (
	"crypto/ed25519"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

// SignersPin is a prefix of the hash of a member set. It fills the half of an
// identity's label that follows the cluster ID.
type SignersPin [16]byte

// NewSignersPin returns the pin of the member set with hash.
func NewSignersPin(hash receipt.Hash) SignersPin { return SignersPin(hash[:]) }

// GetSignersPin returns the last argument of PinSigners, or zero.
func (s *Store) GetSignersPin() SignersPin {
	s.recordMutex.RLock()
	defer s.recordMutex.RUnlock()
	if current := s.findIdentity(); current != nil {
		return SignersPin(current.label[len(wire.ClusterID{}):])
	}
	return SignersPin{}
}

// PinSigners atomically records which members sign the key archive, so that a
// recovery has one input that nobody with access to the repository can forge.
func (s *Store) PinSigners(pin SignersPin) error {
	return s.updateIdentity(func(identity *record) { copy(identity.label[len(wire.ClusterID{}):], pin[:]) })
}

// SignStatement returns the Ed25519 signature of statement for purpose. Unlike a
// cosignature it vouches for no seal key, so it works while the device fails.
func (s *Store) SignStatement(purpose string, statement []byte) ([]byte, error) {
	s.recordMutex.RLock()
	defer s.recordMutex.RUnlock()
	return s.signMessage(wire.EncodeStatement(purpose, statement))
}

// VerifyStatement reports whether signature is from SignStatement of the store with signingKey.
func VerifyStatement(signingKey receipt.PublicKey, purpose string, statement, signature []byte) bool {
	return ed25519.Verify(signingKey[:], wire.EncodeStatement(purpose, statement), signature)
}
