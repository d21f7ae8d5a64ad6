package virtualtime

import (
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/harbornote/shredstore/internal/sys/cpus"
)

// UsesRaceDetector reports whether this binary was built with -race.
var UsesRaceDetector = sync.OnceValue(func() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
})

// RunInProcess is synctest.Test, made safe for the race detector.
//
// Go 1.26 runs all timers of a bubble in one context of the detector, and a goroutine runs an expired timer itself.
// Two threads that do so at once corrupt that context (golang.org/issue/78156), so the process has one thread
// meanwhile. The detector still finds races, because it checks the order that synchronization establishes.
func RunInProcess(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if UsesRaceDetector() {
		defer cpus.SerializeGoroutines()()
	}
	synctest.Test(t, test) //nolint:forbidigo // This is the replacement.
}
