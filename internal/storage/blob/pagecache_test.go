package blob

import (
	"os"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func isFirstPageCached(t *testing.T, file vfs.File) bool {
	page := testutil.RequireValue(unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED))
	var residency byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), uintptr(len(page)), uintptr(unsafe.Pointer(&residency))); errno != 0 {
		t.Fatal(errno)
	}
	testutil.RequireNoError(t, unix.Munmap(page))
	return residency&1 != 0
}

// After a failed sync, the page cache holds clean pages that the disk lacks.
func TestLoadReadsTheDiskInsteadOfThePageCache(t *testing.T) {
	const attemptCount = 10 // The kernel keeps a page that is briefly in use.
	r := &replica{volume: keptVolume, disk: &disk{filesystem: &detachableFS{FS: vfs.Default}, directory: t.TempDir()}}
	canDropPages := false
	for range attemptCount {
		testutil.RequireNoError(t, os.WriteFile(r.getPath(chunksSuffix), make([]byte, os.Getpagesize()), 0o600))
		file := testutil.RequireValue(r.openSynced(chunksSuffix))
		t.Cleanup(func() { _ = file.Close() })
		if !isFirstPageCached(t, file) {
			return
		}
		testutil.RequireNoError(t, durable.DropCachedPages(file))
		canDropPages = canDropPages || !isFirstPageCached(t, file)
	}
	if !canDropPages {
		t.Skip("the temporary directory has no device")
	}
	t.Error("the file's first page is still cached")
}
