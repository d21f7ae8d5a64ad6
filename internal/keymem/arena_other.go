//go:build !linux

package keymem

// mapChunk returns heap memory, which core dumps include.
func mapChunk() *chunk { return new(chunk) }
