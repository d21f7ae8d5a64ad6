// Package simulation runs whole clusters of real nodes in virtual time, with production timers and
// syncs, injects faults, and checks what clients saw and what the disks hold. See docs/design/simulation.md.
package simulation

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/test/scheduler"
)

const (
	// seedVariable selects the first seed, and seedCountVariable how many seeds each scenario runs.
	seedVariable      = "SHREDSTORE_SIM_SEED"
	seedCountVariable = "SHREDSTORE_SIM_SEED_COUNT"
	// directoryVariable tells the child process the cluster's directory.
	directoryVariable = "SHREDSTORE_SIM_DIRECTORY"
)

// TestMain lets every scenario wait in the scheduler's queue at once, so that the longest starts first.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "1000"); err != nil {
		panic(err)
	}
	m.Run()
}

func readCount(variable string, defaultValue uint64) uint64 {
	if text := os.Getenv(variable); text != "" {
		return testutil.RequireValue(strconv.ParseUint(text, 10, 64))
	}
	return defaultValue
}

// simulate runs scenario on a new cluster under load, then ends every fault and checks the promises.
// A test calls it once, and does nothing else.
func simulate(t *testing.T, layout layout, scenario func(*cluster)) {
	firstSeed := readCount(seedVariable, 1)
	if virtualtime.IsChild() {
		simulateInChild(t, os.Getenv(directoryVariable), firstSeed, layout, scenario)
		return
	}
	t.Parallel()
	scheduler.Reserve(t)
	for seed := firstSeed; seed < firstSeed+readCount(seedCountVariable, 1); seed++ {
		directory := testutil.RequireValue(os.MkdirTemp("", "shredstore-simulation-"))
		seedSetting := fmt.Sprint(seedVariable, "=", seed)
		output, err := virtualtime.RepeatAfterDetectorCrash(t.Logf, func() ([]byte, error) {
			testutil.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)))
			return virtualtime.RunChild(t, seedSetting, directoryVariable+"="+directory)
		})
		if err != nil {
			t.Fatalf("%s: %v; the history, the files and nodes.log are in %s\n%s", seedSetting, err, directory, output)
		}
		t.Logf("%s\n%s", seedSetting, output)
		testutil.RequireNoError(t, os.RemoveAll(directory))
	}
}

func simulateInChild(t *testing.T, directory string, seed uint64, layout layout, scenario func(*cluster)) {
	var result *outcome
	virtualtime.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, directory, seed, layout)
		scenario(c)
		result = c.finish()
	})
	if result != nil {
		result.checkPromises(t) // The checker's timeouts need real time.
	}
}
