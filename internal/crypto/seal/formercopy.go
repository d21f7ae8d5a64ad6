package seal

import (
	"errors"
	"slices"
)

var errMediumChanged = errors.New("the seal store's device reaches another medium")

// HasFormerCopy reports whether the store was moved from a medium that has not been
// overwritten. That medium may hold seal keys that the store has since destroyed, so the
// member must not cosign. The flag is part of the stored identity, and so survives a restart.
func (s *Store) HasFormerCopy() bool {
	s.recordMutex.RLock()
	defer s.recordMutex.RUnlock()
	current := s.findIdentity()
	return current != nil && current.hasFormerCopy
}

// RecordFormerCopy durably sets HasFormerCopy for a copy of which only the caller knows. It raises
// WriteCount above copiedWriteCount, which includes failed writes that this medium never saw.
func (s *Store) RecordFormerCopy(copiedWriteCount uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeCount.Store(max(s.writeCount.Load(), copiedWriteCount))
	s.hasUnreachableCopy = true
	return s.writeFormerCopyFlag(true)
}

// RecordCopyDestruction durably clears HasFormerCopy. An administrator must have stated
// that the former media are destroyed.
func (s *Store) RecordCopyDestruction() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeFormerDevices()
	s.hasUnreachableCopy = false
	return s.writeFormerCopyFlag(false)
}

func (s *Store) writeFormerCopyFlag(hasFormerCopy bool) error {
	if s.HasFormerCopy() == hasFormerCopy {
		return nil
	}
	return s.writeIdentity(func(identity *record) { identity.hasFormerCopy = hasFormerCopy })
}

// markIdentityAsCopied changes only memory. repairSlots writes the identity slots first,
// so the new medium has the flag before it has a seal key.
func (s *Store) markIdentityAsCopied() {
	s.recordMutex.Lock()
	defer s.recordMutex.Unlock()
	for _, index := range s.listOccupied(identitySlots) {
		s.records[index].hasFormerCopy = true
	}
	// The first write to the new medium must exceed every count that the former one may have.
	if current := s.findIdentity(); current != nil {
		current.writeCount = s.writeCount.Load()
	}
}

// eraseFormerDevices clears HasFormerCopy once every former copy is overwritten. A device
// that fails is tried again at the next call.
func (s *Store) eraseFormerDevices() error {
	s.formerDevices = slices.DeleteFunc(s.formerDevices, func(former Device) bool {
		for index := range SlotCount {
			if writeSlot(former, index, &record{}) != nil {
				return false
			}
		}
		_ = former.Close() // Its writes are synced.
		return true
	})
	if len(s.formerDevices) > 0 || s.hasUnreachableCopy {
		return nil
	}
	return s.writeFormerCopyFlag(false)
}

func (s *Store) closeFormerDevices() {
	for _, former := range s.formerDevices {
		_ = former.Close() // Nothing relies on a write to it.
	}
	s.formerDevices = nil
}
