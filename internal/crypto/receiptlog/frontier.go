package receiptlog

import (
	"crypto/sha256"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/harbornote/shredstore/receipt"
)

// Frontier computes the root hash of a growing log in constant memory. The zero
// value is an empty log.
type Frontier struct {
	size uint64
	// hashes[level] is the hash of the last complete subtree of 2^level entries.
	hashes [64]tlog.Hash
}

// Size returns the number of entries.
func (f *Frontier) Size() uint64 { return f.size }

// Append adds an entry.
func (f *Frontier) Append(entry receipt.Entry) {
	f.size++
	hash := tlog.Hash(entry.LeafHash())
	topLevel := bits.TrailingZeros64(f.size)
	for level := range topLevel {
		f.hashes[level], hash = hash, tlog.NodeHash(f.hashes[level], hash)
	}
	f.hashes[topLevel] = hash
}

// listCompletedHashes returns, by level, the subtrees that end at the last entry.
func (f *Frontier) listCompletedHashes() []tlog.Hash {
	return f.hashes[:bits.TrailingZeros64(f.size)+1]
}

// RootHash returns the RFC 6962 hash of the entries.
func (f *Frontier) RootHash() receipt.Hash {
	if f.size == 0 {
		return sha256.Sum256(nil)
	}
	hash := f.hashes[bits.TrailingZeros64(f.size)]
	for remaining := f.size & (f.size - 1); remaining != 0; remaining &= remaining - 1 {
		hash = tlog.NodeHash(f.hashes[bits.TrailingZeros64(remaining)], hash)
	}
	return receipt.Hash(hash)
}
