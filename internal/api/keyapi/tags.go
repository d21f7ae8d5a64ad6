package keyapi

import "crypto/sha256"

// TagRequest is the payload of MethodComputeTag.
type TagRequest struct {
	Label  string            `json:"label"`
	Digest [sha256.Size]byte `json:"digest"`
}
