package userdata

import (
	"encoding/binary"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

// GetNoncurrentKey returns the key of the noncurrent record of version id.
func GetNoncurrentKey(object envelope.ObjectID, id envelope.ID) envelope.RecordKey {
	return envelope.RecordKey{Object: object, Kind: envelope.KindNoncurrent, ID: id}
}

// GetNoncurrentPrefix returns the prefix that the keys of all noncurrent records of object share.
func GetNoncurrentPrefix(object envelope.ObjectID) []byte {
	return GetNoncurrentKey(object, envelope.ID{}).AppendPrefix(nil)
}

// GetPartKey returns the key of the part partNumber of upload.
func GetPartKey(upload *Record, partNumber int) envelope.RecordKey {
	return envelope.RecordKey{Object: upload.Key.Object, Kind: envelope.KindPart, ID: upload.Key.ID, PartNumber: uint16(partNumber)}
}

// IsUploadRecord reports whether stored is an open multipart upload or one of its parts, and not the record of a token.
func IsUploadRecord(stored *storageapi.Record) bool {
	key, err := envelope.ParseRecordKey(stored.Key)
	return err == nil && (key.Kind == envelope.KindUpload || key.Kind == envelope.KindPart && !isTokenKey(key))
}

func isTokenRecord(stored *storageapi.Record) bool {
	key, err := envelope.ParseRecordKey(stored.Key)
	return err == nil && isTokenKey(key)
}

// isTokenKey reports whether key is a result of DeriveTokenKey.
func isTokenKey(key envelope.RecordKey) bool {
	return key.Kind == envelope.KindPart && key.PartNumber == 0
}

// GetSortPrefix returns the least ID that starts with rank.
func GetSortPrefix(rank uint64) (id envelope.ID) {
	binary.BigEndian.PutUint64(id[:], rank)
	return id
}
