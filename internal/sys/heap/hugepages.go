package heap

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// A collapse that took minCopyTime has copied pages, and has blocked the process's page faults meanwhile.
	// The next one follows after collapseInterval.
	minCopyTime      = 100 * time.Microsecond
	collapseInterval = 2 * time.Millisecond
)

// areHugePagesOnRequest reports whether the kernel gives transparent huge pages only to processes that ask for them.
func areHugePagesOnRequest() bool {
	modes, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // A kernel without the file has no huge pages.
	return bytes.Contains(modes, []byte("[madvise]"))
}

// collapseHeap moves the resident parts of the heap to huge pages. Unlike MADV_HUGEPAGE, it never makes a request's
// page fault wait for the compaction of memory, and the kernel does not refill what the runtime later releases.
func collapseHeap() {
	sample := make([]byte, hugePageBytes) // An allocation of this size is never on a stack.
	start, end := findMapping(uintptr(unsafe.Pointer(unsafe.SliceData(sample))))
	collapseRange(start, end)
}

// findMapping returns the bounds of the mapping that contains address, or an empty range.
func findMapping(address uintptr) (start, end uintptr) {
	mappings, _ := os.ReadFile("/proc/self/maps") // Without it, the heap keeps its small pages.
	for line := range strings.Lines(string(mappings)) {
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil && start <= address && address < end {
			return start, end
		}
	}
	return 0, 0
}

// collapseRange collapses each aligned block of hugePageBytes of which at least three quarters are resident.
func collapseRange(start, end uintptr) {
	residency := make([]byte, hugePageBytes/os.Getpagesize())
	for block := (start + hugePageBytes - 1) &^ (hugePageBytes - 1); block+hugePageBytes <= end; block += hugePageBytes {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, block, hugePageBytes, uintptr(unsafe.Pointer(&residency[0])))
		if errno != 0 || bytes.Count(residency, []byte{0}) > len(residency)/4 {
			continue
		}
		startedAt := time.Now()
		// EINVAL comes from a kernel before 6.1, and ENOMEM means that no huge page is free.
		if _, _, errno = unix.Syscall(unix.SYS_MADVISE, block, hugePageBytes, unix.MADV_COLLAPSE); errno == unix.EINVAL || errno == unix.ENOMEM {
			return
		}
		if time.Since(startedAt) >= minCopyTime {
			time.Sleep(collapseInterval)
		}
	}
}
