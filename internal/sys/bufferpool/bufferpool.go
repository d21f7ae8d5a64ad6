// Package bufferpool reuses the buffers that hold chunks. Allocating one costs a
// pass over its memory to zero it, and a share of a garbage collection.
package bufferpool

import "sync"

const (
	// minBytes and maxBytes bound the sizes that are reused.
	minBytes = 64 << 10
	maxBytes = 1<<20 + 64<<10
	// classBytes is the runtime's page size, to which it rounds up large
	// allocations too. A buffer that is never returned thus wastes no memory.
	classBytes = 8 << 10
)

// pools[n] holds buffers with a capacity of n * classBytes.
var pools [maxBytes/classBytes + 1]sync.Pool

// Get returns a buffer of length bytes with arbitrary contents.
func Get(length int) []byte {
	if length < minBytes || length > maxBytes {
		return make([]byte, length)
	}
	sizeClass := (length + classBytes - 1) / classBytes
	if buffer, exists := pools[sizeClass].Get().(*[]byte); exists {
		return (*buffer)[:length]
	}
	return make([]byte, length, sizeClass*classBytes)
}

// Put offers a buffer from Get for reuse. Calling it is optional. Neither buffer
// nor any slice of it may be used afterwards.
func Put(buffer []byte) {
	if capacity := cap(buffer); capacity >= minBytes && capacity <= maxBytes && capacity%classBytes == 0 {
		pools[capacity/classBytes].Put(new(buffer))
	}
}
