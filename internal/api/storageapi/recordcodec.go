package storageapi

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// ValidateKey returns wire.ErrInvalid unless key has a permitted length.
func ValidateKey(key []byte) error {
	if len(key) < ObjectIDBytes || len(key) > MaxKeyBytes {
		return fmt.Errorf("key length %d is outside %d to %d: %w", len(key), ObjectIDBytes, MaxKeyBytes, wire.ErrInvalid)
	}
	return nil
}

// The flags of an encoded Record.
const (
	recordDeletedFlag byte = 1 << iota
	recordAttributesFlag
)

// AppendRecord encodes record. The encoding is part of the export format.
func AppendRecord(buffer []byte, record *Record) []byte {
	buffer = wire.AppendUvarint(wire.AppendBytes(buffer, record.Key), record.Revision)
	flags := record.Attributes.GetFlag(recordAttributesFlag)
	if record.Deleted {
		flags |= recordDeletedFlag
	}
	buffer = record.Expiry.Append(record.Attributes.Append(append(buffer, flags)))
	buffer = AppendBlobRefs(buffer, record.Blobs)
	return wire.AppendBytes(wire.AppendBytes(buffer, record.Meta), record.Value)
}

// DecodeRecord decodes the output of AppendRecord, aliasing the input.
func DecodeRecord(decoder *wire.Decoder) Record {
	key, revision := decoder.Bytes(), decoder.Uvarint()
	flags := decoder.Flags(recordDeletedFlag | recordAttributesFlag)
	return Record{
		Key:        key,
		Revision:   revision,
		Deleted:    flags&recordDeletedFlag != 0,
		Attributes: DecodeWriteAttributes(decoder, flags&recordAttributesFlag != 0),
		Expiry:     DecodeExpiry(decoder),
		Blobs:      DecodeBlobRefs(decoder),
		Meta:       decoder.Bytes(),
		Value:      decoder.Bytes(),
	}
}

// AppendUsers encodes a list of users.
func AppendUsers(buffer []byte, users []wire.StorageID) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(users)))
	for _, user := range users {
		buffer = append(buffer, user[:]...)
	}
	return buffer
}

// DecodeUsers reads the output of AppendUsers.
func DecodeUsers(decoder *wire.Decoder) []wire.StorageID {
	users := make([]wire.StorageID, decoder.Count(len(wire.StorageID{})))
	for index := range users {
		decoder.Fill(users[index][:])
	}
	return users
}
