package mutation

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/test/scheduler"
)

// maxSeedCount is how many runs a scenario gets to fail, since a seed does not fix the order of goroutines.
const maxSeedCount = 5

func TestRevertingAFixFailsTheSimulation(t *testing.T) {
	fixes := readChecks(t, "fixes.txt") // A short run checks only that the list matches the code.
	if os.Getenv("SHREDSTORE_LONG_TESTS") == "" {
		t.Skip("make simulate-long runs it")
	}
	binary := filepath.Join(t.TempDir(), "simulation.test")
	build := exec.Command("go", "test", "-c", "-vet=off", "-overlay", writeOverlay(t, fixes), "-o", binary)
	build.Args = append(append(build.Args, virtualtime.ListBuildFlags()...), "../simulation")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build the simulation with switches: %v\n%s", err, output)
	}
	for _, fix := range fixes {
		t.Run(fmt.Sprint(fix.testName, "_", fix.line), func(t *testing.T) {
			t.Parallel()
			scheduler.Reserve(t)
			runScenario := func(removedLine, seedCount int) ([]byte, error) {
				run := exec.Command(binary, "-test.v", "-test.run", "^"+fix.testName+"$")
				run.Env = append(os.Environ(), fmt.Sprint(switchVariable, "=", removedLine), "TMPDIR="+t.TempDir(),
					"SHREDSTORE_SIM_SEED=", fmt.Sprint("SHREDSTORE_SIM_SEED_COUNT=", seedCount), scheduler.SocketVariable+"=")
				return run.CombinedOutput()
			}
			if output, err := runScenario(0, 1); err != nil || !bytes.Contains(output, []byte("--- PASS")) {
				t.Fatalf("the scenario does not pass with every fix in place: %v\n%s", err, output)
			}
			output, _ := runScenario(fix.line, maxSeedCount)
			if t.Logf("%s", output); !bytes.Contains(output, []byte("--- FAIL")) {
				t.Errorf("fixes.txt:%d: the scenario passes without this fix of %s", fix.line, fix.path)
			}
		})
	}
}
