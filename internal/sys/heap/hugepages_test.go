package heap

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestOnlyResidentBlocksAreCollapsed(t *testing.T) {
	const blockCount = 8
	memory := testutil.RequireValue(unix.Mmap(-1, 0, (blockCount+1)*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	defer func() { testutil.RequireNoError(t, unix.Munmap(memory)) }()
	// The flag keeps the kernel from merging the mapping with its neighbors.
	testutil.RequireNoError(t, unix.Madvise(memory, unix.MADV_DONTFORK))
	address := uintptr(unsafe.Pointer(&memory[0]))
	blocks := memory[-address%hugePageBytes:]
	// Blocks 0 and 1 are resident, and the others have one page each.
	for offset := 0; offset < blockCount*hugePageBytes; offset += os.Getpagesize() {
		if offset < 2*hugePageBytes || offset%hugePageBytes == 0 {
			blocks[offset] = 1
		}
	}
	if err := unix.Madvise(blocks[:hugePageBytes], unix.MADV_COLLAPSE); err != nil || !areHugePagesOnRequest() {
		t.Skipf("the kernel gives no huge pages on request; MADV_COLLAPSE returned %v", err)
	}
	collapseRange(findMapping(address))

	pattern := regexp.MustCompile(fmt.Sprintf(`(?ms)^%x-.*?^AnonHugePages: +(\d+) kB`, address))
	hugeKibibytes := testutil.RequireValue(strconv.Atoi(string(pattern.FindSubmatch(testutil.RequireValue(os.ReadFile("/proc/self/smaps")))[1])))
	if hugeKibibytes<<10 != 2*hugePageBytes {
		t.Errorf("the mapping has %d KiB in huge pages, expected 2 blocks", hugeKibibytes)
	}
}
