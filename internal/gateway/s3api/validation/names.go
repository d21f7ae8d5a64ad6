// Package validation checks what a client sends against the rules and limits of S3: names, headers, tags, and
// lifecycle and CORS rules. It performs no I/O, and its errors are S3 error responses.
package validation

import (
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// MaxKeyBytes bounds the key of an object.
const MaxKeyBytes = 1024

// CheckNames refuses an invalid bucket name, and a key of more than MaxKeyBytes.
func CheckNames(bucket, key string) error {
	switch {
	case !IsValidBucketName(bucket):
		return model.ErrInvalidBucketName
	case len(key) > MaxKeyBytes:
		return model.ErrKeyTooLong
	}
	return nil
}

// IsValidBucketName reports whether name is a user ID: 1 to 63 characters of
// a-z, 0-9, '.', '_' and '-', starting with a letter or digit.
func IsValidBucketName(name string) bool {
	const maxBucketNameLength = 63
	for index := range len(name) {
		switch character := name[index]; {
		case character >= 'a' && character <= 'z', character >= '0' && character <= '9':
		case index > 0 && (character == '.' || character == '_' || character == '-'):
		default:
			return false
		}
	}
	return name != "" && len(name) <= maxBucketNameLength
}
