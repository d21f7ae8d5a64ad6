package envelope

import (
	"encoding/binary"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// MaxNameBytes bounds an object name.
const MaxNameBytes = 1024

// The labels that separate the uses of a user key.
const (
	objectIDLabel = "shredstore object v1"
	tokenIDLabel  = "shredstore idempotency token v1"
	recordLabel   = "shredstore record v1"
	blobLabel     = "shredstore blob v1"
)

// ObjectID is the keyed hash of an object name.
type ObjectID [16]byte

// DeriveObjectID returns the ID of the object called name.
func DeriveObjectID(userKey keymem.UserKey, name string) ObjectID {
	sum := userKey.Sum(objectIDLabel, wipe.AliasBytes(name))
	return ObjectID(sum[:])
}

// DeriveTokenID returns the ID under which storage keeps the record of an idempotency token.
func DeriveTokenID(userKey keymem.UserKey, token string) ObjectID {
	sum := userKey.Sum(tokenIDLabel, wipe.AliasBytes(token))
	return ObjectID(sum[:])
}

// ID names a version or a multipart upload. The null version has the zero ID.
type ID [16]byte

// Kind is the role of a record within its object.
type Kind byte

// The kinds of records.
const (
	KindCurrent    Kind = 0
	KindNoncurrent Kind = 'v'
	KindUpload     Kind = 'u'
	KindPart       Kind = 'p'
)

// RecordKey is the decoded storage key of a record. Keys are not encrypted.
type RecordKey struct {
	Object ObjectID
	Kind   Kind
	// ID is the version or upload. A current version's key has none.
	ID         ID
	PartNumber uint16
}

// MaxRecordKeyBytes bounds the output of RecordKey.Append.
const MaxRecordKeyBytes = len(ObjectID{}) + 1 + len(ID{}) + 2

// Append appends the storage key to buffer.
func (k RecordKey) Append(buffer []byte) []byte {
	buffer = k.AppendPrefix(buffer)
	switch k.Kind {
	case KindCurrent:
		return buffer
	case KindPart:
		return binary.BigEndian.AppendUint16(buffer, k.PartNumber)
	}
	return append(buffer, k.ID[:]...)
}

// AppendPrefix appends the prefix that k shares with its siblings: the object's
// noncurrent versions, the object's uploads, or the upload's parts.
func (k RecordKey) AppendPrefix(buffer []byte) []byte {
	buffer = append(buffer, k.Object[:]...)
	if k.Kind != KindCurrent {
		buffer = append(buffer, byte(k.Kind))
	}
	if k.Kind == KindPart {
		buffer = append(buffer, k.ID[:]...)
	}
	return buffer
}

// ParseRecordKey decodes the output of RecordKey.Append.
func ParseRecordKey(encoded []byte) (RecordKey, error) {
	var key RecordKey
	decoder := wire.NewDecoder(encoded)
	decoder.Fill(key.Object[:])
	isKnownKind := true
	if decoder.Remaining() > 0 {
		key.Kind = Kind(decoder.Byte())
		isKnownKind = key.Kind == KindNoncurrent || key.Kind == KindUpload || key.Kind == KindPart
		decoder.Fill(key.ID[:])
	}
	if key.Kind == KindPart {
		key.PartNumber = uint16(decoder.Byte())<<8 | uint16(decoder.Byte())
	}
	if decoder.Finish() != nil || !isKnownKind {
		return RecordKey{}, fmt.Errorf("record key of %d bytes and kind %d is malformed: %w", len(encoded), key.Kind, wire.ErrCorrupt)
	}
	return key, nil
}
