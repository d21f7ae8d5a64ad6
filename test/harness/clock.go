package harness

import (
	"bytes"
	_ "embed"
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
)

//go:embed testdata/offset.go
var offsetSource []byte

// WallClock is the wall clock of the processes that follow it. Their monotonic
// clocks, and so their timeouts and leases, keep real time.
type WallClock struct {
	path          string
	offsetSeconds *atomic.Int64
}

// NewWallClock returns a clock that shows the real time.
func NewWallClock(t *testing.T) WallClock {
	file, err := os.Create(filepath.Join(t.TempDir(), "clock"))
	RequireNoError(t, err)
	defer file.Close()
	RequireNoError(t, file.Truncate(8))
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 8, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	RequireNoError(t, err)
	t.Cleanup(func() { _ = syscall.Munmap(mapping) })
	return WallClock{file.Name(), (*atomic.Int64)(unsafe.Pointer(&mapping[0]))}
}

// GetEnvironmentEntry returns the variable that makes a binary of BuildWithWallClock follow c.
func (c WallClock) GetEnvironmentEntry() string { return "SHREDSTORE_TEST_CLOCK_FILE=" + c.path }

// GetTime returns the time that c shows.
func (c WallClock) GetTime() time.Time {
	return time.Now().UTC().Add(time.Duration(c.offsetSeconds.Load()) * time.Second)
}

// SetOffset steps c to offset after the real time.
func (c WallClock) SetOffset(offset time.Duration) {
	c.offsetSeconds.Store(int64(offset / time.Second))
}

// AdvanceTime steps c forward by duration.
func (c WallClock) AdvanceTime(duration time.Duration) {
	c.offsetSeconds.Add(int64(duration / time.Second))
}

// BuildWithWallClock builds the unchanged source in sourceDirectory against a
// package time whose Now follows a WallClock.
func BuildWithWallClock(t *testing.T, sourceDirectory, outputPath string) {
	directory := t.TempDir()
	realRoot, err := exec.Command("go", "env", "GOROOT").Output()
	RequireNoError(t, err)
	// An overlay may not name a file in the module cache, which holds downloaded toolchains.
	root := filepath.Join(directory, "goroot")
	RequireNoError(t, os.Symlink(strings.TrimSpace(string(realRoot)), root))

	originalPath, patchedPath := filepath.Join(root, "src/time/time.go"), filepath.Join(directory, "time.go")
	source, err := os.ReadFile(originalPath)
	RequireNoError(t, err)
	const clockRead = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	if !bytes.Contains(source, []byte(clockRead)) {
		t.Fatalf("%s does not contain %q", originalPath, clockRead)
	}
	source = bytes.Replace(source, []byte(clockRead), []byte(clockRead+"\tsec += wallClockOffset.Load()\n"), 1)
	RequireNoError(t, os.WriteFile(patchedPath, source, 0o600))

	offsetPath := filepath.Join(directory, "offset.go")
	RequireNoError(t, os.WriteFile(offsetPath, offsetSource, 0o600))
	overlay, err := json.Marshal(map[string]map[string]string{
		"Replace": {originalPath: patchedPath, filepath.Join(root, "src/time/offset.go"): offsetPath},
	})
	RequireNoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))

	build := exec.Command(filepath.Join(root, "bin/go"), "build", "-trimpath", "-buildvcs=false",
		"-overlay", overlayPath, "-o", outputPath, "./cmd/shredstore")
	build.Dir = sourceDirectory
	build.Env = append(os.Environ(), "GOROOT="+root, "GOTOOLCHAIN=local", "CGO_ENABLED=0", "GOEXPERIMENT=runtimesecret")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", sourceDirectory, err, output)
	}
}
