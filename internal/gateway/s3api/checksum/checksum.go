// Package checksum implements the x-amz-checksum-* algorithms of S3, and the two
// ways in which the checksums of parts make up that of a multipart object.
package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/minio/crc64nvme"
)

// Algorithm is a checksum algorithm.
type Algorithm struct {
	// Name is the value of x-amz-checksum-algorithm, such as "CRC32C".
	Name string
	// Header is the name of the header or trailer that carries a value.
	Header string
	// NewHash returns a hash whose Sum is in the byte order of S3.
	NewHash func() hash.Hash

	sizeBytes int
	// polynomial is in reflected form, and zero unless the algorithm is a CRC.
	polynomial uint64
}

const nvmePolynomial = 0x9a6c9329ac4bc9b5

// Algorithms lists the supported algorithms.
var Algorithms = []*Algorithm{
	{"CRC32", "x-amz-checksum-crc32", func() hash.Hash { return crc32.NewIEEE() }, crc32.Size, crc32.IEEE},
	{"CRC32C", "x-amz-checksum-crc32c", func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Size, crc32.Castagnoli},
	{"CRC64NVME", "x-amz-checksum-crc64nvme", func() hash.Hash { return crc64nvme.New() }, crc64nvme.Size, nvmePolynomial},
	{"SHA1", "x-amz-checksum-sha1", sha1.New, sha1.Size, 0},
	{"SHA256", "x-amz-checksum-sha256", sha256.New, sha256.Size, 0},
	{"SHA512", "x-amz-checksum-sha512", sha512.New, sha512.Size, 0},
	{"MD5", "x-amz-checksum-md5", md5.New, md5.Size, 0},
}

// FindByName returns the algorithm with that name in any case, or nil.
func FindByName(name string) *Algorithm {
	for _, algorithm := range Algorithms {
		if strings.EqualFold(algorithm.Name, name) {
			return algorithm
		}
	}
	return nil
}

// FindByHeader returns the algorithm with that lower-case header name, or nil.
func FindByHeader(header string) *Algorithm {
	for _, algorithm := range Algorithms {
		if algorithm.Header == header {
			return algorithm
		}
	}
	return nil
}

// IsCRC reports whether the algorithm supports CombineFullObject.
func (a *Algorithm) IsCRC() bool { return a.polynomial != 0 }

// SupportsComposite reports whether S3 allows composite checksums with a.
func (a *Algorithm) SupportsComposite() bool { return a.polynomial != nvmePolynomial }

// DecodeValue returns the bytes of a base64 value of the algorithm's size.
func (a *Algorithm) DecodeValue(value string) (sum []byte, ok bool) {
	sum, err := base64.StdEncoding.DecodeString(value)
	return sum, err == nil && len(sum) == a.sizeBytes
}

// Part is the checksum and the length of one part of an object.
type Part struct {
	Sum       []byte
	SizeBytes int64
}

// CombineComposite returns the checksum of the parts' checksums, in base64 and
// followed by "-N" for N parts.
func (a *Algorithm) CombineComposite(parts []Part) string {
	combined := a.NewHash()
	for _, part := range parts {
		combined.Write(part.Sum)
	}
	return base64.StdEncoding.EncodeToString(combined.Sum(nil)) + "-" + strconv.Itoa(len(parts))
}

// CombineFullObject returns the CRC of the concatenated parts, in base64. It
// uses crc(A || B) = crc(A) * x^(8 * len(B)) + crc(B) modulo the polynomial.
func (a *Algorithm) CombineFullObject(parts []Part) string {
	var combined uint64
	var encoded [8]byte
	sum := encoded[len(encoded)-a.sizeBytes:]
	for _, part := range parts {
		power := a.getUnit() >> 8 // x^8
		for size := part.SizeBytes; size > 0; size >>= 1 {
			if size&1 != 0 {
				combined = a.multiplyPolynomials(combined, power)
			}
			power = a.multiplyPolynomials(power, power)
		}
		copy(sum, part.Sum)
		combined ^= binary.BigEndian.Uint64(encoded[:])
	}
	binary.BigEndian.PutUint64(encoded[:], combined)
	return base64.StdEncoding.EncodeToString(sum)
}

// getUnit returns the polynomial 1 in reflected form.
func (a *Algorithm) getUnit() uint64 { return 1 << (8*a.sizeBytes - 1) }

func (a *Algorithm) multiplyPolynomials(left, right uint64) (product uint64) {
	for term := a.getUnit(); term != 0; term >>= 1 {
		if left&term != 0 {
			product ^= right
		}
		right = right>>1 ^ (right&1)*a.polynomial
	}
	return product
}
