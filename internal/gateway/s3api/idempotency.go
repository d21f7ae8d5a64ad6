package s3api

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"hash"
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const maxIdempotencyTokenBytes = 64

// checkIdempotencyToken applies the limits of RenameObject's ClientToken to the parameter name.
func checkIdempotencyToken(name, token string) error {
	isForbidden := func(character rune) bool { return character < '!' || character > '~' }
	if token == "" || len(token) > maxIdempotencyTokenBytes || strings.ContainsFunc(token, isForbidden) {
		return model.ErrInvalidArgument.WithMessage("%s must have 1 to %d ASCII characters from '!' to '~'.", name, maxIdempotencyTokenBytes)
	}
	return nil
}

// requestFingerprint hashes the parameters of a request, so that a retry can be told from another use of its token.
type requestFingerprint struct{ state hash.Hash }

func newFingerprint(fields ...string) requestFingerprint {
	fingerprint := requestFingerprint{sha256.New()}
	fingerprint.addFields(fields...)
	return fingerprint
}

func (f requestFingerprint) addFields(fields ...string) {
	for _, field := range fields {
		f.state.Write(binary.AppendUvarint(nil, uint64(len(field))))
		f.state.Write(wipe.AliasBytes(field))
	}
}

// finish returns the hash, and zeroes the plaintext in the state.
func (f requestFingerprint) finish() string {
	defer wipe.Hash(f.state)
	return hex.EncodeToString(f.state.Sum(nil))
}
