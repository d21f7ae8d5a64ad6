// Package blobapi defines volumes and chunks, and the messages that storage nodes
// and the controller serve for them. See docs/design/storage.md.
package blobapi

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// MaxChunkBytes bounds the data of one chunk.
	MaxChunkBytes = 1<<20 + 32<<10
	// MaxChunkIndex bounds ChunkID.Index.
	MaxChunkIndex = math.MaxUint32 - 1
)

// VolumeID names a volume. It is random, never zero and never reused.
type VolumeID uint64

func (id VolumeID) String() string { return strconv.FormatUint(uint64(id), 10) }

// DiskID names one history of a blob directory. It is random and never zero. A
// directory that went back in time takes a new one.
type DiskID uint64

func (id DiskID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// UploadID names one attempt to store a blob. It is random and never reused.
type UploadID [16]byte

// NewUploadID returns a random ID.
func NewUploadID() (id UploadID) {
	_, _ = rand.Read(id[:]) // rand.Read never fails.
	return id
}

// UploadPrefix is a first half of an UploadID that the writer chooses. It must be a hash of the blob's ID, so
// that IDs stay evenly distributed, and the random half need only distinguish the uploads of one blob.
type UploadPrefix [8]byte

// NewUploadID returns an ID that begins with p, and is otherwise random.
func (p UploadPrefix) NewUploadID() UploadID {
	id := NewUploadID()
	copy(id[:], p[:])
	return id
}

func (id UploadID) String() string { return hex.EncodeToString(id[:]) }

// ChunkID names a chunk. Every write under one ID must carry the same data.
type ChunkID struct {
	Upload UploadID
	// Index counts from the start of the blob, not of the extent.
	Index uint32
}

func (id ChunkID) String() string { return fmt.Sprintf("%s/%d", id.Upload, id.Index) }

// Compare orders chunk IDs by upload and then by index.
func (id ChunkID) Compare(other ChunkID) int {
	if order := bytes.Compare(id.Upload[:], other.Upload[:]); order != 0 {
		return order
	}
	return cmp.Compare(id.Index, other.Index)
}

// ChunkHeader is stored with each chunk, so that a volume can be audited without
// the records that refer to it.
type ChunkHeader struct {
	ChunkID
	User wire.StorageID
	// Blob is the ID to which the chunk's encryption is bound.
	Blob [16]byte
}

// StoredUpload is an upload that has chunks in a volume.
type StoredUpload struct {
	User   wire.StorageID
	Upload UploadID
}

// Extent is a run of consecutive chunks of a blob that lie in one volume.
type Extent struct {
	Volume     VolumeID
	ChunkCount uint32
}

// StoredExtent is an extent as a replica has it.
type StoredExtent struct {
	Extent
	// First is the header of its first chunk.
	First ChunkHeader
}

// FindVolume returns the volume of chunk index in a blob that consists of
// extents, or zero if the blob has no such chunk.
func FindVolume(extents []Extent, index uint32) VolumeID {
	for _, extent := range extents {
		if index < extent.ChunkCount {
			return extent.Volume
		}
		index -= extent.ChunkCount
	}
	return 0
}
