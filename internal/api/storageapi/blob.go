package storageapi

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// DownloadLease is how long a partition keeps the chunks of a replaced record
// after a read of that record, or a call of MethodRetainUploads.
const DownloadLease = 10 * time.Second

// minBlobRefBytes is the shortest encoding of a BlobRef.
const minBlobRefBytes = len(BlobID{}) + 2

// BlobID is the caller's random name for a blob. It survives a restore.
type BlobID [16]byte

// BlobRef refers to a sequence of immutable chunks. Take it from Upload.Finish
// or Record.Blobs. A blob belongs to exactly one record. A restore or a migration
// changes every field but ID and ChunkCount, so no other may be stored inside a value.
type BlobRef struct {
	ID         BlobID
	ChunkCount uint32
	// Upload names the chunks, and Extents says which volumes hold them.
	Upload  blobapi.UploadID
	Extents []blobapi.Extent
	// Handle is zero unless the blob is in chunk files instead of volumes. It is the
	// revision of the command that began the upload.
	Handle uint64
}

// IsInChunkFiles reports whether the blob was written before wire.ClusterVersion2.
func (b BlobRef) IsInChunkFiles() bool { return b.Handle != 0 }

// Equal reports whether both references are the same in every field.
func (b BlobRef) Equal(other BlobRef) bool {
	return b.ID == other.ID && b.ChunkCount == other.ChunkCount && b.Handle == other.Handle &&
		b.Upload == other.Upload && slices.Equal(b.Extents, other.Extents)
}

// getEncodedBytes returns an upper bound.
func (b BlobRef) getEncodedBytes() int {
	const fixedBytes, extentBytes = 40, 11
	return fixedBytes + extentBytes*len(b.Extents)
}

func (b BlobRef) validate() error {
	if b.ChunkCount > MaxChunkCount {
		return NewLimitError("chunk count", int(b.ChunkCount), MaxChunkCount)
	}
	var locatedCount uint64
	for _, extent := range b.Extents {
		if extent.Volume != 0 {
			locatedCount += uint64(extent.ChunkCount)
		}
	}
	if !b.IsInChunkFiles() && locatedCount != uint64(b.ChunkCount) {
		return fmt.Errorf("the extents of blob %x locate %d of its %d chunks: %w", b.ID, locatedCount, b.ChunkCount, wire.ErrInvalid)
	}
	return nil
}

// AppendBlobRefs encodes blobs. The encoding is part of the disk formats.
func AppendBlobRefs(buffer []byte, blobs []BlobRef) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(blobs)))
	for _, blob := range blobs {
		buffer = appendBlobRef(buffer, blob)
	}
	return buffer
}

// DecodeBlobRefs decodes the output of AppendBlobRefs.
func DecodeBlobRefs(decoder *wire.Decoder) []BlobRef {
	count := decoder.Count(minBlobRefBytes)
	if count == 0 {
		return nil
	}
	blobs := make([]BlobRef, count)
	for index := range blobs {
		blobs[index] = decodeBlobRef(decoder)
	}
	return blobs
}

func appendBlobRef(buffer []byte, blob BlobRef) []byte {
	buffer = wire.AppendUvarint(append(buffer, blob.ID[:]...), uint64(blob.ChunkCount))
	if buffer = wire.AppendUvarint(buffer, blob.Handle); blob.IsInChunkFiles() {
		return buffer
	}
	buffer = wire.AppendUvarint(append(buffer, blob.Upload[:]...), uint64(len(blob.Extents)))
	for _, extent := range blob.Extents {
		buffer = wire.AppendUvarint(wire.AppendUint64(buffer, uint64(extent.Volume)), uint64(extent.ChunkCount))
	}
	return buffer
}

func decodeBlobRef(decoder *wire.Decoder) (blob BlobRef) {
	const minExtentBytes = 9
	decoder.Fill(blob.ID[:])
	if blob.ChunkCount, blob.Handle = uint32(decoder.Uvarint()), decoder.Uvarint(); blob.IsInChunkFiles() {
		return blob
	}
	decoder.Fill(blob.Upload[:])
	for range decoder.Count(minExtentBytes) {
		blob.Extents = append(blob.Extents, blobapi.Extent{Volume: blobapi.VolumeID(decoder.Uint64()), ChunkCount: uint32(decoder.Uvarint())})
	}
	return blob
}

// ChunkID names one chunk of a user's blob.
type ChunkID struct {
	User  wire.StorageID
	Blob  BlobRef
	Index uint32
}

// EnumerateChunks yields every chunk of blobs in order.
func EnumerateChunks(user wire.StorageID, blobs ...BlobRef) iter.Seq[ChunkID] {
	return func(yield func(ChunkID) bool) {
		for _, blob := range blobs {
			for index := range blob.ChunkCount {
				if !yield(ChunkID{User: user, Blob: blob, Index: index}) {
					return
				}
			}
		}
	}
}
