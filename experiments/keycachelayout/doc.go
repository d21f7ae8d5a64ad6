// Package keycachelayout compares the gateway's pointer-free key cache with a
// conventional LRU of heap entries. See journal/key-cache.md.
//
//	go -C experiments test -run=^$ -bench=. ./keycachelayout
package keycachelayout
