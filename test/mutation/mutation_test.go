// Package mutation shows that removing any safety check of the erasure protocol fails a
// test. testdata/checks.txt lists the checks. One build puts a switch around each of them,
// and each run of a test binary turns one switch on.
package mutation

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/test/scheduler"
)

const (
	switchVariable = "SHREDSTORE_REMOVED_CHECK"
	// runTimeout ends a hung test, which does not count as a failure.
	runTimeout = 10 * time.Minute
)

// switchSource is added to each package that has a check.
const switchSource = `package %s

import (
	"os"
)

var removedCheck = os.Getenv("` + switchVariable + `")
`

// testPackages hold the tests that checks.txt names. They are relative to internal/.
var testPackages = []string{
	"crypto/keytree", "crypto/seal", "gateway/keycache", "gateway/transfer", "gateway/userdata", "keyservice", "keyservice/erasure", "keyservice/leases",
	"keyservice/membership", "keyservice/sim", "keyservice/state",
}

type testBinary struct{ path, directory string }

func getInternalDirectory() string { return testutil.RequireValue(filepath.Abs("../../internal")) }

// writeOverlay returns the argument of go build -overlay that adds the switches.
func writeOverlay(t *testing.T, checks []check) string {
	sources := map[string]string{}
	// Editing from the end of each file keeps the earlier offsets valid.
	for _, edited := range slices.SortedFunc(slices.Values(checks), func(left, right check) int { return right.start - left.start }) {
		source, isLoaded := sources[edited.path]
		if !isLoaded {
			source = string(testutil.RequireValue(os.ReadFile(edited.path)))
		}
		sources[edited.path] = source[:edited.start] + edited.wrapText(source[edited.start:edited.end]) + source[edited.end:]
		directory := filepath.Dir(edited.path)
		sources[filepath.Join(directory, "removedcheck.go")] = fmt.Sprintf(switchSource, filepath.Base(directory))
	}
	overlay, directory := struct{ Replace map[string]string }{map[string]string{}}, t.TempDir()
	for path, source := range sources {
		overlay.Replace[path] = filepath.Join(directory, strconv.Itoa(len(overlay.Replace)))
		testutil.RequireNoError(t, os.WriteFile(overlay.Replace[path], []byte(source), 0o600))
	}
	path := filepath.Join(directory, "overlay.json")
	testutil.RequireNoError(t, os.WriteFile(path, testutil.RequireValue(json.Marshal(overlay)), 0o600))
	return path
}

// buildTests returns the binary of each test by name.
func buildTests(t *testing.T, checks []check) map[string]testBinary {
	directory := t.TempDir()
	build := exec.Command("go", "test", "-c", "-vet=off", "-overlay", writeOverlay(t, checks), "-o", directory)
	build.Args = append(build.Args, virtualtime.ListBuildFlags()...) // A rebuilt child would lack the switches.
	for _, name := range testPackages {
		build.Args = append(build.Args, filepath.Join(getInternalDirectory(), name))
	}
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build the tests with switches: %v\n%s", err, output)
	}
	binaries := map[string]testBinary{}
	for _, name := range testPackages {
		binary := testBinary{filepath.Join(directory, filepath.Base(name)+".test"), filepath.Join(getInternalDirectory(), name)}
		for testName := range strings.FieldsSeq(string(testutil.RequireValue(exec.Command(binary.path, "-test.list", "^Test").Output()))) {
			binaries[testName] = binary
		}
	}
	return binaries
}

// runTest reports whether the test passes without the check at removedLine, or with every check if that is 0.
func (b testBinary) runTest(t *testing.T, testName string, removedLine int) (hasPassed bool, output []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), runTimeout)
	defer cancel()
	run := exec.CommandContext(ctx, b.path, "-test.v", "-test.failfast", "-test.run", "^"+testName+"$")
	run.Dir, run.Env = b.directory, append(os.Environ(), fmt.Sprint(switchVariable, "=", removedLine), "SHREDSTORE_LONG_TESTS=", "SHREDSTORE_SIM_SEED=")
	output, err := run.CombinedOutput()
	if err != nil && !bytes.Contains(output, []byte("--- FAIL")) && !bytes.Contains(output, []byte("panic: ")) {
		t.Fatalf("%s neither passed nor failed: %v\n%s", testName, err, output)
	}
	return err == nil, output
}

func TestRemovingAnySafetyCheckFailsATest(t *testing.T) {
	checksByTest := map[string][]check{}
	checks := readChecks(t, "checks.txt")
	for _, listed := range checks {
		checksByTest[listed.testName] = append(checksByTest[listed.testName], listed)
	}
	binaries := buildTests(t, checks)
	for testName, covered := range checksByTest {
		t.Run(testName, func(t *testing.T) {
			t.Parallel()
			scheduler.Reserve(t)
			binary, exists := binaries[testName]
			if !exists {
				t.Fatalf("no package of %v has this test", testPackages)
			}
			if hasPassed, output := binary.runTest(t, testName, 0); !hasPassed {
				t.Fatalf("the test fails with every check in place:\n%s", output)
			} else if bytes.Contains(output, []byte("--- SKIP")) {
				t.Skipf("%s", output)
			}
			for _, removed := range covered {
				if hasPassed, _ := binary.runTest(t, testName, removed.line); hasPassed {
					t.Errorf("checks.txt:%d: the test passes without this check of %s", removed.line, removed.path)
				}
			}
		})
	}
}
