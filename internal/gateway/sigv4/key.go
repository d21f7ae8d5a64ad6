package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"strings"
	"sync"
)

// signature is an HMAC-SHA256 value.
type signature [sha256.Size]byte

// parseSignature decodes 64 hexadecimal digits.
func parseSignature(text string) (parsed signature, ok bool) {
	var digits [2 * sha256.Size]byte
	if len(text) != len(digits) {
		return parsed, false
	}
	copy(digits[:], text)
	_, err := hex.Decode(parsed[:], digits[:])
	return parsed, err == nil
}

// equals compares in constant time.
func (s signature) equals(other signature) bool { return hmac.Equal(s[:], other[:]) }

// SigningKey is the key derived from a secret for one date and region. Deriving
// it costs four HMACs, so callers cache it. It is safe for concurrent use.
type SigningKey struct {
	scope  string
	states sync.Pool // of *signingState
}

// signingState is the reusable memory of one signature computation.
type signingState struct {
	mac    hash.Hash
	buffer []byte
}

// NewSigningKey derives the key for scope, "DATE/REGION/s3/aws4_request".
func NewSigningKey(secret, scope string) *SigningKey {
	material := []byte("AWS4" + secret)
	for element := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, material)
		mac.Write([]byte(element))
		material = mac.Sum(nil)
	}
	key := &SigningKey{scope: strings.Clone(scope)}
	key.states.New = func() any { return &signingState{mac: hmac.New(sha256.New, material)} }
	return key
}

// signMessage returns the signature of a request.
func (k *SigningKey) signMessage(message *Message, signedHeaders, timestamp string) signature {
	state := k.acquireState()
	state.buffer = message.appendCanonical(state.buffer[:0], signedHeaders)
	digest := sha256.Sum256(state.buffer)
	return k.finishSignature(state, algorithm, timestamp, digest)
}

// signDigests returns the signature of a chunk or trailer.
func (k *SigningKey) signDigests(label, timestamp string, digests ...[sha256.Size]byte) signature {
	return k.finishSignature(k.acquireState(), label, timestamp, digests...)
}

func (k *SigningKey) acquireState() *signingState {
	state, _ := k.states.Get().(*signingState)
	return state
}

// finishSignature signs the lines label, timestamp, scope and digests, and
// releases state.
func (k *SigningKey) finishSignature(state *signingState, label, timestamp string, digests ...[sha256.Size]byte) signature {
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
