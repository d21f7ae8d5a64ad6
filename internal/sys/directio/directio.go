// Package directio supports file I/O that bypasses the page cache.
package directio

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// BlockBytes is the alignment of the address, length and offset of each transfer.
	BlockBytes = 4096
	// HugePageBytes is the size of a transparent huge page.
	HugePageBytes = 2 << 20
	// minHugeBufferBytes is the least capacity that is rounded up to huge pages.
	minHugeBufferBytes = 128 << 10
)

// Enable makes file bypass the page cache. A filesystem that refuses O_DIRECT
// keeps buffered I/O, which is equally durable.
func Enable(file interface{ Fd() uintptr }) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
}

// AlignSize rounds sizeBytes up to a multiple of BlockBytes.
func AlignSize(sizeBytes int) int { return roundUp(sizeBytes, BlockBytes) }

func roundUp(value, powerOfTwo int) int { return (value + powerOfTwo - 1) &^ (powerOfTwo - 1) }

// AllocateBuffer returns an empty, aligned buffer with at least the given capacity.
// A large one is backed by huge pages where the kernel allows it, because a device
// needs one scatter-gather segment per physically contiguous range. See
// journal/direct-io.md.
func AllocateBuffer(capacity int) []byte {
	if capacity < minHugeBufferBytes {
		return allocateAligned(capacity, BlockBytes)[:0]
	}
	buffer := allocateAligned(capacity, HugePageBytes)
	if unix.Madvise(buffer, unix.MADV_HUGEPAGE) == nil {
		// The heap may have mapped small pages here already. They hold only zeros.
		_ = unix.Madvise(buffer, unix.MADV_DONTNEED)
	}
	return buffer[:0]
}

func allocateAligned(length, alignment int) []byte {
	length = roundUp(length, alignment)
	buffer := make([]byte, length+alignment)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))) & (alignment - 1)
	return buffer[start : start+length : start+length]
}
