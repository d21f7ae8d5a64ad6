// Package knownissues runs the scripts of the open bugs in docs/reference/known-issues.md, and expects them to fail.
// A script starts real processes, and ends with the line "FAULT:" and exit code 1 while its bug exists.
// The other cases are Go tests beside their fixtures, which call testutil.ExpectKnownIssue.
package knownissues

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	firstPort, portsPerScript, maxConcurrentScripts = 9100, 100, 6
	scriptTimeout                                   = 25 * time.Minute
)

var (
	verdictPattern = regexp.MustCompile(`(?m)^(OK|FAULT|SETUP ERROR):.*`)
	issuePattern   = regexp.MustCompile(`(?m)^\| ([A-Z]+-?[0-9]+) \|`)
	goCasePattern  = regexp.MustCompile(`ExpectKnown(?:Issue|Race)\([\w.]+, "([^"]+)"`)
)

func TestMain(m *testing.M) { harness.Main(m) }

// knownCase is a row of testdata/cases.txt.
type knownCase struct {
	id, script string
	// isRace means that the bug does not show in every run.
	isRace      bool
	environment []string
}

func readCases() (cases []knownCase) {
	for line := range strings.Lines(string(testutil.RequireValue(os.ReadFile("testdata/cases.txt")))) {
		if fields := strings.Fields(line); len(fields) > 0 && fields[0] != "#" {
			cases = append(cases, knownCase{id: fields[0], script: fields[1], isRace: fields[2] == "race", environment: fields[3:]})
		}
	}
	return cases
}

func listGoCaseIDs(t *testing.T) (ids []string) {
	for _, root := range []string{"../../internal", "../../test"} {
		testutil.RequireNoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(entry.Name(), "_test.go") {
				for _, match := range goCasePattern.FindAllSubmatch(testutil.RequireValue(os.ReadFile(path)), -1) {
					ids = append(ids, string(match[1]))
				}
			}
			return err
		}))
	}
	return ids
}

func TestManualListsExactlyTheIssuesThatHaveACase(t *testing.T) {
	var listedIDs []string
	testedIDs := listGoCaseIDs(t)
	for _, match := range issuePattern.FindAllSubmatch(testutil.RequireValue(os.ReadFile("../../docs/reference/known-issues.md")), -1) {
		listedIDs = append(listedIDs, string(match[1]))
	}
	for _, known := range readCases() {
		testedIDs = append(testedIDs, known.id)
	}
	slices.Sort(listedIDs)
	slices.Sort(testedIDs)
	if testedIDs = slices.Compact(testedIDs); !slices.Equal(listedIDs, testedIDs) {
		t.Errorf("docs/reference/known-issues.md lists %v, but testdata/cases.txt and the Go tests have %v", listedIDs, testedIDs)
	}
}

func TestExpectedFailures(t *testing.T) {
	basePorts := make(chan int, maxConcurrentScripts)
	for index := range maxConcurrentScripts {
		basePorts <- firstPort + index*portsPerScript
	}
	for _, known := range readCases() {
		t.Run(known.id, func(t *testing.T) {
			t.Parallel()
			basePort := <-basePorts
			defer func() { basePorts <- basePort }()
			harness.ReserveMachine(t)
			known.expectFault(t, basePort)
		})
	}
}

func (c knownCase) expectFault(t *testing.T, basePort int) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", testutil.RequireValue(filepath.Abs("testdata/"+c.script+".sh")))
	command.Env = slices.Concat(os.Environ(), c.environment, []string{
		"BINARY=" + harness.GetExecutable(t), fmt.Sprint("BASE_PORT=", basePort),
		"PREVIOUS_BINARY=" + harness.Version2Release.GetExecutable(t), "VERSION3_BINARY=" + harness.Version3Release.GetExecutable(t),
		"VERSION4_BINARY=" + harness.Version4Release.GetExecutable(t),
	})
	// After SIGTERM a script stops its nodes.
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, time.Minute
	output, err := command.CombinedOutput()
	verdict := string(verdictPattern.Find(output))
	switch {
	case command.ProcessState.ExitCode() == 1 && strings.HasPrefix(verdict, "FAULT:"):
		t.Log("expected failure:", verdict)
	case err != nil || !strings.HasPrefix(verdict, "OK:"):
		t.Errorf("%s failed for another reason than its bug: %v\n%s", c.script, err, output)
	case !c.isRace:
		t.Errorf("%s passes; if %s is fixed, remove its case and its row in docs/reference/known-issues.md", c.script, c.id)
	}
}
