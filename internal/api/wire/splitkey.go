package wire

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"strings"
)

// The first access key reaches the key nodes in their token, which must not hold a
// credential. So it is split. The token and the cluster have a salt under the start
// of the ID, and each request carries the end of the ID. The secret is derived
// from both, and the start of the ID is a hash of its end.
const (
	splitKeyPrefix    = "SI"
	accessKeyIDLength = 20
)

func encodeBase32(digest []byte, length int) string {
	return base32.StdEncoding.EncodeToString(digest)[:length]
}

// DeriveAccessKeyID returns the ID that starts with prefix and commits to value.
func DeriveAccessKeyID(prefix, value string) string {
	digest := sha256.Sum256([]byte("shredstore access key ID v1\x00" + value))
	return prefix + encodeBase32(digest[:], accessKeyIDLength-len(prefix))
}

// GenerateSplitAccessKey returns a credential, and the part of it that is stored.
func GenerateSplitAccessKey(permissions Permission) (credential, stored AccessKey) {
	suffix := rand.Text()
	stored = GenerateAccessKey(permissions)
	stored.ID = DeriveAccessKeyID(splitKeyPrefix, suffix)
	completed, _ := stored.Complete(stored.ID + suffix)
	credential = *completed
	credential.ID += suffix
	return credential, stored
}

// GetStoredAccessKeyID returns the ID under which the key that a request names is stored.
func GetStoredAccessKeyID(id string) string {
	if strings.HasPrefix(id, splitKeyPrefix) {
		return id[:min(len(id), accessKeyIDLength)]
	}
	return id
}

// Complete returns the stored key k with the secret that signs requests which name
// id, or false if k is split and id is not its whole ID.
func (k *AccessKey) Complete(id string) (*AccessKey, bool) {
	if !strings.HasPrefix(k.ID, splitKeyPrefix) {
		return k, true
	}
	suffix := strings.TrimPrefix(id, k.ID)
	mac := hmac.New(sha256.New, []byte(k.Secret))
	mac.Write([]byte(suffix))
	completed := *k
	completed.Secret = encodeBase32(mac.Sum(nil), len(k.Secret))
	return &completed, DeriveAccessKeyID(splitKeyPrefix, suffix) == k.ID
}
