package model

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"hash/maphash"
)

const (
	// MinValueBytes is the size of the header that makes every value unique.
	MinValueBytes = 16

	poolOffsetCount = 16 << 20
)

// Values computes the content of every object version, so none is stored. A
// value is a header followed by a slice of random bytes at a hashed offset.
type Values struct {
	seed  maphash.Seed
	pool  []byte
	sizes [classCount]Sizes
}

// NewValues returns fresh random contents. Sizes are at least MinValueBytes.
func NewValues(noteSizes, photoSizes Sizes) *Values {
	pool := make([]byte, poolOffsetCount+max(noteSizes.MaxBytes, photoSizes.MaxBytes))
	rand.Read(pool)
	return &Values{seed: maphash.MakeSeed(), pool: pool, sizes: [...]Sizes{Note: noteSizes, Photo: photoSizes}}
}

// GetSize returns the size of all versions of object.
func (v *Values) GetSize(object Object) int {
	return v.sizes[object.Class].getSize(v.hashVersion(object, Absent))
}

func (v *Values) hashVersion(object Object, version Version) uint64 {
	return maphash.Comparable(v.seed, [2]uint64{object.pack(), uint64(version)})
}

func (v *Values) getParts(object Object, version Version) (header [MinValueBytes]byte, tail []byte) {
	hash := v.hashVersion(object, version)
	binary.LittleEndian.PutUint64(header[:], hash)
	binary.LittleEndian.PutUint64(header[8:], v.hashVersion(object, Absent)^uint64(version))
	return header, v.pool[hash%poolOffsetCount:][:v.GetSize(object)-MinValueBytes]
}

// AppendValue appends the content of the version.
func (v *Values) AppendValue(buffer []byte, object Object, version Version) []byte {
	header, tail := v.getParts(object, version)
	return append(append(buffer, header[:]...), tail...)
}

// FindVersion returns the version up to latest whose content at offset is data.
// The offset is 0 or at least MinValueBytes. The caller checks len(data).
func (v *Values) FindVersion(object Object, latest Version, offset int, data []byte) (Version, bool) {
	if len(data) < MinValueBytes {
		return Absent, false
	}
	if offset == 0 {
		version := Version(binary.LittleEndian.Uint64(data[8:]) ^ v.hashVersion(object, Absent))
		header, tail := v.getParts(object, version)
		return version, version != Absent && version <= latest && bytes.HasPrefix(data, header[:]) && bytes.HasPrefix(tail, data[MinValueBytes:])
	}
	for version := latest; version != Absent; version-- {
		if _, tail := v.getParts(object, version); bytes.HasPrefix(tail[offset-MinValueBytes:], data) {
			return version, true
		}
	}
	return Absent, false
}
