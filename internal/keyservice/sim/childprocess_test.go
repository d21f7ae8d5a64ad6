package sim

import (
	"bytes"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

const childProcessVariable = "SHREDSTORE_SIM_CHILD_PROCESS"

// rerunInChildProcess runs the top-level test t in a child process, in parallel with other tests. It returns
// false in the process that must run the test's body. Two simulations cannot run in parallel in one
// process, because cryptotest.SetGlobalRandom seeds the cryptographic randomness of the whole process.
func rerunInChildProcess(t *testing.T) (isParent bool) {
	t.Helper()
	if os.Getenv(childProcessVariable) != "" || isTracingRun() {
		return false
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	// The cache of go test depends only on the variables that the parent reads with os.Getenv.
	command.Env = append(os.Environ(), childProcessVariable+"=1",
		seedVariable+"="+os.Getenv(seedVariable), longRunVariable+"="+os.Getenv(longRunVariable))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.CombinedOutput()
	t.Logf("output of the child process:\n%s", output)
	if passLine := "--- PASS: " + t.Name() + " "; err != nil || !bytes.Contains(output, []byte(passLine)) {
		t.Errorf("the child process ended with error %v, expected no error and the output %q", err, passLine)
	}
	return true
}
