package harness

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// MountTemporaryDirectories puts the later results of t.TempDir, and so a cluster that is
// created later, on a private tmpfs. It needs MainWithMounts, and skips like MountMemoryDisk.
func MountTemporaryDirectories(t testing.TB) {
	t.Helper()
	parent := filepath.Dir(t.TempDir())
	mountTmpfs(t, parent)
	t.Cleanup(func() { RequireNoError(t, unix.Unmount(parent, unix.MNT_DETACH)) })
}

func mountTmpfs(t testing.TB, directory string) {
	t.Helper()
	if os.Getenv(namespaceVariable) == "" {
		testutil.SkipOutsideCI(t, "the test process has no private mount namespace")
	}
	RequireNoError(t, os.MkdirAll(directory, 0o700))
	err := unix.Mount("tmpfs", directory, "tmpfs", 0, memoryDiskOptions)
	if errors.Is(err, fs.ErrPermission) {
		testutil.SkipOutsideCI(t, "mount tmpfs: %v", err)
	}
	RequireNoError(t, err)
}

// BindDirectory covers target with source until unmount is called. Both must lie on the
// tmpfs of MountTemporaryDirectories.
func BindDirectory(t testing.TB, source, target string) (unmount func()) {
	t.Helper()
	RequireNoError(t, unix.Mount(source, target, "", unix.MS_BIND, ""))
	unmount = sync.OnceFunc(func() { RequireNoError(t, unix.Unmount(target, unix.MNT_DETACH)) })
	t.Cleanup(unmount)
	return unmount
}
