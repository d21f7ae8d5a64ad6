package seal

import (
	"crypto/ed25519"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// The number of an identity holds the incarnation, above it the lease mark, and above that the mirror generation.
const (
	incarnationBitCount   = 16
	mirrorGenerationShift = incarnationBitCount + 8
	incarnationMask       = 1<<incarnationBitCount - 1
)

var errNoIdentity = fmt.Errorf("seal store has no signing key: %w", wire.ErrNotFound)

// findIdentity returns the newest identity record, or nil.
func (s *Store) findIdentity() *record {
	occupied := s.listOccupied(identitySlots)
	if len(occupied) == 0 {
		return nil
	}
	return &s.records[occupied[len(occupied)-1]]
}

// Identity returns the store's identity, or false before Initialize.
func (s *Store) Identity() (Identity, bool) {
	s.recordMutex.RLock()
	defer s.recordMutex.RUnlock()
	current := s.findIdentity()
	if current == nil {
		return Identity{}, false
	}
	return Identity{Cluster: wire.ClusterID(current.label[:]), Incarnation: current.number & incarnationMask, SigningKey: current.publicKey}, true
}

// Initialize generates the signing key. It fails with wire.ErrConflict if the
// store has one.
func (s *Store) Initialize(cluster wire.ClusterID, incarnation uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.findIdentity(); current != nil {
		return fmt.Errorf("seal store already belongs to cluster %s, incarnation %d: %w",
			wire.ClusterID(current.label[:]), current.number&incarnationMask, wire.ErrConflict)
	}
	identity := record{number: incarnation, secret: keymem.GenerateKey()}
	copy(identity.label[:], cluster[:])
	_, err := s.addRecord(identitySlots, identity)
	return err
}

// SetIncarnation atomically moves the store, with its keys, to incarnation.
func (s *Store) SetIncarnation(incarnation uint64) error {
	return s.updateIdentity(func(identity *record) { identity.number = identity.number&^incarnationMask | incarnation })
}

func (s *Store) updateIdentity(edit func(*record)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeIdentity(edit)
}

// writeIdentity writes a copy of the identity, as modified by edit, to the spare slot.
func (s *Store) writeIdentity(edit func(*record)) error {
	current := s.findIdentity()
	if current == nil {
		return errNoIdentity
	}
	spareIndex := identitySlots[0]
	if current == &s.records[spareIndex] {
		spareIndex = identitySlots[1]
	}
	updated := record{number: current.number, label: current.label, hasFormerCopy: current.hasFormerCopy, secret: current.secret.Clone()}
	edit(&updated)
	return s.writeRecord(spareIndex, updated)
}

// Sign returns the Ed25519 signature of message. It fails while the device may
// hold a key that ListKeys omits, which a failed write or damage can cause.
func (s *Store) Sign(message []byte) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.eraseDirtySlots(); err != nil {
		return nil, err
	}
	if len(listMarkedSlots(s.isDamaged)) > 0 {
		return nil, errDamaged
	}
	return s.signMessage(message)
}

// SignCertificate returns the Ed25519 signature of the DER body of a certificate. That vouches
// for no seal key, so it works with a damaged slot, which a node may erase only after it has
// authenticated to the quorum. It fails with wire.ErrInvalid for text, such as a checkpoint.
func (s *Store) SignCertificate(body []byte) ([]byte, error) {
	// A sequence tag followed by a length of one to three bytes is not valid UTF-8.
	const sequenceTag, minLengthPrefix, maxLengthPrefix = 0x30, 0x81, 0x83
	if len(body) < 2 || body[0] != sequenceTag || body[1] < minLengthPrefix || body[1] > maxLengthPrefix {
		return nil, fmt.Errorf("body of %d bytes is not a DER certificate body: %w", len(body), wire.ErrInvalid)
	}
	s.recordMutex.RLock()
	defer s.recordMutex.RUnlock()
	return s.signMessage(body)
}

func (s *Store) signMessage(message []byte) ([]byte, error) {
	current := s.findIdentity()
	if current == nil {
		return nil, errNoIdentity
	}
	signature := make([]byte, ed25519.SignatureSize)
	current.secret.Expose(func(seed []byte) { copy(signature, ed25519.Sign(ed25519.NewKeyFromSeed(seed), message)) })
	return signature, nil
}
