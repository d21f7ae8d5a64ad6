package cluster

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// mixedVersionDuration is how long each mix of versions serves the load.
const mixedVersionDuration = 2 * time.Second

// startCheckedLoad repeats a short benchmark, which checks every answer and receipt,
// until stop is called.
func startCheckedLoad(t *testing.T, cluster *harness.Cluster, executable string) (stop func()) {
	var isStopped atomic.Bool
	var runs sync.WaitGroup
	runs.Go(func() {
		for !isStopped.Load() && !t.Failed() {
			output, err := cluster.NewCommand(executable, "bench", "--users", "2000", "--rate", "500", "--read-fraction", "0.5",
				"--size", "100..200KiB", "--erasure-rate", "10", "--signup-rate", "5", "--list-rate", "5",
				"--warmup", "0s", "--duration", "30s").CombinedOutput()
			if t.Logf("%s bench:\n%s", executable, output); err != nil {
				t.Errorf("%s bench: %v", executable, err)
			}
		}
	})
	return func() {
		isStopped.Store(true)
		runs.Wait()
	}
}

func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	previousExecutable := os.Getenv("SHREDSTORE_PREVIOUS_EXECUTABLE")
	if previousExecutable == "" {
		t.Skip("SHREDSTORE_PREVIOUS_EXECUTABLE does not name a build to upgrade from")
	}
	t.Parallel()
	cluster := harness.New(t, harness.Options{ExtraArguments: map[wire.Role][]string{wire.RoleGateway: {"--drain-delay", "3s"}}})
	nodes := cluster.ListNodes(wire.AllRoles)
	for _, node := range nodes {
		node.Command[0] = previousExecutable
	}
	cluster.StartNodes(nodes...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	defer startCheckedLoad(t, cluster, previousExecutable)()
	defer startCheckedLoad(t, cluster, cluster.Executable)()
	load := startWorkload(t, cluster)
	for _, node := range nodes {
		time.Sleep(mixedVersionDuration)
		load.waitForProgress()
		load.stopNodeSafely(node)
		node.Command[0] = cluster.Executable
		cluster.StartNodes(node)
		t.Logf("upgraded %s at %s", node.Name, time.Now().Format(time.TimeOnly))
	}
	load.stopAndAssertNoFailure()
}
