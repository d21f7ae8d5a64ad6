package system

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/harbornote/shredstore/test/harness"
)

const day = 24 * time.Hour

// wallClock is the wall clock of all processes of one cluster. Their monotonic
// clocks, and so their timeouts and leases, keep real time.
type wallClock struct {
	path          string
	offsetSeconds *atomic.Int64
}

func newWallClock(t *testing.T) wallClock {
	file, err := os.Create(filepath.Join(t.TempDir(), "clock"))
	harness.RequireNoError(t, err)
	defer file.Close()
	harness.RequireNoError(t, file.Truncate(8))
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 8, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = syscall.Munmap(mapping) })
	return wallClock{file.Name(), (*atomic.Int64)(unsafe.Pointer(&mapping[0]))}
}

func (c wallClock) getTime() time.Time {
	return time.Now().UTC().Add(time.Duration(c.offsetSeconds.Load()) * time.Second)
}

func (c wallClock) advanceTime(duration time.Duration) {
	c.offsetSeconds.Add(int64(duration / time.Second))
}

// buildExecutable builds the unchanged source in sourceDirectory against a
// package time whose Now follows a wallClock.
func buildExecutable(t *testing.T, sourceDirectory, outputPath string) {
	directory := t.TempDir()
	realRoot, err := exec.Command("go", "env", "GOROOT").Output()
	harness.RequireNoError(t, err)
	// An overlay may not name a file in the module cache, which holds downloaded toolchains.
	root := filepath.Join(directory, "goroot")
	harness.RequireNoError(t, os.Symlink(strings.TrimSpace(string(realRoot)), root))

	originalPath, patchedPath := filepath.Join(root, "src/time/time.go"), filepath.Join(directory, "time.go")
	source, err := os.ReadFile(originalPath)
	harness.RequireNoError(t, err)
	const clockRead = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	if !bytes.Contains(source, []byte(clockRead)) {
		t.Fatalf("%s does not contain %q", originalPath, clockRead)
	}
	source = bytes.Replace(source, []byte(clockRead), []byte(clockRead+"\tsec += wallClockOffset.Load()\n"), 1)
	harness.RequireNoError(t, os.WriteFile(patchedPath, source, 0o600))

	offsetPath, err := filepath.Abs("testdata/offset.go")
	harness.RequireNoError(t, err)
	overlay, err := json.Marshal(map[string]map[string]string{
		"Replace": {originalPath: patchedPath, filepath.Join(root, "src/time/offset.go"): offsetPath},
	})
	harness.RequireNoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	harness.RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))

	build := exec.Command(filepath.Join(root, "bin/go"), "build", "-trimpath", "-buildvcs=false",
		"-overlay", overlayPath, "-o", outputPath, "./cmd/shredstore")
	build.Dir = sourceDirectory
	build.Env = append(os.Environ(), "GOROOT="+root, "GOTOOLCHAIN=local", "CGO_ENABLED=0", "GOEXPERIMENT=runtimesecret")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", sourceDirectory, err, output)
	}
}
