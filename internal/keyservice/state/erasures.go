package state

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

// inspectSubject reads a tombstone only for a subject without a key: one that has
// both awaits its removal.
func (tx *transaction) inspectSubject(subject wire.Subject) (hasKey, isErased bool, err error) {
	if hasKey, err = tx.tree.Contains(subject); hasKey || err != nil {
		_, isErased = tx.FindUnremoved(subject)
		return hasKey, isErased, err
	}
	_, isErased, err = tx.GetTombstone(subject)
	return false, isErased, err
}

// acceptedRecordCount is the most records that acceptErasure writes.
const acceptedRecordCount = 6

func (tx *transaction) acceptErasure(target ErasureTarget, requestedAtMillis int64) {
	erasure := PendingErasure{
		Sequence:          tx.next.RequestCount,
		Subject:           target.Subject,
		RequestedAtMillis: requestedAtMillis,
		Tombstone:         Tombstone{StorageID: target.StorageID},
	}
	tx.next.RequestCount++
	tx.unremoved.addErasure(erasure)
	tx.requested = append(tx.requested, target.Subject)
	if erasure.Existed() {
		tx.copyIndexedRecord(revocationPrefix, tx.next.RevocationCount, target.StorageID[:])
		tx.copyRecord(erasedPrefix, target.StorageID[:], nil)
		tx.next.RevocationCount++
		tx.removeIndexedUser(target.StorageID)
		tx.next.UserCount--
	}
	erasure.RevocationCount = tx.next.RevocationCount
	erasure.RequestIndex = tx.appendLogEntry(erasure.newLogEntry(receipt.KindRequest))
	tx.setTombstone(erasure.Subject, erasure.Tombstone)
	tx.setPending(erasure)
}

func (e PendingErasure) newLogEntry(kind receipt.EntryKind) receipt.Entry {
	return receipt.Entry{
		Kind:              kind,
		Subject:           receipt.Hash(e.Subject),
		RequestedAtMillis: e.RequestedAtMillis,
		RemovalEpoch:      e.RemovalEpoch,
		Existed:           e.Existed(),
	}
}

// LogRemovals appends the removal entries of erasures whose revocation has
// ended. It ignores an erasure that is still in the tree or already logged.
type LogRemovals struct {
	Sequences []uint64
	// IsUnfenced means that the wait for the fences timed out. The erasures stay
	// pending, so that later leaders keep trying, until they are listed again.
	IsUnfenced bool
}

func (c *LogRemovals) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendBool(buffer, c.IsUnfenced), uint64(len(c.Sequences)))
	for _, sequence := range c.Sequences {
		buffer = wire.AppendUvarint(buffer, sequence)
	}
	return buffer
}

func (c *LogRemovals) decodeFrom(decoder *wire.Decoder) error {
	c.IsUnfenced = decoder.Bool()
	c.Sequences = make([]uint64, decoder.Count(1))
	for index := range c.Sequences {
		c.Sequences[index] = decoder.Uvarint()
	}
	return decoder.Err()
}

func (c *LogRemovals) apply(tx *transaction) (any, error) {
	const loggedRecordCount = 3
	tx.reserveRecords(loggedRecordCount * len(c.Sequences))
	slices.Sort(c.Sequences)
	for _, sequence := range slices.Compact(c.Sequences) {
		if sequence >= tx.next.RemovedCount {
			break
		}
		if err := c.logRemoval(tx, sequence); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (c *LogRemovals) logRemoval(tx *transaction, sequence uint64) error {
	key := encodeIndexKey(pendingPrefix, sequence)
	value, found, err := tx.store.Get(nil, key)
	if err != nil || !found {
		return err
	}
	erasure, err := decodePending(sequence, value)
	if err != nil {
		return err
	}
	if erasure.RemovalIndex == 0 {
		erasure.RemovalIndex = tx.appendLogEntry(erasure.newLogEntry(receipt.KindRemoval))
		tx.setTombstone(erasure.Subject, erasure.Tombstone)
		tx.next.LoggedCount++
		tx.next.OldestLoggedMillis = selectEarlier(tx.next.OldestLoggedMillis, erasure.RequestedAtMillis)
	}
	if c.IsUnfenced {
		tx.setPending(erasure)
	} else {
		tx.deleteRecord(key)
	}
	return nil
}
