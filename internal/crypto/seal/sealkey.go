package seal

import (
	"crypto/hpke"
	"crypto/sha256"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// PublicKey is the encoding of an ML-KEM-768 + X25519 HPKE public key.
type PublicKey []byte

// KeyID is the SHA-256 hash of a PublicKey.
type KeyID [sha256.Size]byte

// ID returns the key's identifier.
func (k PublicKey) ID() KeyID { return sha256.Sum256(k) }

// Validate fails with wire.ErrInvalid if k is malformed.
func (k PublicKey) Validate() error {
	_, err := k.parse()
	return err
}

func (k PublicKey) parse() (hpke.PublicKey, error) {
	parsed, err := hpke.MLKEM768X25519().NewPublicKey(k)
	if err != nil {
		return nil, fmt.Errorf("seal public key of %d bytes: %w: %w", len(k), err, wire.ErrInvalid)
	}
	return parsed, nil
}

// exposePrivateKey expands seed for the duration of use. The expanded key is
// never cached, because only a garbage collection can erase it.
func exposePrivateKey(seed keymem.Key, use func(hpke.PrivateKey)) {
	seed.Expose(func(material []byte) {
		privateKey, err := hpke.MLKEM768X25519().NewPrivateKey(material)
		if err != nil {
			panic(fmt.Sprintf("expand seal key: %v", err))
		}
		use(privateKey)
	})
}

func derivePublicKey(seed keymem.Key) (publicKey PublicKey) {
	exposePrivateKey(seed, func(privateKey hpke.PrivateKey) { publicKey = privateKey.PublicKey().Bytes() })
	return publicKey
}

func (r *record) describeKey() KeyInfo {
	publicKey := PublicKey(r.publicKey)
	return KeyInfo{ID: publicKey.ID(), PublicKey: publicKey, Checkpoint: Checkpoint{Size: r.number, Hash: r.label}}
}

// ListKeys returns the seal keys, oldest first.
func (s *Store) ListKeys() []KeyInfo {
	s.recordMutex.RLock()
	defer s.recordMutex.RUnlock()
	var keys []KeyInfo
	for _, index := range s.listOccupied(sealKeySlots) {
		keys = append(keys, s.records[index].describeKey())
	}
	return keys
}

// GenerateKey stores a new seal key together with the last checkpoint that the
// member has applied. It fails with wire.ErrConflict if the store holds two.
func (s *Store) GenerateKey(checkpoint Checkpoint) (KeyInfo, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added, err := s.addRecord(sealKeySlots, record{number: checkpoint.Size, label: checkpoint.Hash, secret: keymem.GenerateKey()})
	if err != nil {
		return KeyInfo{}, err
	}
	return added.describeKey(), nil
}

func (s *Store) findKey(id KeyID) (slotIndex int, found bool) {
	for _, index := range s.listOccupied(sealKeySlots) {
		if PublicKey(s.records[index].publicKey).ID() == id {
			return index, true
		}
	}
	return 0, false
}

// DestroyKey overwrites a seal key on the device and erases it from memory,
// together with the heap copies of earlier shares and roots. It does nothing for
// an unknown id.
func (s *Store) DestroyKey(id KeyID) error {
	defer s.collectGarbage()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, found := s.findKey(id); found {
		return s.writeRecord(index, record{})
	}
	return nil
}

// OpenShare decrypts the share of sealed that is encrypted to one of the store's
// keys and checks it against its digest. The caller must destroy the value. It
// fails with wire.ErrNotFound if the store has none of the keys.
func (s *Store) OpenShare(sealed *SealedRoot) (Share, error) {
	s.recordMutex.RLock()
	defer s.recordMutex.RUnlock()
	for _, share := range sealed.Shares {
		if index, found := s.findKey(share.KeyID); found {
			return sealed.decryptShare(share, s.records[index].secret)
		}
	}
	return Share{}, fmt.Errorf("seal store holds none of the %d keys that the root is encrypted to: %w",
		len(sealed.Shares), wire.ErrNotFound)
}
