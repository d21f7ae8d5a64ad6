package envelope

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// A blob is authenticated in segments and stored in chunks of whole segments.
// Only the last segment and the last chunk may be shorter than these sizes.
const (
	SegmentBytes          = 64 << 10
	EncryptedSegmentBytes = SegmentBytes + keymem.TagSize
	SegmentsPerChunk      = 16
	ChunkBytes            = SegmentsPerChunk * SegmentBytes
	EncryptedChunkBytes   = SegmentsPerChunk * EncryptedSegmentBytes
)

// Blob is a body, or a part of one, that is stored outside its record.
type Blob struct {
	// ID is random and selects the blob's key. It must never be reused.
	ID [16]byte
	// Size is the length of the plaintext.
	Size int64
}

// GetEncryptedSize returns the length of the segments that hold size bytes.
func GetEncryptedSize(size int64) int64 {
	return size + (size+SegmentBytes-1)/SegmentBytes*keymem.TagSize
}

// EncryptSegments encrypts consecutive segments of the blob blobID, starting with
// the one at index firstSegment. It works in place if the capacity of plaintext
// holds the result.
func EncryptSegments(userKey keymem.UserKey, blobID [16]byte, firstSegment int64, plaintext []byte) []byte {
	cipher := userKey.DeriveCipher(blobLabel, blobID[:])
	defer cipher.Destroy()
	encryptedLength := int(GetEncryptedSize(int64(len(plaintext))))
	ciphertext := slices.Grow(plaintext, encryptedLength-len(plaintext))[:encryptedLength]
	var nonce segmentNonce
	// Each tag moves the later segments, so the last one goes first.
	for index := (len(plaintext)+SegmentBytes-1)/SegmentBytes - 1; index >= 0; index-- {
		source := plaintext[index*SegmentBytes : min(len(plaintext), (index+1)*SegmentBytes)]
		segment := ciphertext[index*EncryptedSegmentBytes:][:len(source)]
		copy(segment, source)
		cipher.Seal(segment[:0], nonce.setIndex(firstSegment+int64(index)), segment, nil)
	}
	return ciphertext
}

// DecryptSegments reverses EncryptSegments and appends the plaintext to buffer, which
// must not overlap ciphertext. To detect truncation, compare the length with the
// blob's Size.
func DecryptSegments(buffer []byte, userKey keymem.UserKey, blobID [16]byte, firstSegment int64, ciphertext []byte) ([]byte, error) {
	cipher := userKey.DeriveCipher(blobLabel, blobID[:])
	defer cipher.Destroy()
	var nonce segmentNonce
	buffer, index := slices.Grow(buffer, len(ciphertext)), firstSegment
	for segment := range slices.Chunk(ciphertext, EncryptedSegmentBytes) {
		var err error
		if buffer, err = cipher.Open(buffer, nonce.setIndex(index), segment, nil); err != nil {
			return nil, fmt.Errorf("open blob segment %d: %w", index, err)
		}
		index++
	}
	return buffer, nil
}

type segmentNonce [keymem.NonceSize]byte

func (n *segmentNonce) setIndex(index int64) []byte {
	binary.BigEndian.PutUint64(n[keymem.NonceSize-8:], uint64(index))
	return n[:]
}
