package payload

import (
	"math/bits"
	"sync"
)

// bufferPools[n] holds buffers of 2^n KiB.
var bufferPools [8]sync.Pool

// Buffer is a request body, as sent, that has been read into memory.
type Buffer struct {
	IsPresent bool
	Bytes     []byte
	pool      *sync.Pool
	pooled    *[]byte
}

// Allocate sets Bytes to a pooled buffer of sizeBytes, which is at most model.MaxSmallBodyBytes.
func (b *Buffer) Allocate(sizeBytes int) {
	sizeClass := bits.Len(uint(sizeBytes-1) >> 10)
	b.pool = &bufferPools[sizeClass]
	if b.pooled, _ = b.pool.Get().(*[]byte); b.pooled == nil {
		b.pooled = new(make([]byte, 1024<<sizeClass))
	}
	b.Bytes = (*b.pooled)[:sizeBytes]
}

// Release zeroes the buffer of Allocate, if there is one, and returns it to its pool.
func (b *Buffer) Release() {
	if b.pool != nil {
		clear(b.Bytes)
		b.pool.Put(b.pooled)
	}
}
