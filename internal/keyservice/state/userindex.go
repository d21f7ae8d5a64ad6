package state

import (
	"encoding/binary"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The user index maps the storage ID of each live user to the user's entry in the listing. It covers the first
// Control.IndexedChunkCount chunks of the listing, and stays empty until a gateway needs it or the cluster is large.
const userIndexPrefix = 0x74 // Key: storage ID. Value: the position in the listing, as a uvarint.

// IndexedUser is an entry of the user index.
type IndexedUser struct {
	StorageID       wire.StorageID
	ListingPosition uint64
}

// IndexUsers adds the users of the listing chunks from FirstChunk up to EndChunk to the user
// index, except those whose erasure has started. It changes nothing unless the index ends at FirstChunk.
type IndexUsers struct {
	FirstChunk, EndChunk uint64
	Users                []IndexedUser
}

func (c *IndexUsers) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(buffer, c.FirstChunk), c.EndChunk), uint64(len(c.Users)))
	for _, user := range c.Users {
		buffer = wire.AppendUvarint(append(buffer, user.StorageID[:]...), user.ListingPosition)
	}
	return buffer
}

func (c *IndexUsers) decodeFrom(decoder *wire.Decoder) error {
	c.FirstChunk, c.EndChunk = decoder.Uvarint(), decoder.Uvarint()
	c.Users = make([]IndexedUser, decoder.Count(len(wire.StorageID{})+1))
	for index := range c.Users {
		decoder.Fill(c.Users[index].StorageID[:])
		c.Users[index].ListingPosition = decoder.Uvarint()
	}
	return decoder.Err()
}

func (c *IndexUsers) apply(tx *transaction) (any, error) {
	if c.FirstChunk != tx.next.IndexedChunkCount || c.EndChunk <= c.FirstChunk || c.EndChunk > tx.next.ListingChunkCount {
		return nil, nil
	}
	for _, user := range c.Users {
		switch isErased, err := tx.IsErased(user.StorageID); {
		case err != nil:
			return nil, err
		case !isErased:
			tx.setRecord(encodeKey(userIndexPrefix, user.StorageID[:]), wire.AppendUvarint(nil, user.ListingPosition))
		}
	}
	tx.editControl().IndexedChunkCount = c.EndChunk
	return nil, nil
}

func (tx *transaction) removeIndexedUser(storageID wire.StorageID) {
	if tx.next.IndexedChunkCount > 0 {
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
