package testutil

import (
	"os"
	"os/exec"
	"strconv"
	"testing"
)

// RerunWithMemoryLimit runs the top-level test t again in a private mount namespace whose control
// group files report limitBytes. It returns false in that child process, which then does the checks.
func RerunWithMemoryLimit(t *testing.T, limitBytes int) (isParent bool) {
	t.Helper()
	const variable = "SHREDSTORE_TEST_MEMORY_LIMIT"
	if os.Getenv(variable) != "" {
		return false
	}
	const setup = `mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory &&
		echo "$` + variable + `" | tee /sys/fs/cgroup/memory.max > /sys/fs/cgroup/memory/memory.limit_in_bytes && exec "$@"`
	runCommand := func(arguments ...string) ([]byte, error) {
		arguments = append([]string{"--map-root-user", "--mount", "sh", "-c", setup, "sh"}, arguments...)
		command := exec.CommandContext(t.Context(), "unshare", arguments...)
		command.Env = append(os.Environ(), variable+"="+strconv.Itoa(limitBytes))
		return command.CombinedOutput()
	}
	if output, err := runCommand("true"); err != nil {
		SkipOutsideCI(t, "private mounts are unavailable: %v: %s", err, output)
	}
	if output, err := runCommand(os.Args[0], "-test.run=^"+t.Name()+"$"); err != nil {
		t.Errorf("with a memory limit of %d bytes: %v\n%s", limitBytes, err, output)
	}
	return true
}
