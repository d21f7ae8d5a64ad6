package model

import (
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
)

// Digest identifies the bytes of an object or part. A backend stores both
// strings unchanged.
type Digest struct {
	// ETag has no quotes: hexadecimal MD5, with "-N" for an object of N parts.
	ETag string
	// Checksum is "ALGORITHM:value", or empty if the client sent none.
	Checksum string
}

// The values of x-amz-checksum-type.
const (
	CompositeChecksum  = "COMPOSITE"
	FullObjectChecksum = "FULL_OBJECT"
)

// SplitChecksum parses d.Checksum. The algorithm is nil if there is none.
func (d Digest) SplitChecksum() (algorithm *checksum.Algorithm, value string) {
	name, value, _ := strings.Cut(d.Checksum, ":")
	return checksum.FindByName(name), value
}

// GetChecksumType returns CompositeChecksum or FullObjectChecksum.
func (d Digest) GetChecksumType() string {
	if strings.Contains(d.Checksum, "-") {
		return CompositeChecksum
	}
	return FullObjectChecksum
}

// UnquoteETag removes the white space and the quotation marks around etag.
func UnquoteETag(etag string) string { return strings.Trim(strings.TrimSpace(etag), `"`) }

// ContainsETag reports whether the comma-separated list etags has etag or "*".
func ContainsETag(etags, etag string) bool {
	for candidate := range strings.SplitSeq(etags, ",") {
		if candidate = UnquoteETag(candidate); candidate == "*" || candidate == etag {
			return true
		}
	}
	return false
}
