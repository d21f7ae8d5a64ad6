// Package accesskeys wraps the secrets of access keys under the subject key, so that
// only the leader can read them.
package accesskeys

import (
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	accessKeyCipherLabel = "shredstore access key secret v1"
	accessKeyDigestLabel = "shredstore access key digest v1"
	// maxAccessKeyFieldBytes bounds the ID, the secret and the description.
	maxAccessKeyFieldBytes = 256
)

// BuildCreation returns the command that stores key with its secret wrapped.
func BuildCreation(subjectKey keymem.SubjectKey, key wire.AccessKey, now time.Time) (*state.CreateAccessKey, error) {
	if key.ID == "" || key.Secret == "" || key.Permissions == 0 || key.Permissions&^wire.AllPermissions != 0 ||
		max(len(key.ID), len(key.Secret), len(key.Description)) > maxAccessKeyFieldBytes {
		return nil, fmt.Errorf("access key needs an ID, a secret, known permissions and fields of at most %d bytes: %w",
			maxAccessKeyFieldBytes, wire.ErrInvalid)
	}
	cipher := subjectKey.DeriveCipher(accessKeyCipherLabel)
	defer cipher.Destroy()
	nonce, digest := keymem.GenerateNonce(), subjectKey.Sum(accessKeyDigestLabel, []byte(key.Secret))
	wrapped := cipher.Seal(nonce[:], nonce[:], []byte(key.Secret), []byte(key.ID))
	key.Secret = ""
	return &state.CreateAccessKey{AccessKey: state.AccessKey{
		Key: key, WrappedSecret: wrapped, SecretDigest: digest[:], CreatedAtMillis: now.UnixMilli(),
	}}, nil
}

// UnwrapAll returns the access keys of view with their secrets.
func UnwrapAll(subjectKey keymem.SubjectKey, view *state.View) ([]wire.AccessKey, error) {
	cipher := subjectKey.DeriveCipher(accessKeyCipherLabel)
	defer cipher.Destroy()
	keys := make([]wire.AccessKey, len(view.AccessKeys))
	for index, stored := range view.AccessKeys {
		nonce, ciphertext := stored.WrappedSecret[:keymem.NonceSize], stored.WrappedSecret[keymem.NonceSize:]
		secret, err := cipher.Open(nil, nonce, ciphertext, []byte(stored.Key.ID))
		if err != nil {
			return nil, fmt.Errorf("unwrap access key %s: %w", stored.Key.ID, err)
		}
		keys[index] = stored.Key
		keys[index].Secret = string(secret)
	}
	return keys, nil
}
