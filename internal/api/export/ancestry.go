package export

import (
	"crypto/sha256"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// MaxAncestryChangeCount bounds Ancestry.Changes.
const MaxAncestryChangeCount = 1 << 16

// Ancestry is what a backup keeps of a partition whose earlier replicas may still return. With it,
// those can be merged even after the partition has been lost again and restored from that backup.
type Ancestry struct {
	Range wire.Range `json:"range"`
	// Fill is the partition's encoded storageapi.Fill.
	Fill []byte `json:"fill"`
	// Changes lists every change since that fill, except as OmitsWrites says.
	Changes []UserChanges `json:"changes,omitempty"`
	// OmitsWrites means that Changes lacks the written records that never expire, which the backup holds.
	OmitsWrites bool `json:"omits_writes,omitempty"`
}

// UserChanges holds results of NewChangeID.
type UserChanges struct {
	User wire.StorageID `json:"user"`
	IDs  [][]byte       `json:"ids"`
}

// NewChangeID identifies a change of the versions or the multipart upload to which key belongs, or of the config
// if key is empty. A change that supersedes replaces any earlier state. The order of any other is unknown.
func NewChangeID(key []byte, supersedes bool) []byte {
	return NewMarkerKey(wire.AppendBool(nil, supersedes), key[:min(len(key), storageapi.ObjectIDBytes)], storageapi.GetUploadID(key))
}

// NewMarkerKey returns a key that no object has. A tombstone there records the fact that parts describe.
func NewMarkerKey(parts ...[]byte) []byte {
	digest := sha256.Sum256(slices.Concat(parts...))
	return digest[:storageapi.ObjectIDBytes]
}

// NewChangeMarkerKey returns the key of the tombstone with which a fill from backupID records changeID.
func NewChangeMarkerKey(backupID string, changeID []byte) []byte {
	return NewMarkerKey([]byte(backupID), changeID)
}
