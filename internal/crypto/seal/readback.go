package seal

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrDetached means that a restart would not find the store, and that writing it
// to where a restart would look could create a copy.
var ErrDetached = errors.New("the seal store is no longer at its location")

// Verify reads the store back from its medium, and returns nil if a restart would
// find every key. It rewrites from memory what was damaged or deleted, but only on
// the same file system or TPM; otherwise it fails with ErrDetached.
func (s *Store) Verify() error { return s.verifyDevice(nil) }

// Relocate is Verify with an administrator's permission to move the store to the
// medium that is now at its location. HasFormerCopy then reports whether the former
// medium still holds the keys. It calls prepareCopy before it writes to another medium,
// and stops at an error.
func (s *Store) Relocate(prepareCopy func() error) error { return s.verifyDevice(prepareCopy) }

// RepairCount returns how often Verify and Relocate have rewritten the store, and
// Open has corrected it.
func (s *Store) RepairCount() uint64 { return s.repairCount.Load() }

// VerifiedAt returns when Verify or Relocate last succeeded, or zero. It never waits
// for the medium.
func (s *Store) VerifiedAt() time.Time { return *cmp.Or(s.verifiedAt.Load(), &time.Time{}) }

func (s *Store) verifyDevice(prepareCopy func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isReadOnly {
		return errReadOnly
	}
	if err := s.locateDevice(prepareCopy); err != nil {
		return err
	}
	if err := s.repairSlots(); err != nil {
		return err
	}
	if err := s.eraseFormerDevices(); err != nil {
		return err
	}
	s.verifiedAt.Store(new(time.Now()))
	return nil
}

// locateDevice changes the medium only if prepareCopy is set.
func (s *Store) locateDevice(prepareCopy func() error) error {
	replacement, err := s.device.Locate(prepareCopy != nil)
	if errors.Is(err, errMediumChanged) {
		s.hasUnreachableCopy = true
		s.markIdentityAsCopied()
		return prepareCopy()
	}
	if replacement == nil {
		return err
	}
	if _, err = s.listOutdatedSlots(replacement); err == nil && prepareCopy != nil {
		err = prepareCopy()
	}
	if err != nil {
		return errors.Join(err, replacement.Close())
	}
	s.formerDevices, s.device = append(s.formerDevices, s.device), replacement
	s.markIdentityAsCopied()
	return nil
}

// listOutdatedSlots returns the slots of device that differ from memory, except
// those whose content is known to be undefined.
func (s *Store) listOutdatedSlots(device Device) (outdated []int, _ error) {
	stored := make([]byte, SlotBytes)
	defer clear(stored)
	for index := range SlotCount {
		clear(stored)
		if err := device.ReadSlot(index, stored); err != nil {
			return nil, fmt.Errorf("read back seal store slot %d: %w", index, err)
		}
		expected := s.records[index].encode()
		isEqual := subtle.ConstantTimeCompare(stored, expected) == 1
		clear(expected)
		if isEqual || s.isDirty[index] || s.isDamaged[index] {
			continue
		}
		if slices.Contains(identitySlots, index) && s.isForeignIdentity(stored) {
			return nil, fmt.Errorf("%w: another seal store is there, which must be moved away", ErrDetached)
		}
		outdated = append(outdated, index)
	}
	return outdated, nil
}

func (s *Store) isForeignIdentity(data []byte) bool {
	if !hasValidChecksum(data) {
		return false
	}
	found, err := decodeRecord(data)
	defer found.secret.Destroy()
	own := s.findIdentity()
	return err != nil || (!found.isEmpty() && (own == nil || !own.secret.Equal(found.secret)))
}

// repairSlots marks no slot dirty after a failed write, because that would erase its key.
func (s *Store) repairSlots() error {
	outdated, err := s.listOutdatedSlots(s.device)
	if err != nil || len(outdated) == 0 {
		return err
	}
	for _, index := range outdated {
		if err := writeSlot(s.device, index, &s.records[index]); err != nil {
			return fmt.Errorf("repair seal store slot %d: %w", index, err)
		}
	}
	s.repairCount.Add(1)
	if outdated, err = s.listOutdatedSlots(s.device); len(outdated) > 0 {
		return fmt.Errorf("seal store slots %v differ from what was just written to them", outdated)
	}
	return err
}
