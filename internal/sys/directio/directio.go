// Package directio supports file I/O that bypasses the page cache.
package directio

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// BlockBytes is the alignment of the address of each transfer, and the least
	// alignment of its length and offset.
	BlockBytes = 4096
	// HugePageBytes is the size of a transparent huge page.
	HugePageBytes = 2 << 20
	// minHugeBufferBytes is the least capacity that is rounded up to huge pages.
	minHugeBufferBytes = 128 << 10
)

// File is an open file.
type File interface{ Fd() uintptr }

// GetAlignment returns the alignment that the length and offset of direct transfers
// need on file. It exceeds BlockBytes on a device with larger sectors.
func GetAlignment(file File) int {
	var status unix.Statx_t
	// A kernel that cannot answer supports no sector above BlockBytes.
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	}
	return max(int(status.Dio_offset_align), BlockBytes)
}

// Enable is EnableAligned for transfers that are aligned to BlockBytes.
func Enable(file File) { EnableAligned(file, BlockBytes) }

// EnableAligned makes file bypass the page cache. If its device needs more than
// alignmentBytes, or its filesystem refuses O_DIRECT, it keeps buffered I/O, which
// is equally durable.
func EnableAligned(file File, alignmentBytes int) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd && GetAlignment(file) <= alignmentBytes {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
}

// AlignSize rounds sizeBytes up to a multiple of BlockBytes.
func AlignSize(sizeBytes int) int { return RoundUp(sizeBytes, BlockBytes) }

// RoundUp returns the least multiple of powerOfTwo that is at least value.
func RoundUp(value, powerOfTwo int) int { return (value + powerOfTwo - 1) &^ (powerOfTwo - 1) }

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
	length = RoundUp(length, alignment)
	buffer := make([]byte, length+alignment)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))) & (alignment - 1)
	return buffer[start : start+length : start+length]
}
