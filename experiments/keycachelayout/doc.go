// Package keycachelayout compares the gateway's pointer-free key cache with a
// conventional LRU of heap entries. See journal/key-cache.md.
//
//	go test -run=^$ -bench=. ./experiments/keycachelayout
package keycachelayout
