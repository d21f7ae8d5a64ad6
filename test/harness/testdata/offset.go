package time

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

// wallClockOffset holds the seconds that Now adds to the wall clock. It is mapped
// from a file that the test shares with the process.
var wallClockOffset = mapWallClockOffset()

func mapWallClockOffset() *atomic.Int64 {
	path, isSet := syscall.Getenv("SHREDSTORE_TEST_CLOCK_FILE")
	if !isSet {
		return new(atomic.Int64)
	}
	descriptor, err := syscall.Open(path, syscall.O_RDONLY, 0)
	if err != nil {
		panic("open " + path + ": " + err.Error())
	}
	defer syscall.Close(descriptor)
	mapping, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic("map " + path + ": " + err.Error())
	}
	return (*atomic.Int64)(unsafe.Pointer(&mapping[0]))
}
