package keymem

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapChunk returns memory outside the Go heap that core dumps omit.
func mapChunk() *chunk {
	const chunkBytes = int(unsafe.Sizeof(chunk{}))
	memory, err := unix.Mmap(-1, 0, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err == nil {
		err = unix.Madvise(memory, unix.MADV_DONTDUMP)
	}
	if err != nil {
		panic(fmt.Sprintf("map %d bytes of key memory: %v", chunkBytes, err))
	}
	// Locking fails above RLIMIT_MEMLOCK. Plaintext on the heap is not locked
	// either, so hosts must run without unencrypted swap in any case.
	_ = unix.Mlock(memory)
	return (*chunk)(unsafe.Pointer(unsafe.SliceData(memory)))
}
