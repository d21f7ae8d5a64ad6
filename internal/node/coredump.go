package node

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// disableCoreDumps keeps the process's memory off the disk after a crash. The
// kernel ignores RLIMIT_CORE when it pipes dumps to a program, so the filter also
// excludes every mapping. Where /proc is read-only, the process makes itself
// undumpable instead, which also keeps debuggers out.
func disableCoreDumps() error {
	filterErr := errors.Join(
		syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}),
		os.WriteFile("/proc/self/coredump_filter", []byte("0"), 0))
	if filterErr == nil {
		return nil
	}
	if err := unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0); err != nil {
		return fmt.Errorf("disable core dumps, which could contain keys and plaintext: %w", errors.Join(filterErr, err))
	}
	return nil
}
