package durable

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The ioctl FS_IOC_FIEMAP and its flags, from linux/fiemap.h.
const (
	fiemapRequest           = 0xC020660B
	extentIsLast            = 0x1
	extentHasNoBlocksOnDisk = 0x4
)

// extentQuery is struct fiemap with room for one struct fiemap_extent.
type extentQuery struct {
	start, length                      uint64
	_, mappedCount, maxCount, _        uint32
	extentOffset, _, extentBytes, _, _ uint64
	extentFlags, _, _, _               uint32
}

// IsUnallocatedFrom reports whether the filesystem states that no byte of file from offset on has a
// block on the device. No sync of those bytes can have succeeded.
func IsUnallocatedFrom(file interface{ Fd() uintptr }, offset int64) bool {
	const expectedFlags = extentIsLast | extentHasNoBlocksOnDisk
	query := extentQuery{start: uint64(offset), length: math.MaxInt64 - uint64(offset), maxCount: 1}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapRequest, uintptr(unsafe.Pointer(&query)))
	return errno == 0 && query.mappedCount == 1 && query.extentFlags&expectedFlags == expectedFlags &&
		query.extentOffset <= query.start && query.start < query.extentOffset+query.extentBytes
}
