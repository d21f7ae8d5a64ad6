package model

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	// MinValueBytes is the size of the header that makes every value unique.
	MinValueBytes = 16

	poolOffsetCount = 16 << 20
	cachedSizeCount = 1 << 20
)

// ValuesConfig holds the parameters of NewValues.
type ValuesConfig struct {
	// DataSet names the contents. Runs with the same DataSet and sizes can check each other's values.
	DataSet string
	// Sizes are at least MinValueBytes.
	NoteSizes, PhotoSizes  Sizes
	ShardIndex, ShardCount int
}

// Values computes the content of every object version, so none is stored. A
// value is a header followed by a slice of random bytes at a hashed offset.
type Values struct {
	config ValuesConfig
	seed   uint64
	// runNonce tells this run's versions from those of other runs on the data set.
	runNonce uint32
	pool     []byte
	// noteSizes caches GetSize, which a listing needs for each of its keys. An element holds a user plus 1 in its upper
	// half, and a size. A user's notes have consecutive elements, so the element and its user identify the note.
	noteSizes [cachedSizeCount]atomic.Uint64
}

// NewValues returns the contents of one run.
func NewValues(config ValuesConfig) *Values {
	random := rand.NewChaCha8(sha256.Sum256([]byte(config.DataSet)))
	// The seed comes first, because the length of the pool depends on the workload.
	seed := random.Uint64()
	pool := make([]byte, poolOffsetCount+max(config.NoteSizes.MaxBytes, config.PhotoSizes.MaxBytes))
	_, _ = random.Read(pool) // It never fails.
	return &Values{config: config, seed: seed, runNonce: rand.Uint32(), pool: pool}
}

// GetSize returns the size of all versions of object.
func (v *Values) GetSize(object Object) int {
	if object.Class == Photo {
		return v.config.PhotoSizes.getSize(v.hashObject(object, 0))
	}
	const goldenRatio = 0x9e3779b1
	element, owner := &v.noteSizes[(object.User*goldenRatio+object.Index)%cachedSizeCount], uint64(object.User)+1
	isCacheable := object.Index < cachedSizeCount
	if cached := element.Load(); isCacheable && cached>>32 == owner {
		return int(uint32(cached))
	}
	size := v.config.NoteSizes.getSize(v.hashObject(object, 0))
	if isCacheable {
		element.Store(owner<<32 | uint64(size))
	}
	return size
}

// hashObject does not depend on the shard count. A tag is zero, or a run's nonce and a version.
func (v *Values) hashObject(object Object, tag uint64) uint64 {
	object.User = object.User*uint32(v.config.ShardCount) + uint32(v.config.ShardIndex)
	var input [24]byte
	binary.LittleEndian.PutUint64(input[:], v.seed)
	binary.LittleEndian.PutUint64(input[8:], object.pack())
	binary.LittleEndian.PutUint64(input[16:], tag)
	return xxhash.Sum64(input[:])
}

func (v *Values) getTag(version Version) uint64 { return uint64(v.runNonce)<<32 | uint64(version) }

func (v *Values) getParts(object Object, tag uint64) (header [MinValueBytes]byte, tail []byte) {
	hash := v.hashObject(object, tag)
	binary.LittleEndian.PutUint64(header[:], hash)
	binary.LittleEndian.PutUint64(header[8:], v.hashObject(object, 0)^tag)
	return header, v.pool[hash%poolOffsetCount:][:v.GetSize(object)-MinValueBytes]
}

// AppendValue appends the content of the version.
func (v *Values) AppendValue(buffer []byte, object Object, version Version) []byte {
	header, tail := v.getParts(object, v.getTag(version))
	return append(append(buffer, header[:]...), tail...)
}

// parseTag returns the tag in the header of data, and whether data begins that tag's value.
func (v *Values) parseTag(object Object, data []byte) (uint64, bool) {
	if len(data) < MinValueBytes {
		return 0, false
	}
	tag := binary.LittleEndian.Uint64(data[8:]) ^ v.hashObject(object, 0)
	header, tail := v.getParts(object, tag)
	return tag, bytes.HasPrefix(data, header[:]) && bytes.HasPrefix(tail, data[MinValueBytes:])
}

// IsFromEarlierRun reports whether data begins a value that another run on the data set wrote to object.
func (v *Values) IsFromEarlierRun(object Object, data []byte) bool {
	tag, isValid := v.parseTag(object, data)
	return isValid && uint32(tag>>32) != v.runNonce
}

// FindVersion returns this run's version up to latest whose content at offset is data.
// The offset is 0 or at least MinValueBytes. The caller checks len(data).
func (v *Values) FindVersion(object Object, latest Version, offset int, data []byte) (Version, bool) {
	if len(data) < MinValueBytes {
		return Absent, false
	}
	if offset == 0 {
		tag, isValid := v.parseTag(object, data)
		version := Version(tag)
		return version, isValid && tag == v.getTag(version) && version != Absent && version <= latest
	}
	for version := latest; version != Absent; version-- {
		if _, tail := v.getParts(object, v.getTag(version)); bytes.HasPrefix(tail[offset-MinValueBytes:], data) {
			return version, true
		}
	}
	return Absent, false
}
