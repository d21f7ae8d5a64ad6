package export

import (
	"bytes"
	"hash/crc32"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// IsRetainedAs reports whether a hold would retain record under retainedKey, which has the checksums of its payload.
func IsRetainedAs(record *storageapi.Record, retainedKey []byte) bool {
	metaChecksum, valueChecksum := crc32.Checksum(record.Meta, castagnoli), crc32.Checksum(record.Value, castagnoli)
	return bytes.Equal(storageapi.NewRetainedKey(storageapi.GetOriginalKey(record.Key), metaChecksum, valueChecksum), retainedKey)
}

// HasRetainedValue reports whether record has the Value of the record at retainedKey.
func HasRetainedValue(record *storageapi.Record, retainedKey []byte) bool {
	expected := storageapi.NewRetainedKey(nil, 0, crc32.Checksum(record.Value, castagnoli))
	start := len(expected) - crc32.Size
	return bytes.Equal(retainedKey[start:len(expected)], expected[start:])
}
