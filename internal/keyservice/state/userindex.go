package state

import (
	"encoding/binary"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The user index maps the storage ID of each live user to the user's entry in the listing. From wire.ClusterVersion6 on,
// CreateUsers adds its users. IndexUsers adds the earlier ones once a gateway needs them or the cluster is large.
const userIndexPrefix = 0x74 // Key: storage ID. Value: the position in the listing, as a uvarint.

// IndexedUser is an entry of the user index.
type IndexedUser struct {
	StorageID       wire.StorageID
	ListingPosition uint64
}

func appendIndexedUsers(buffer []byte, users []IndexedUser) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(users)))
	for _, user := range users {
		buffer = wire.AppendUvarint(append(buffer, user.StorageID[:]...), user.ListingPosition)
	}
	return buffer
}

func decodeIndexedUsers(decoder *wire.Decoder) []IndexedUser {
	users := make([]IndexedUser, decoder.Count(len(wire.StorageID{})+1))
	for index := range users {
		decoder.Fill(users[index].StorageID[:])
		users[index].ListingPosition = decoder.Uvarint()
	}
	return users
}

// GetUnindexedChunks returns the range of listing chunks that the user index does not cover.
func (v *View) GetUnindexedChunks() (first, end uint64) {
	end = v.ListingChunkCount
	if v.IndexedSuffixStart != nil {
		end = *v.IndexedSuffixStart
	}
	return min(v.IndexedChunkCount, end), end
}

// CountIndexedChunks returns the length of the longest prefix of the listing that the user index covers.
func (v *View) CountIndexedChunks() uint64 {
	if first, end := v.GetUnindexedChunks(); first < end {
		return first
	}
	return v.ListingChunkCount
}

// IndexUsers adds the users of the listing chunks from FirstChunk up to EndChunk to the user
// index, except those whose erasure has started. It changes nothing unless the index ends at FirstChunk.
type IndexUsers struct {
	FirstChunk, EndChunk uint64
	Users                []IndexedUser
}

func (c *IndexUsers) appendTo(buffer []byte) []byte {
	return appendIndexedUsers(wire.AppendUvarint(wire.AppendUvarint(buffer, c.FirstChunk), c.EndChunk), c.Users)
}

func (c *IndexUsers) decodeFrom(decoder *wire.Decoder) error {
	c.FirstChunk, c.EndChunk = decoder.Uvarint(), decoder.Uvarint()
	c.Users = decodeIndexedUsers(decoder)
	return decoder.Err()
}

func (c *IndexUsers) apply(tx *transaction) (any, error) {
	if c.FirstChunk != tx.next.CountIndexedChunks() || c.EndChunk <= c.FirstChunk || c.EndChunk > tx.next.ListingChunkCount {
		return nil, nil
	}
	tx.reserveRecords(len(c.Users))
	for _, user := range c.Users {
		switch isErased, err := tx.IsErased(user.StorageID); {
		case err != nil:
			return nil, err
		case !isErased:
			tx.addIndexedUser(user.StorageID, user.ListingPosition)
		}
	}
	tx.editControl().IndexedChunkCount = c.EndChunk
	return nil, nil
}

// updateIndexedSuffix records whether the listing chunks that the command appends next are indexed.
func (tx *transaction) updateIndexedSuffix(isIndexed bool) {
	if hasSuffix := tx.next.IndexedSuffixStart != nil; isIndexed && !hasSuffix {
		tx.editControl().IndexedSuffixStart = new(tx.next.ListingChunkCount)
	} else if !isIndexed && hasSuffix {
		control := tx.editControl()
		control.IndexedChunkCount, control.IndexedSuffixStart = tx.next.CountIndexedChunks(), nil
	}
}

func (tx *transaction) addIndexedUser(storageID wire.StorageID, listingPosition uint64) {
	tx.copyRecord(userIndexPrefix, storageID[:], wire.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), listingPosition))
}

func (tx *transaction) removeIndexedUser(storageID wire.StorageID) {
	if tx.next.IndexedChunkCount > 0 || tx.next.Version >= wire.ClusterVersion6 {
		tx.deleteRecord(encodeKey(userIndexPrefix, storageID[:]))
	}
}

// FindListingPosition looks storageID up in the user index.
func (s *State) FindListingPosition(storageID wire.StorageID) (position uint64, found bool, _ error) {
	value, found, err := s.store.Get(nil, encodeKey(userIndexPrefix, storageID[:]))
	position, length := binary.Uvarint(value)
	if found && err == nil && length <= 0 {
		err = newCorruptRecordError("user index", value)
	}
	return position, found, err
}
