// Package simulation runs whole clusters of real nodes in virtual time, with production timers and
// syncs, injects faults, and checks what clients saw and what the disks hold. See docs/design/testing.md.
//
//	go test ./test/simulation                                             # every scenario, with seed 1
//	SHREDSTORE_SIM_SEED=7 go test ./test/simulation -run TestCrashes -v   # one scenario, with another seed
//	CGO_ENABLED=1 go test -race ./test/simulation
//	make simulate-long                                                    # 100 new seeds, then the reverted fixes
//
// test/mutation/testdata/fixes.txt lists bug fixes, each with a scenario that must fail when the fix is switched off.
//
// # What a scenario checks
//
// Concurrent clients send the workload of the fault tests from the start. After the scenario, every fault ends and the
// cluster must repair itself within two virtual minutes. Then:
//
//   - P1, P3, P4: every object is read back, every erasure gets its receipt, and test/faults/history accepts the
//     history.
//   - P2: no request succeeds after a receipt. audit, given every file and seal store, recovers the key of each live
//     user and of none with a receipt.
//   - P5: no file and no log line contains a user ID or an object name of the workload.
//
// A node that exits by itself, or that ignores SIGTERM, also fails the scenario.
//
// # Faults
//
// A scenario can inject these faults:
//
//   - Cut, one-way, delayed or lossy link (isolate, cutLinks, setLinks, degradeLinks). Segments wait, as in TCP. A
//     connection fails after 5 s without delivery. A link can also drop only large segments.
//   - Pause, CPU starvation (pause, starve). The node's socket reads and writes wait. Its timers and its disk keep
//     running.
//   - Wrong clock (clock.SetWallOffset). It steps one machine's wall clock. Certificates use the true time.
//   - Slow, hung or failing disk (setSyncDelay, hangSyncs, stallDisk, disk.UpdateCondition). Syncs wait, also for a limited
//     bandwidth, or writes wait too, or writes and syncs return an error.
//   - SIGTERM, SIGKILL (stop, kill). Unsynced writes survive.
//   - Power loss (losePower). All unsynced pages and new files are lost, or a random choice of them. Peers get no
//     reset.
//   - Lost or rolled-back disk (wipeDataDirectory, copyDataDirectory). The seal store stays.
//   - Any of these at a chosen step (injectAtStep, interruptAtStep). Each sync of a log or a seal store is two steps:
//     before and after it takes effect.
//
// # Adding a scenario
//
//	func TestIsolatedKeyLeaderDelaysNoReceipt(t *testing.T) {
//		simulate(t, layout{}, func(c *cluster) {
//			leader, _ := c.findLeaders()
//			c.isolate(leader)
//			c.requireProgress()
//		})
//	}
//
// Use c.t inside the scenario. c.admin and c.newS3Client send requests that the history does not record, so give them
// users of their own. c.measureFault checks failures and the p99 behind a model of the load balancer.
// c.load.StartBurst adds recorded requests at a high rate, and c.watchCounter shows that a mechanism is active. Draw
// from c.random. Run at least 20 seeds (SHREDSTORE_SIM_SEED_COUNT=20) before you commit.
//
// A failed run keeps its directory, with each machine's files, nodes.log and history.jsonl.
//
// # Package tests in virtual time
//
// virtualtime.Run(t, func(t *testing.T) {...}) runs any test that needs no real socket in virtual time.
// transporttest.Network then uses the in-memory network and the production timers.
//
// Each such test, like each scenario, runs in a child process. Its binary is linked with -checklinkname=0 and changes
// one table of Go's runtime, so that virtual time also advances while a goroutine waits for a mutex. A plain "go test"
// compiles the package a second time for that; -tags=durablemutex -ldflags=-checklinkname=0 saves the step.
//
// A test in virtual time within the test process calls virtualtime.RunInProcess, and the linter forbids synctest.Test.
// Under the race detector it runs on one thread, because of a bug in Go 1.26. Code that sizes pools by GOMAXPROCS
// calls cpus.GetCount.
//
// # Rules for the code of nodes
//
// A node reaches its machine through node.Environment.
//
//   - To measure a duration or set a deadline, use package time.
//   - To get a time that is stored, sent, or compared with such a time, use the node's clock.Clock, from
//     Endpoint.GetClock.
//   - To reach another node, or listen, use transport.Endpoint, Environment.Listen.
//   - To write a node's files, use the vfs.FS of the role's configuration, or durable.OpenFile with it.
//   - To draw a key, or a delay's jitter, use crypto/rand, or math/rand/v2.
//   - To keep a timer, channel or time, use a field, never a package variable.
package simulation

import (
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
		output, err := virtualtime.RunChild(t, seedSetting, directoryVariable+"="+directory)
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
