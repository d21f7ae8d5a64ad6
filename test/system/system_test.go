// Package system checks the whole system against a small model. A seed mixes S3
// requests, admin commands, passing days and disasters on real processes, and
// compares the cluster with the model after each step. The model follows the
// documentation, and the test uses only the command line and S3.
//
//	go test ./test/system
//	go test -timeout 0 ./test/system -run Model -seeds 1-200      # about 90 s for each seed
//	go test -v ./test/system -run Model -seeds 7 -source /path/to/another/release
//
// A seed mixes 70 steps on real processes: S3 requests, bucket settings, admin commands, passing days, interrupted
// restores, key service recoveries, files and disks that return, and the loss of all records or blobs. After each step
// the test compares every user's versions, contents, settings, usage, change feed and a KMS message, the feed of
// changed users, the exit statuses, the erasure requests and status with a model of the manual. Only status may lag,
// and a 503 is retried; any other answer must be right at once. A failure prints its seed and steps.
//
//   - The test uses only the command line and the S3 port. TestEveryCommandIsInTheMixOrExempt fails for a command
//     that has neither a step nor a stated reason.
//   - Days pass because the binary is built against a package time whose wall clock the test advances, by at most 26
//     days. Timeouts and leases keep real time.
//   - The steps run one after another, and three nodes hold every partition or volume, so a loss affects all users.
//     The fault tests cover concurrent requests.
//   - Where an answer depends on whether storage has freed an expired version yet, the model accepts both.
//
// A plain run has three seeds and a fixed script with a deepening, both recoveries from mirrors, and merged erasures.
package system

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/cli"
	"github.com/harbornote/shredstore/test/harness"
)

// defaultSeeds were chosen to cover the most kinds of steps in the least time.
const defaultSeeds = "57,62,141"

// keyServiceScript runs beside defaultSeeds, and has the steps of the key service that those never draw. The recoveries
// replay a merged erasure and a deepening, and the audit looks for users who were erased before and after that.
var keyServiceScript = []string{
	"request concurrent erasures",
	"deepen the key tree",
	"erase a user",
	"recover the key service while the storage nodes are stopped",
	"recover from an outdated repository, and then from the mirrors",
	"verify receipts",
	"audit all files",
}

var (
	seedList        = flag.String("seeds", defaultSeeds, "seeds to run, such as 7,100-199")
	stepCount       = flag.Int("steps", 70, "steps of each seed")
	sourceDirectory = flag.String("source", "../..", "source tree to test; steps that it has no command for are left out")
	executablePath  = flag.String("executable", "", "absolute path that keeps the built binary; an existing file is reused")
)

var allSteps = slices.Concat(objectSteps, batchSteps, erasureSteps, backupSteps, restoreSteps, requireAllNodes(restorePointSteps, disasterSteps, clusterSteps, credentialSteps, mirrorSteps))

// exemptCommands holds the reason why no step runs a command.
var exemptCommands = map[string]string{
	"init":                "it creates the cluster of every seed",
	"serve":               "it runs every node",
	"status":              "it is compared after every step",
	"erasure list":        "it is compared after every step",
	"dev":                 "it starts a cluster of its own",
	"bench":               "it is an S3 client that checks its own answers",
	"bench merge":         "it only combines the reports of bench",
	"token retire-legacy": "it needs a cluster that release 0.2.0 created",
	"witness publish":     "it needs an outside witness, and changes nothing in the cluster",
	"trace":               "it only reports requests, and changes nothing in the cluster",
	"top":                 "it only reports requests, and changes nothing in the cluster",
}

func TestMain(m *testing.M) { harness.Main(m) }

func TestClusterMatchesModel(t *testing.T) {
	executable := *executablePath
	if executable == "" {
		executable = filepath.Join(t.TempDir(), "shredstore")
	}
	if _, err := os.Stat(executable); err != nil {
		harness.BuildWithWallClock(t, *sourceDirectory, executable)
	}
	steps := selectSupportedSteps(t, executable)
	for _, seed := range parseSeeds(t, *seedList) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			startRun(t, executable, seed, selectSeedSteps(seed, steps)).runSteps(*stepCount)
		})
	}
	if *seedList == defaultSeeds && *sourceDirectory == "../.." {
		t.Run("key-service", func(t *testing.T) {
			t.Parallel()
			r := startRun(t, executable, 1, steps)
			r.script = keyServiceScript
			r.runSteps(len(r.script))
		})
		t.Run("lost-changes", func(t *testing.T) {
			t.Parallel()
			r := startRun(t, executable, 1, append(slices.Clip(steps), lostChangesStep))
			r.script = []string{lostChangesStep.name, "lose all records", "restore lost records", "compare holds", "restore all users"}
			r.runSteps(len(r.script))
		})
		t.Run("expiry", func(t *testing.T) {
			t.Parallel()
			r := startRun(t, executable, 1, append(slices.Clip(steps), trashStep))
			r.script = []string{trashStep.name, "pass days", "pass days"}
			r.runSteps(len(r.script))
		})
	}
}

func parseSeeds(t *testing.T, list string) (seeds []uint64) {
	for item := range strings.SplitSeq(list, ",") {
		bounds := strings.SplitN(item, "-", 2)
		first, err := strconv.ParseUint(bounds[0], 10, 32)
		harness.RequireNoError(t, err)
		last, err := strconv.ParseUint(bounds[len(bounds)-1], 10, 32)
		harness.RequireNoError(t, err)
		if last < first {
			t.Fatalf("the range %q of -seeds is empty", item)
		}
		for seed := first; seed <= last; seed++ {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// A run fails if a step does not execute a command that it declares, so the declarations are reliable.
func TestEveryCommandIsInTheMixOrExempt(t *testing.T) {
	unmatched := map[string]bool{}
	for _, step := range allSteps {
		for _, command := range step.commands {
			path, _, _ := strings.Cut(command, " --")
			unmatched[path] = true
		}
	}
	for path := range exemptCommands {
		if unmatched[path] {
			t.Errorf("command %q is both in a step and in exemptCommands", path)
		}
		unmatched[path] = true
	}
	for queue := []*cobra.Command{cli.NewRootCommand()}; len(queue) > 0; queue = queue[1:] {
		queue = append(queue, queue[0].Commands()...)
		path := strings.TrimPrefix(queue[0].CommandPath(), "shredstore ")
		if !queue[0].HasSubCommands() && !unmatched[path] {
			t.Errorf("command %q needs a step, or a reason in exemptCommands", path)
		}
		delete(unmatched, path)
	}
	for path := range unmatched {
		t.Errorf("command %q does not exist", path)
	}
}
