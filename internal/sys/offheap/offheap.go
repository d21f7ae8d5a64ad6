// Package offheap allocates large tables outside the Go heap, where the garbage
// collector would let each of them double the process's memory.
package offheap

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Allocate reserves address space for count zeroed elements, which use memory once
// they are written. count must be positive, and T must contain no pointers.
func Allocate[T any](count int) ([]T, error) {
	sizeBytes := count * int(unsafe.Sizeof(*new(T)))
	memory, err := unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d elements in %d bytes: %w", count, sizeBytes, err)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Without huge pages, random access is only slower.
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), count), nil
}

// Release unmaps a result of Allocate.
func Release[T any](elements []T) error {
	return unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), len(elements)*int(unsafe.Sizeof(elements[0]))))
}
