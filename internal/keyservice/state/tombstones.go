package state

import (
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxErasureRecordBytes exceeds the encoding of a Tombstone and of a PendingErasure.
const maxErasureRecordBytes = 128

// Tombstone is the permanent record of an erased subject.
type Tombstone struct {
	// StorageID is zero if the user never had a key.
	StorageID wire.StorageID
	// RequestIndex and RemovalIndex are indexes in the receipt log. RemovalIndex
	// is zero until the removal is logged.
	RequestIndex uint64
	RemovalIndex uint64
}

// Existed reports whether the user had a key.
func (t Tombstone) Existed() bool { return t.StorageID != wire.StorageID{} }

// HasReceipt reports whether the receipt of the erasure is issued as of view.
func (t Tombstone) HasReceipt(view *View) bool {
	return t.RemovalIndex != 0 && t.RemovalIndex < view.CosignedLogSize
}

func (t Tombstone) appendTo(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(append(buffer, t.StorageID[:]...), t.RequestIndex), t.RemovalIndex)
}

func decodeTombstone(value []byte) (tombstone Tombstone, err error) {
	decoder := wire.NewDecoder(value)
	decoder.Fill(tombstone.StorageID[:])
	tombstone.RequestIndex, tombstone.RemovalIndex = decoder.Uvarint(), decoder.Uvarint()
	if decoder.Finish() != nil {
		return Tombstone{}, newCorruptRecordError("tombstone", value)
	}
	return tombstone, nil
}

// GetTombstone returns the tombstone of subject, if it has one.
func (s *State) GetTombstone(subject wire.Subject) (tombstone Tombstone, found bool, err error) {
	if !s.tombstones.mayContain(subject[:]) {
		return Tombstone{}, false, nil
	}
	value, found, err := s.store.Get(nil, encodeKey(tombstonePrefix, subject[:]))
	if err != nil || !found {
		return Tombstone{}, false, err
	}
	tombstone, err = decodeTombstone(value)
	return tombstone, err == nil, err
}

func (tx *transaction) setTombstone(subject wire.Subject, tombstone Tombstone) {
	tx.copyRecord(tombstonePrefix, subject[:], tombstone.appendTo(make([]byte, 0, maxErasureRecordBytes)))
}

// PendingErasure is a request whose removal is not logged, or whose fence has
// not committed.
type PendingErasure struct {
	Sequence          uint64
	Subject           wire.Subject
	RequestedAtMillis int64
	// RevocationCount is the length of the revocation feed after the request.
	RevocationCount uint64
	// RemovalEpoch is zero while the user is in the tree.
	RemovalEpoch uint64
	Tombstone
}

func (tx *transaction) setPending(erasure PendingErasure) {
	value := append(make([]byte, 0, maxErasureRecordBytes), erasure.Subject[:]...)
	value = wire.AppendUvarint(value, uint64(erasure.RequestedAtMillis))
	value = wire.AppendUvarint(wire.AppendUvarint(value, erasure.RevocationCount), erasure.RemovalEpoch)
	tx.copyIndexedRecord(pendingPrefix, erasure.Sequence, erasure.appendTo(value))
}

func decodePending(sequence uint64, value []byte) (erasure PendingErasure, err error) {
	decoder := wire.NewDecoder(value)
	erasure.Sequence = sequence
	decoder.Fill(erasure.Subject[:])
	erasure.RequestedAtMillis = int64(decoder.Uvarint())
	erasure.RevocationCount, erasure.RemovalEpoch = decoder.Uvarint(), decoder.Uvarint()
	// After a decoding failure nothing remains, which is a malformed tombstone.
	erasure.Tombstone, err = decodeTombstone(decoder.Next(decoder.Remaining()))
	return erasure, err
}

// ListPending returns at most limit pending erasures from firstSequence on.
func (s *State) ListPending(firstSequence uint64, limit int) ([]PendingErasure, error) {
	var erasures []PendingErasure
	err := s.scanIndexed(pendingPrefix, firstSequence, limit, func(sequence uint64, value []byte) error {
		erasure, err := decodePending(sequence, value)
		erasures = append(erasures, erasure)
		return err
	})
	return erasures, err
}

// GetFeedPosition returns the position after the first revocationCount
// revocations. Positions of different incarnations do not overlap.
func (c *Control) GetFeedPosition(revocationCount uint64) uint64 {
	return c.getCounterBase() + 1 + revocationCount
}

// restrictionMarker follows the storage ID in a feed entry whose user is not erased.
const restrictionMarker = 1

// appendRestriction makes every gateway look up the key of storageID again.
func (tx *transaction) appendRestriction(storageID wire.StorageID) {
	tx.setRecord(encodeIndexKey(revocationPrefix, tx.next.RevocationCount), append(storageID[:], restrictionMarker))
	tx.next.RevocationCount++
}

// RestrictUsers makes every gateway end its requests for Users and look up their keys again.
type RestrictUsers struct {
	Users keyapi.StorageIDs `json:"users"`
}

func (c *RestrictUsers) apply(tx *transaction) (any, error) {
	for _, storageID := range c.Users {
		tx.appendRestriction(storageID)
	}
	return nil, nil
}

// ListRevocations returns at most limit entries of the feed after the first offset: the
// users who were erased, and those who were closed or suspended.
func (s *State) ListRevocations(offset uint64, limit int) (erased, restricted []wire.StorageID, err error) {
	err = s.scanIndexed(revocationPrefix, offset, limit, func(_ uint64, value []byte) error {
		if storageID := wire.StorageID(value); len(value) == len(storageID) {
			erased = append(erased, storageID)
		} else {
			restricted = append(restricted, storageID)
		}
		return nil
	})
	return erased, restricted, err
}

// IsErased reports whether storageID belongs to an erased user.
func (s *State) IsErased(storageID wire.StorageID) (bool, error) {
	_, found, err := s.store.Get(nil, encodeKey(erasedPrefix, storageID[:]))
	return found, err
}

// ListErased returns the first limit erased users of users, in order. limit must be positive.
func (s *State) ListErased(users wire.Range, limit int) (erased []wire.StorageID, err error) {
	err = s.scanUsers(erasedPrefix, users, limit, func(user wire.StorageID, _ []byte) error {
		erased = append(erased, user)
		return nil
	})
	return erased, err
}
