package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"slices"
	"strings"
	"sync"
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
	scope  string
	states sync.Pool // of *signingState
}

// signingState is the reusable memory of one signature computation.
type signingState struct {
	mac    hash.Hash
	buffer []byte
}

// newSigningKey derives the key for scope, "DATE/REGION/s3/aws4_request".
func newSigningKey(secret, scope string) *signingKey {
	material := deriveKeyMaterial(secret, scope)
	key := &signingKey{scope: strings.Clone(scope)}
	key.states.New = func() any { return &signingState{mac: hmac.New(sha256.New, material)} }
	return key
}

func deriveKeyMaterial(secret, scope string) []byte {
	material := []byte("AWS4" + secret)
	for element := range strings.SplitSeq(scope, "/") {
		material = computeHMAC(material, element)
	}
	return material
}

func computeHMAC(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

// signMessage returns the signature of a request.
func (k *signingKey) signMessage(message *Message, signedHeaders, timestamp string) signature {
	state := k.acquireState()
	// The canonical request holds object names, so append must not leave a copy of it.
	state.buffer = message.appendCanonical(slices.Grow(state.buffer[:0], message.estimateCanonicalBytes(signedHeaders)), signedHeaders)
	digest := sha256.Sum256(state.buffer)
	clear(state.buffer)
	return k.finishSignature(state, algorithm, timestamp, digest)
}

// signDigests returns the signature of a chunk or trailer.
func (k *signingKey) signDigests(label, timestamp string, digests ...[sha256.Size]byte) signature {
	return k.finishSignature(k.acquireState(), label, timestamp, digests...)
}

func (k *signingKey) acquireState() *signingState {
	state, _ := k.states.Get().(*signingState)
	return state
}

// finishSignature signs the lines label, timestamp, scope and digests, and
// releases state.
func (k *signingKey) finishSignature(state *signingState, label, timestamp string, digests ...[sha256.Size]byte) signature {
	text := appendAll(state.buffer[:0], label, "\n", timestamp, "\n", k.scope)
	for index := range digests {
		text = hex.AppendEncode(append(text, '\n'), digests[index][:])
	}
	state.mac.Reset()
	state.mac.Write(text)
	state.buffer = state.mac.Sum(text[:0])
	result := signature(state.buffer)
	k.states.Put(state)
	return result
}
