package envelope

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/harbornote/shredstore/internal/keymem"
)

// A blob is authenticated in segments and stored in chunks of whole segments.
// Only the last segment and the last chunk may be shorter than these sizes.
const (
	SegmentBytes       = 64 << 10
	SealedSegmentBytes = SegmentBytes + keymem.TagSize
	SegmentsPerChunk   = 16
	ChunkBytes         = SegmentsPerChunk * SegmentBytes
	SealedChunkBytes   = SegmentsPerChunk * SealedSegmentBytes
)

// Blob is a body, or a part of one, that is stored outside its record.
type Blob struct {
	// ID is random and selects the blob's key. It must never be reused.
	ID [16]byte
	// Size is the length of the plaintext.
	Size int64
}

// GetSealedSize returns the length of the segments that hold size bytes.
func GetSealedSize(size int64) int64 {
	return size + (size+SegmentBytes-1)/SegmentBytes*keymem.TagSize
}

// IterateSegments yields the part of each segment of buffer that holds the
// plaintext before SealSegments and after OpenSegments.
func IterateSegments(buffer []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for segment := range slices.Chunk(buffer, SealedSegmentBytes) {
			if !yield(segment[:len(segment)-keymem.TagSize]) {
				return
			}
		}
	}
}

// SealSegments encrypts buffer in place. It holds consecutive segments of the
// blob blobID, starting with the one at index firstSegment.
func SealSegments(userKey keymem.UserKey, blobID [16]byte, firstSegment int64, buffer []byte) {
	cipher := userKey.DeriveCipher(blobLabel, blobID[:])
	defer cipher.Destroy()
	var nonce segmentNonce
	index := firstSegment
	for plaintext := range IterateSegments(buffer) {
		cipher.Seal(plaintext[:0], nonce.setIndex(index), plaintext, nil)
		index++
	}
}

// OpenSegments reverses SealSegments in place. It overwrites buffer also on
// failure. To detect truncation, compare the length with the blob's Size.
func OpenSegments(userKey keymem.UserKey, blobID [16]byte, firstSegment int64, buffer []byte) error {
	cipher := userKey.DeriveCipher(blobLabel, blobID[:])
	defer cipher.Destroy()
	var nonce segmentNonce
	index := firstSegment
	for segment := range slices.Chunk(buffer, SealedSegmentBytes) {
		if _, err := cipher.Open(segment[:0], nonce.setIndex(index), segment, nil); err != nil {
			return fmt.Errorf("open blob segment %d: %w", index, err)
		}
		index++
	}
	return nil
}

type segmentNonce [keymem.NonceSize]byte

func (n *segmentNonce) setIndex(index int64) []byte {
	binary.BigEndian.PutUint64(n[keymem.NonceSize-8:], uint64(index))
	return n[:]
}
