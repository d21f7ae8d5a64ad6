package storageapi

import (
	"math/rand/v2"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// A retained record is one that was overwritten, deleted or expired while its user was
// held. Its key is an object ID of its own followed by its original key. That ID starts
// with retainedMarker, which a keyed hash does with a probability of 2^-64, so a backup
// stores it as one more object after the user's others.
const retainedMarker = "\xff\xff\xff\xff\xff\xff\xff\xff"

// NewRetainedKey returns the key under which the record at key is retained, given the
// checksums of its payload. Each write has another random nonce and thus other checksums,
// whereas a restore of the same write keeps them, and so does not retain it twice.
func NewRetainedKey(key []byte, metaChecksum, valueChecksum uint32) []byte {
	return append(wire.AppendUint32(wire.AppendUint32([]byte(retainedMarker), metaChecksum), valueChecksum), key...)
}

// GenerateStagingPrefix returns a new prefix for the keys of OperationStage.
func GenerateStagingPrefix() []byte { return wire.AppendUint64([]byte(retainedMarker), rand.Uint64()) }

// IsRetainedKey reports whether key is a result of NewRetainedKey.
func IsRetainedKey(key []byte) bool {
	return len(key) >= 2*ObjectIDBytes && string(key[:len(retainedMarker)]) == retainedMarker
}

// GetOriginalKey returns the key to which a record's encryption is bound. That is key
// itself unless the record is retained.
func GetOriginalKey(key []byte) []byte {
	if IsRetainedKey(key) {
		return key[ObjectIDBytes:]
	}
	return key
}
