package node

import (
	"errors"
	"os"
	"syscall"
)

// disableCoreDumps keeps the process's memory off the disk after a crash. The
// kernel ignores RLIMIT_CORE when it pipes dumps to a program, so the filter also
// excludes every mapping.
func disableCoreDumps() error {
	return errors.Join(
		syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}),
		os.WriteFile("/proc/self/coredump_filter", []byte("0"), 0))
}
