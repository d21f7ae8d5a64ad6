package harness

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// Result is the outcome of a command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// NewCommand returns a command whose environment points S3 clients and
// shredstore at this cluster and at nothing else.
func (c *Cluster) NewCommand(program string, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), 2*Timeout)
	c.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, arguments...)
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(strings.ToUpper(variable), "=")
		return strings.HasPrefix(name, "AWS_") || strings.HasSuffix(name, "_PROXY")
	})
	command.Env = slices.Concat(inherited, c.ListEnvironment(), []string{
		"AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	})
	return command
}

// TryCLI runs shredstore against the cluster and returns how it ended.
func (c *Cluster) TryCLI(arguments ...string) Result {
	var stdout, stderr bytes.Buffer
	command := c.NewCommand(c.Executable, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		stderr.WriteString(err.Error())
	}
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// RunCLI runs shredstore, requires that it succeeds and returns its output.
func (c *Cluster) RunCLI(arguments ...string) string {
	c.t.Helper()
	result := c.TryCLI(arguments...)
	if result.ExitCode != 0 {
		c.t.Fatalf("shredstore %s: exit code %d\n%s%s", strings.Join(arguments, " "), result.ExitCode, result.Stdout, result.Stderr)
	}
	return result.Stdout
}
