// Package bufferpool reuses the buffers that hold chunks. Allocating one costs a
// pass over its memory to zero it, and a share of a garbage collection.
package bufferpool

import "sync"

const (
	// MinBytes and MaxBytes bound the sizes that are reused.
	MinBytes = 64 << 10
	MaxBytes = 1<<20 + 64<<10
	// classBytes is the runtime's page size, to which it rounds up large
	// allocations too. A buffer that is never returned thus wastes no memory.
	classBytes = 8 << 10
)

// pools[n] holds buffers with a capacity of n * classBytes.
var pools [MaxBytes/classBytes + 1]sync.Pool

// Get returns a buffer of length bytes with arbitrary contents.
func Get(length int) []byte {
	if length < MinBytes || length > MaxBytes {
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
	if capacity := cap(buffer); capacity >= MinBytes && capacity <= MaxBytes && capacity%classBytes == 0 {
		pools[capacity/classBytes].Put(new(buffer))
	}
}
