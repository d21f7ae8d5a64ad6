package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"slices"
	"strings"
	"sync"

	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// signature is an HMAC-SHA256 value.
type signature [sha256.Size]byte

// parseSignature decodes 64 hexadecimal digits. Any other text gives the zero
// signature, which matches nothing.
func parseSignature(text string) signature {
	var digits [2 * sha256.Size]byte
	var parsed signature
	copy(digits[:], text)
	if _, err := hex.Decode(parsed[:], digits[:]); err != nil || len(text) != len(digits) {
		return signature{}
	}
	return parsed
}

// equals compares in constant time.
func (s signature) equals(other signature) bool { return hmac.Equal(s[:], other[:]) }

// signingKey is the key derived from a secret for one date and region. Deriving
// it costs four HMACs, so callers cache it. It is safe for concurrent use.
type signingKey struct {
	scope    string
	material [sha256.Size]byte
}

// textBuffers holds the *[]byte in which canonical requests and strings to sign are built.
var textBuffers = sync.Pool{New: func() any { return new([]byte) }}

// newSigningKey derives the key for scope, "DATE/REGION/s3/aws4_request".
func newSigningKey(secret, scope string) *signingKey {
	key := &signingKey{scope: strings.Clone(scope)}
	var storage [sha256.BlockSize]byte
	material := appendAll(storage[:0], "AWS4", secret)
	for element := range strings.SplitSeq(scope, "/") {
		key.material = ComputeHMAC(material, element)
		material = key.material[:]
	}
	return key
}

var (
	innerPad = slices.Repeat([]byte{0x36}, sha256.BlockSize)
	outerPad = slices.Repeat([]byte{0x5c}, sha256.BlockSize)
)

// ComputeHMAC returns the HMAC-SHA256 (RFC 2104) of the concatenated texts. It allocates nothing, whereas crypto/hmac
// allocates five objects for each key, and each session of temporary credentials has six keys.
//
//go:noinline
func ComputeHMAC(key []byte, texts ...string) (sum [sha256.Size]byte) {
	var paddedKey, block [sha256.BlockSize]byte
	if len(key) > len(paddedKey) {
		sum = sha256.Sum256(key)
		key = sum[:]
	}
	copy(paddedKey[:], key)
	digest := sha256.New()
	subtle.XORBytes(block[:], paddedKey[:], innerPad)
	digest.Write(block[:])
	for _, text := range texts {
		digest.Write(wipe.AliasBytes(text))
	}
	digest.Sum(sum[:0])

	digest.Reset()
	subtle.XORBytes(block[:], paddedKey[:], outerPad)
	digest.Write(block[:])
	digest.Write(sum[:])
	digest.Sum(sum[:0])
	return sum
}

// signMessage returns the signature of a request.
func (k *signingKey) signMessage(message *Message, signedHeaders, timestamp string) signature {
	buffer, _ := textBuffers.Get().(*[]byte)
	// The canonical request holds object names, so append must not leave a copy of it.
	*buffer = message.appendCanonical(slices.Grow((*buffer)[:0], message.estimateCanonicalBytes(signedHeaders)), signedHeaders)
	digest := sha256.Sum256(*buffer)
	clear(*buffer)
	textBuffers.Put(buffer)
	return k.signDigests(algorithm, timestamp, digest)
}

// signDigests signs the lines label, timestamp, scope and digests.
func (k *signingKey) signDigests(label, timestamp string, digests ...[sha256.Size]byte) signature {
	buffer, _ := textBuffers.Get().(*[]byte)
	defer textBuffers.Put(buffer)
	*buffer = appendAll((*buffer)[:0], label, "\n", timestamp, "\n", k.scope)
	for index := range digests {
		*buffer = hex.AppendEncode(append(*buffer, '\n'), digests[index][:])
	}
	return ComputeHMAC(k.material[:], wipe.AliasString(*buffer))
}
