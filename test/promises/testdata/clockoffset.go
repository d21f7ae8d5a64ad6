package time

import (
	"syscall"
	"unsafe"
)

// clockOffsetSeconds maps the file that CLOCK_OFFSET_FILE names, so that a test can step
// the wall clock of a running process.
var clockOffsetSeconds = mapClockOffset()

func mapClockOffset() *int64 {
	path, _ := syscall.Getenv("CLOCK_OFFSET_FILE")
	descriptor, err := syscall.Open(path, syscall.O_RDONLY, 0)
	if err != nil {
		panic(err)
	}
	mapping, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&mapping[0]))
}
