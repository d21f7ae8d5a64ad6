// Package virtualtime runs a test in the virtual time of testing/synctest, so that it can keep production
// timers and still not depend on the speed of the machine. Each such test gets a child process: it shares no
// global state with other tests, and may leave goroutines behind.
package virtualtime

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	childVariable = "SHREDSTORE_VIRTUAL_TIME"
	// hangTimeout ends a test whose virtual time has stopped. It is the only limit in real time.
	hangTimeout = 20 * time.Minute
	// cpuCount fixes the sizes of worker pools, whatever the machine.
	cpuCount = 2
)

// hasDurableMutexes means that this binary was built with ListBuildFlags.
var hasDurableMutexes bool

// ListBuildFlags returns the flags of `go test` with which a test binary can be its own child. Any other
// binary first compiles its package again.
func ListBuildFlags() []string { return []string{"-tags=durablemutex", "-ldflags=-checklinkname=0"} }

// IsChild reports whether this process was started by RunChild.
func IsChild() bool { return os.Getenv(childVariable) != "" }

// Run calls t.Parallel, and then test in virtual time. It must be the only call of its test or subtest.
// test may use no real socket, and may not call t.Run or t.Parallel.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if IsChild() {
		RunBubble(t, test)
		return
	}
	t.Parallel()
	switch output, err := RunChild(t); {
	case err != nil:
		t.Fatalf("%v\n%s", err, output)
	case bytes.Contains(output, []byte("--- SKIP")):
		t.Skipf("%s", output)
	default:
		t.Logf("%s", output)
	}
}

// RunChild repeats t in a child process, with additional NAME=value pairs in its environment.
func RunChild(t *testing.T, environment ...string) (output []byte, _ error) {
	binary, err := getChildBinary()
	if err != nil {
		return nil, err
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), binary.Fd())
	child := exec.CommandContext(t.Context(), path, "-test.v", "-test.run", pattern, "-test.timeout", hangTimeout.String())
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	child.Env = slices.Concat(os.Environ(), environment, []string{childVariable + "=1", fmt.Sprint("GOMAXPROCS=", cpuCount)})
	if output, err = child.CombinedOutput(); err == nil && !bytes.Contains(output, []byte(": "+t.Name()+" (")) {
		err = errors.New("the child process has no test of this name")
	}
	return output, err
}

// getChildBinary returns an open file, which needs no cleanup.
var getChildBinary = sync.OnceValues(func() (*os.File, error) {
	if hasDurableMutexes {
		return os.Open("/proc/self/exe")
	}
	directory, err := os.MkdirTemp("", "shredstore-virtual-time-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "child.test")
	build := exec.Command("go", append([]string{"test", "-c", "-vet=off", "-o", path}, ListBuildFlags()...)...)
	if UsesRaceDetector() {
		build.Args, build.Env = append(build.Args, "-race"), append(os.Environ(), "CGO_ENABLED=1")
	}
	if output, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build the binary of the child process: %w\n%s", err, output)
	}
	return os.Open(path)
})

// RunBubble is RunInProcess in a child process, but accepts that goroutines stay blocked after test.
func RunBubble(t *testing.T, test func(*testing.T)) {
	var hasReturned bool
	defer func() {
		if cause := recover(); cause != nil {
			if _, isRuntimeError := cause.(runtime.Error); isRuntimeError || !hasReturned {
				panic(cause)
			}
		}
	}()
	RunInProcess(t, func(t *testing.T) {
		t.Cleanup(func() { hasReturned = true })
		test(t)
	})
}
