// Package model_test checks the Spin models of seal rounds, key node replacement, the key
// tree's pipeline, scheduled erasure, the key archive's mirrors, gateway leases and the deadline of a
// receipt exhaustively, and checks that the models detect planted bugs.
package model_test

import (
	"cmp"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
	"github.com/harbornote/shredstore/test/scheduler"
)

//go:embed seal_rounds.pml
var sealRoundModel []byte

//go:embed schedule_races.pml
var scheduleModel []byte

//go:embed tree_pipeline.pml
var treePipelineModel []byte

// Patterns in the verifier's output.
const (
	noViolation      = `errors: 0`
	userRecovered    = `assertion violated .*targetKey`
	shareDestroyed   = `assertion violated \(shareKey`
	receiptNotIssued = `acceptance cycle \(at depth`
)

var incompleteSearch = regexp.MustCompile(`Search not completed|depth too small|out of memory`)

type modelCase struct {
	memberCount, replacementCount int
	checksLiveness, isLong        bool
	// isPipelined allows two epochs in flight instead of one.
	isPipelined bool
	bug         string
	expected    string
}

func TestSealRoundModel(t *testing.T) {
	for _, c := range []modelCase{
		{memberCount: 3, replacementCount: 2, expected: noViolation},
		{memberCount: 3, replacementCount: 1, checksLiveness: true, expected: noViolation},
		{memberCount: 3, replacementCount: 2, checksLiveness: true, isLong: true, expected: noViolation},
		{memberCount: 3, replacementCount: 1, isPipelined: true, expected: noViolation},
		{memberCount: 3, replacementCount: 1, isPipelined: true, checksLiveness: true, expected: noViolation},
		{memberCount: 3, replacementCount: 2, isPipelined: true, isLong: true, expected: noViolation},
		{memberCount: 5, isLong: true, expected: noViolation},
		{memberCount: 5, checksLiveness: true, isLong: true, expected: noViolation},
		{memberCount: 3, bug: "COSIGN_WITH_EARLIER_KEY", expected: userRecovered},
		{memberCount: 3, bug: "DESTROY_WHEN_PROPOSED", expected: shareDestroyed},
		{memberCount: 3, checksLiveness: true, bug: "NO_EPOCH_FOR_UNUSED_KEY", expected: receiptNotIssued},
		{memberCount: 3, replacementCount: 1, bug: "NO_APPROVAL", expected: userRecovered},
		{memberCount: 3, replacementCount: 1, bug: "OUTGOING_ATTESTS_ERASURE", expected: userRecovered},
		{memberCount: 3, replacementCount: 1, bug: "OUTGOING_DESTROYS_EARLY", expected: shareDestroyed},
		{memberCount: 3, replacementCount: 1, checksLiveness: true, bug: "ABANDONED_ROUND_NOT_REOPENED", expected: receiptNotIssued},
		{memberCount: 3, replacementCount: 2, bug: "OUTGOING_APPROVES_SUPERSEDED", expected: userRecovered},
		{memberCount: 3, replacementCount: 2, bug: "IGNORE_UNCOMMITTED_SHARE", expected: userRecovered},
	} {
		name := fmt.Sprintf("%s/members=%d,replacements=%d,pipelined=%t,liveness=%t",
			cmp.Or(c.bug, "correct"), c.memberCount, c.replacementCount, c.isPipelined, c.checksLiveness)
		t.Run(name, func(t *testing.T) {
			if c.isLong && !harness.IsLongRun() {
				t.Skip("SHREDSTORE_LONG_TESTS is not set")
			}
			c.checkModel(t, sealRoundModel)
		})
	}
}

func TestScheduleModel(t *testing.T) {
	const protectedUserErased = `assertion violated .*isCancelAcknowledged.*isHoldAcknowledged`
	for bug, expected := range map[string]string{
		"":                              noViolation,
		"START_WITHOUT_RECHECK":         protectedUserErased + `|assertion violated .*isTooLate.*isFenced`,
		"ACKNOWLEDGE_BEFORE_ARCHIVE":    protectedUserErased,
		"ACKNOWLEDGE_DURING_FENCE_SCAN": `assertion violated .*isTooLate.*isFenced`,
		"ONE_CLOCK_DECIDES":             `assertion violated \(dueClockCount`,
		"RELEASE_BEFORE_ARCHIVE":        `assertion violated .*droppedPosition`,
		"UNORDERED_PARTITION":           `assertion violated \(isPartitionHeld`,
		"HOLD_DROPS_REQUEST":            `assertion violated .*committed.isStarted\|\|isCancelAcknowledged`,
	} {
		t.Run(cmp.Or(bug, "correct"), func(t *testing.T) { modelCase{bug: bug, expected: expected}.checkModel(t, scheduleModel) })
	}
}

func TestTreePipelineModel(t *testing.T) {
	const userKeyLost = `assertion violated \(\(present&.*wrappedUnder`
	for bug, expected := range map[string]string{
		"":                             noViolation,
		"CREATION_UNDER_COMMITTED_KEY": userKeyLost,
		"CREATION_UNDER_PENDING_NODE":  userKeyLost,
		"CREATION_IGNORES_BASE_ROOT":   userKeyLost,
		"EPOCH_IGNORES_CHILDREN":       `assertion violated \(present==`,
		"BUILD_IGNORES_TOMBSTONE":      `assertion violated \(\(removed&wrappedUnder`,
	} {
		t.Run(cmp.Or(bug, "correct"), func(t *testing.T) { modelCase{bug: bug, expected: expected}.checkModel(t, treePipelineModel) })
	}
}

func (c modelCase) checkModel(t *testing.T, model []byte) {
	if _, err := exec.LookPath("spin"); err != nil {
		testutil.SkipOutsideCI(t, "spin is not installed; `make test` installs it")
	}
	t.Parallel()
	scheduler.Reserve(t)
	output := c.runVerifier(t, model)
	if !regexp.MustCompile(c.expected).MatchString(output) || (c.bug == "" && incompleteSearch.MatchString(output)) {
		t.Fatalf("expected %q from a complete search:\n%s", c.expected, output)
	}
	t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(output))
}

func (c modelCase) runVerifier(t *testing.T, model []byte) (output string) {
	directory := t.TempDir()
	harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, "model.pml"), model, 0o600))
	definitions := fmt.Sprintf("-DMEMBER_COUNT=%d -DREPLACEMENT_COUNT=%d -DIS_PIPELINED=%t -DBUG_%s",
		c.memberCount, c.replacementCount, c.isPipelined, c.bug)
	// -E accepts the final state, in which the cluster has no work.
	modeDefinition, searchOption := "-DSAFETY", "-E"
	if c.checksLiveness {
		modeDefinition, searchOption = "-DLIVENESS", "-a"
	}
	for _, commandLine := range []string{
		fmt.Sprintf("spin %s %s -a model.pml", definitions, modeDefinition),
		fmt.Sprintf("gcc -O1 -w -DNOREDUCE %s -o pan pan.c", modeDefinition),
		fmt.Sprintf("./pan %s -n -m100000", searchOption),
	} {
		arguments := strings.Fields(commandLine)
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		combined, err := command.CombinedOutput()
		if output = string(combined); err != nil {
			t.Fatalf("%s: %v\n%s", commandLine, err, output)
		}
	}
	return output
}
