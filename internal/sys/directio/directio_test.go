package directio

import (
	"testing"
	"unsafe"
)

func TestAllocatedBuffersAreAligned(t *testing.T) {
	for _, capacity := range []int{1, BlockBytes + 1, minHugeBufferBytes, HugePageBytes + 1} {
		buffer := AllocateBuffer(capacity)
		address := uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
		if len(buffer) != 0 || cap(buffer) < capacity || cap(buffer)%BlockBytes != 0 || address%BlockBytes != 0 {
			t.Errorf("capacity %d: buffer at %#x has length %d and capacity %d", capacity, address, len(buffer), cap(buffer))
		}
	}
}
