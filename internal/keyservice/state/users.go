package state

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
)

// ListingChunkEntryCount is the number of positions in one chunk of the listing.
const ListingChunkEntryCount = 256

// CreateUsers inserts user keys. Its value is the []wire.Subject that it left
// out because their erasure is scheduled, or started after the leader built the update.
type CreateUsers struct {
	Update *keytree.Update
	// ListingChunks hold the encrypted IDs of the users. They are stored as they are.
	ListingChunks [][]byte
	// IndexEntries is empty, or has the entry of each of Update.Users, with a position
	// relative to the first of ListingChunks. It needs wire.ClusterVersion6.
	IndexEntries []IndexedUser
}

func (c *CreateUsers) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(c.ListingChunks)))
	for _, chunk := range c.ListingChunks {
		buffer = wire.AppendBytes(buffer, chunk)
	}
	if buffer = c.Update.AppendTo(buffer); len(c.IndexEntries) == 0 {
		return buffer
	}
	return appendIndexedUsers(buffer, c.IndexEntries)
}

func (c *CreateUsers) decodeFrom(decoder *wire.Decoder) (err error) {
	c.ListingChunks = make([][]byte, decoder.Count(1))
	for index := range c.ListingChunks {
		c.ListingChunks[index] = decoder.Bytes()
	}
	if c.Update, err = keytree.DecodeUpdate(decoder); err != nil || decoder.Remaining() == 0 {
		return err
	}
	c.IndexEntries = decodeIndexedUsers(decoder)
	return decoder.Err()
}

func (c *CreateUsers) apply(tx *transaction) (_ any, err error) {
	if c.Update.IsRotation() {
		return nil, fmt.Errorf("user creation replaces the root: %w", wire.ErrInvalid)
	}
	isIndexed := len(c.IndexEntries) > 0
	if isIndexed && len(c.IndexEntries) != len(c.Update.Users) {
		return nil, fmt.Errorf("user creation has %d index entries for %d users: %w", len(c.IndexEntries), len(c.Update.Users), wire.ErrInvalid)
	}
	tx.reserveRecords(len(c.IndexEntries) + len(c.ListingChunks))
	firstPosition := tx.next.ListingChunkCount * ListingChunkEntryCount
	var erased []wire.Subject
	remaining := c.Update.Users[:0]
	for index, user := range c.Update.Users {
		switch isBlocked, err := tx.isCreationBlocked(user.Subject); {
		case err != nil:
			return nil, err
		case isBlocked:
			erased = append(erased, user.Subject)
		default:
			remaining = append(remaining, user)
			if isIndexed {
				tx.addIndexedUser(c.IndexEntries[index].StorageID, firstPosition+c.IndexEntries[index].ListingPosition)
			}
		}
	}
	c.Update.Users = remaining
	if tx.treeChange, err = tx.tree.Check(c.Update); err != nil {
		return nil, err
	}
	tx.next.UserCount += uint64(len(remaining))
	tx.updateIndexedSuffix(isIndexed)
	for _, chunk := range c.ListingChunks {
		tx.setRecord(encodeIndexKey(listingPrefix, tx.next.ListingChunkCount), chunk)
		tx.next.ListingChunkCount++
	}
	return erased, nil
}

// isCreationBlocked reports whether the erasure of subject has started or is scheduled.
func (tx *transaction) isCreationBlocked(subject wire.Subject) (bool, error) {
	if _, isErased, err := tx.GetTombstone(subject); isErased || err != nil || tx.next.Version < wire.ClusterVersion3 {
		return isErased, err
	}
	record, err := tx.GetActiveSchedule(subject)
	return record.IsScheduled(), err
}

// GetListingChunk returns a chunk whose index is below View.ListingChunkCount.
func (s *State) GetListingChunk(index uint64) ([]byte, error) {
	chunk, _, err := s.store.Get(nil, encodeIndexKey(listingPrefix, index))
	return chunk, err
}
