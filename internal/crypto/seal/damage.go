package seal

import (
	"errors"
	"slices"
)

var errDamaged = errors.New("a damaged seal store slot may hold a key")

// correctBitFlip restores data, which fails its checksum, if exactly one bit is
// inverted. The checksum has 112 bits, so a wrong correction is infeasible.
func correctBitFlip(data []byte) (isCorrected bool) {
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if hasValidChecksum(data) {
			return true
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
	return false
}

func hasSecretBytes(data []byte) bool {
	return slices.ContainsFunc(data[secretOffset:checksumOffset], func(value byte) bool { return value != 0 })
}

// HasDamagedSlot reports whether a slot failed its checksum at Open and may hold all
// or most of a key, which ListKeys and Identity omit.
func (s *Store) HasDamagedSlot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.isDamaged[:], true)
}

// EraseDamagedSlots overwrites those slots. The caller must know that the cluster
// does not need what they held.
func (s *Store) EraseDamagedSlots() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.eraseSlots(listMarkedSlots(s.isDamaged))
}

func listMarkedSlots(marks [SlotCount]bool) (slots []int) {
	for index, isMarked := range marks {
		if isMarked {
			slots = append(slots, index)
		}
	}
	return slots
}
