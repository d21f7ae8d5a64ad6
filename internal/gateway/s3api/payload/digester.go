package payload

import (
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strings"
	"sync"

	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// hashStepBytes is the unit in which a large read is handed to MD5.
const hashStepBytes = 64 << 10

// HashCache holds the hash states that the requests of one exchange reuse.
type HashCache struct {
	md5, sha256, checksum hash.Hash
	// algorithm is that of checksum.
	algorithm *checksum.Algorithm
	sum       [sha512.Size]byte
	isUsed    bool
}

// Digester computes the hashes of one payload.
type Digester struct {
	*HashCache
	hasSHA256, hasChecksum bool
}

// NewDigester always computes MD5. algorithm may be nil.
func (c *HashCache) NewDigester(hasSHA256 bool, algorithm *checksum.Algorithm) Digester {
	c.WipeStates()
	if c.md5 == nil {
		c.md5, c.sha256 = md5.New(), sha256.New()
	}
	c.isUsed = true
	if algorithm != nil {
		if algorithm != c.algorithm {
			c.algorithm, c.checksum = algorithm, algorithm.NewHash()
		}
	}
	return Digester{HashCache: c, hasSHA256: hasSHA256, hasChecksum: algorithm != nil}
}

// WipeStates resets the hashes, which hold the end of the last payload.
func (c *HashCache) WipeStates() {
	if !c.isUsed {
		return
	}
	wipe.Hash(c.md5)
	wipe.Hash(c.sha256)
	c.isUsed = false
	if c.checksum != nil {
		wipe.Hash(c.checksum)
	}
}

func (d Digester) hashBytes(data []byte) {
	d.md5.Write(data)
	d.hashWithoutMD5(data)
}

func (d Digester) hashWithoutMD5(data []byte) {
	if d.hasSHA256 {
		d.sha256.Write(data)
	}
	if d.hasChecksum {
		d.checksum.Write(data)
	}
}

// ReadAndHash fills buffer from source. MD5 is slower than everything else that
// an upload does, so for a large buffer it runs on a goroutine of its own.
func (d Digester) ReadAndHash(source io.Reader, buffer []byte) error {
	if len(buffer) <= 2*hashStepBytes {
		err := fillBuffer(source, buffer)
		d.hashBytes(buffer)
		return err
	}
	steps := make(chan []byte, len(buffer)/hashStepBytes+1)
	var hasher sync.WaitGroup
	hasher.Go(func() {
		for step := range steps {
			d.md5.Write(step)
		}
	})
	defer hasher.Wait()
	defer close(steps)
	for offset := 0; offset < len(buffer); offset += hashStepBytes {
		step := buffer[offset:min(len(buffer), offset+hashStepBytes)]
		if err := fillBuffer(source, step); err != nil {
			return err
		}
		steps <- step
		d.hashWithoutMD5(step)
	}
	return nil
}

// fillBuffer never returns io.EOF, which a caller could take for success.
func fillBuffer(source io.Reader, buffer []byte) error {
	_, err := io.ReadFull(source, buffer)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// ComputeDigest returns the ETag and the checksum of the bytes that have been hashed.
func (d Digester) ComputeDigest() model.Digest {
	var text [128]byte
	encoded := hex.AppendEncode(text[:0], d.md5.Sum(d.sum[:0]))
	if d.hasChecksum {
		encoded = append(append(encoded, d.algorithm.Name...), ':')
		encoded = base64.StdEncoding.AppendEncode(encoded, d.checksum.Sum(d.sum[:0]))
	}
	both := string(encoded)
	return model.Digest{ETag: both[:2*md5.Size], Checksum: both[2*md5.Size:]}
}

// matchesSHA256 compares the payload's hash with hexadecimal digits.
func (d Digester) matchesSHA256(expected string) bool {
	var digits [2 * sha256.Size]byte
	hex.Encode(digits[:], d.sha256.Sum(d.sum[:0]))
	return string(digits[:]) == expected || string(digits[:]) == strings.ToLower(expected)
}

// ComputeBodyDigest returns the ETag of a body that is in memory.
func (c *HashCache) ComputeBodyDigest(body []byte) model.Digest {
	digester := c.NewDigester(false, nil)
	digester.hashBytes(body)
	return digester.ComputeDigest()
}
