package seal

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// The geometry of a Device. Two slots alternate in holding the identity, so that
// a torn write cannot lose it; the other two hold the seal keys.
const (
	SlotCount = 4
	SlotBytes = 96
)

var (
	identitySlots = []int{0, 1}
	sealKeySlots  = []int{2, 3}
)

const (
	recordFormatVersion = 1
	// copiedFormatVersion has the same layout, and means hasFormerCopy. An earlier
	// release, which would cosign with such a store, refuses to open it.
	copiedFormatVersion = 2
	secretOffset        = 1 + 1 + 8 + 8 + 32
	checksumOffset      = secretOffset + keymem.KeySize
)

// A record is the content of a slot.
type record struct {
	// writeCount is the number of writes to the store, this one included.
	writeCount uint64
	// number and label are the incarnation and cluster ID of an identity, or
	// the checkpoint size and hash of a seal key.
	number uint64
	label  [32]byte
	// hasFormerCopy, in an identity, is the result of Store.HasFormerCopy.
	hasFormerCopy bool
	// secret is the private key's seed. It is zero in an empty slot.
	secret keymem.Key
	// publicKey is derived from secret and is not stored.
	publicKey []byte
}

func (r *record) isEmpty() bool { return r.secret.IsZero() }

// encode returns the slot's bytes, which the caller must clear.
func (r *record) encode() []byte {
	data := wire.AppendBool(append(make([]byte, 0, SlotBytes), recordFormatVersion), !r.isEmpty())
	if r.hasFormerCopy {
		data[0] = copiedFormatVersion
	}
	data = wire.AppendUint64(wire.AppendUint64(data, r.writeCount), r.number)
	data = append(data, r.label[:]...)[:SlotBytes]
	if !r.isEmpty() {
		r.secret.Expose(func(material []byte) { copy(data[secretOffset:], material) })
	}
	copy(data[checksumOffset:], computeChecksum(data))
	return data
}

func computeChecksum(data []byte) []byte {
	var sum [sha256.Size]byte
	keymem.Protect(func() { sum = sha256.Sum256(data[:checksumOffset]) })
	return sum[:SlotBytes-checksumOffset]
}

func hasValidChecksum(data []byte) bool {
	return bytes.Equal(computeChecksum(data), data[checksumOffset:])
}

// decodeRecord reads a slot that has a valid checksum, and zeroes its secret in data.
func decodeRecord(data []byte) (record, error) {
	decoder := wire.NewDecoder(data)
	version := decoder.Byte()
	if version != recordFormatVersion && version != copiedFormatVersion {
		return record{}, fmt.Errorf("format version is %d, expected %d or %d: %w", version, recordFormatVersion, copiedFormatVersion, wire.ErrInvalid)
	}
	hasSecret := decoder.Bool()
	decoded := record{writeCount: decoder.Uint64(), number: decoder.Uint64(), hasFormerCopy: version == copiedFormatVersion}
	decoder.Fill(decoded.label[:])
	if hasSecret {
		decoded.secret = keymem.ImportKey(decoder.Next(keymem.KeySize))
	}
	return decoded, decoder.Err()
}
