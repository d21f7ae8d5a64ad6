// Package simulation runs whole clusters of real nodes in virtual time, with production timers and
// syncs, injects faults, and checks what clients saw and what the disks hold. See docs/simulation.md.
package simulation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const (
	// seedVariable selects the first seed, and seedCountVariable how many seeds each scenario runs.
	seedVariable      = "SHREDSTORE_SIM_SEED"
	seedCountVariable = "SHREDSTORE_SIM_SEED_COUNT"
	// directoryVariable is set only in the process of a scenario. It names the cluster's directory.
	directoryVariable = "SHREDSTORE_SIM_DIRECTORY"
	// hangTimeout ends a scenario whose virtual time has stopped. It is the only limit in real time.
	hangTimeout = 30 * time.Minute
	// scenarioCPUCount fixes the sizes of the nodes' worker pools, whatever the machine.
	scenarioCPUCount = 2
)

var buildDirectory string

func TestMain(m *testing.M) {
	if os.Getenv(directoryVariable) == "" {
		buildDirectory = testutil.RequireValue(os.MkdirTemp("", "shredstore-simulation-build-"))
		defer os.RemoveAll(buildDirectory)
	}
	m.Run()
}

// buildScenarios compiles this package with runtime_test.go, and with the race detector if this binary has it.
func buildScenarios(path string, flags ...string) error {
	build := exec.Command("go", "test", "-c", "-vet=off", "-tags=durablemutex", "-ldflags=-checklinkname=0", "-o", path)
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		build.Args = append(build.Args, "-race")
	}
	build.Args = append(build.Args, flags...)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build the scenarios: %w\n%s", err, output)
	}
	return nil
}

var getScenarioBinary = sync.OnceValues(func() (string, error) {
	path := filepath.Join(buildDirectory, "scenarios.test")
	return path, buildScenarios(path)
})

func readCount(variable string, defaultValue uint64) uint64 {
	if text := os.Getenv(variable); text != "" {
		return testutil.RequireValue(strconv.ParseUint(text, 10, 64))
	}
	return defaultValue
}

// scenarioRun is the result of one process.
type scenarioRun struct {
	output []byte
	err    error
	// directory holds the cluster's files and nodes.log.
	directory string
}

// runScenario gives the test called name a process, since a killed node leaves goroutines and memory behind.
func runScenario(ctx context.Context, binary, name string, seed uint64, environment ...string) (run scenarioRun) {
	if run.directory, run.err = os.MkdirTemp("", "shredstore-simulation-"); run.err != nil {
		return run
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
	process := exec.CommandContext(ctx, binary, "-test.v", "-test.run", pattern, "-test.timeout", hangTimeout.String())
	process.Env = slices.Concat(os.Environ(), environment, []string{
		directoryVariable + "=" + run.directory, "TMPDIR=" + run.directory,
		fmt.Sprint(seedVariable, "=", seed), fmt.Sprint("GOMAXPROCS=", scenarioCPUCount),
	})
	run.output, run.err = process.CombinedOutput()
	return run
}

// simulate runs scenario on a new cluster under load, then ends every fault and checks the promises.
// A test calls it once, and does nothing else.
func simulate(t *testing.T, layout layout, scenario func(*cluster)) {
	firstSeed := readCount(seedVariable, 1)
	if directory := os.Getenv(directoryVariable); directory != "" {
		simulateInProcess(t, directory, firstSeed, layout, scenario)
		return
	}
	t.Parallel()
	binary, err := getScenarioBinary()
	testutil.RequireNoError(t, err)
	for seed := firstSeed; seed < firstSeed+readCount(seedCountVariable, 1); seed++ {
		run := runScenario(t.Context(), binary, t.Name(), seed)
		if run.err != nil {
			t.Fatalf("%s=%d: %v; the history, the files and nodes.log are in %s\n%s", seedVariable, seed, run.err, run.directory, run.output)
		}
		t.Logf("%s=%d\n%s", seedVariable, seed, run.output)
		testutil.RequireNoError(t, os.RemoveAll(run.directory))
	}
}

func simulateInProcess(t *testing.T, directory string, seed uint64, layout layout, scenario func(*cluster)) {
	var result *outcome
	runBubble(t, func(t *testing.T) {
		c := startCluster(t, directory, seed, layout)
		scenario(c)
		result = c.finish()
	})
	if result != nil {
		result.checkPromises(t) // The checker's timeouts need real time.
	}
}

// runBubble is synctest.Test, but accepts that the goroutines of killed nodes stay blocked.
func runBubble(t *testing.T, test func(*testing.T)) {
	var hasReturned bool
	defer func() {
		if cause := recover(); cause != nil {
			err, _ := cause.(error)
			if _, isRuntimeError := errors.AsType[runtime.Error](err); isRuntimeError || !hasReturned {
				panic(cause)
			}
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { hasReturned = true })
		test(t)
	})
}
