package prefetch

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// A load from any of these addresses would end the process.
func TestUnreadableMemoryIsNotRead(t *testing.T) {
	page := testutil.RequireValue(unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	LoadBytes(page)
	LoadBytes(nil)
	LoadObject((*[100]byte)(nil))
	LoadPrefix(&page[len(page)-1], 1000)
	testutil.RequireNoError(t, unix.Munmap(page))
}
