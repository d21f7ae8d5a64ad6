package harness

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const pollInterval = 100 * time.Millisecond

// RequireNoError is testutil.RequireNoError, so that cluster tests need one import.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	testutil.RequireNoError(t, err)
}

// WaitUntil polls check until it returns nil, and ends the test after Timeout.
func WaitUntil(t testing.TB, condition string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s: %v", Timeout, condition, err)
		}
		time.Sleep(pollInterval)
	}
}

// IsLongRun reports whether SHREDSTORE_LONG_TESTS asks for longer test runs.
func IsLongRun() bool { return os.Getenv("SHREDSTORE_LONG_TESTS") != "" }

// BoundsDiskUsage reports whether a long run discards data, so that less of it passes through
// every fault. With SHREDSTORE_UNBOUNDED_DISK it keeps all, which can need over 40 GB.
func BoundsDiskUsage() bool { return IsLongRun() && os.Getenv("SHREDSTORE_UNBOUNDED_DISK") == "" }

// CopyDirectory replaces destination with a copy of source. Stop or pause the
// node that writes to source first.
func CopyDirectory(t testing.TB, source, destination string) {
	t.Helper()
	RequireNoError(t, os.RemoveAll(destination))
	if output, err := exec.Command("cp", "-a", "--sparse=always", source, destination).CombinedOutput(); err != nil {
		t.Fatalf("copy %s to %s: %v\n%s", source, destination, err, output)
	}
}
