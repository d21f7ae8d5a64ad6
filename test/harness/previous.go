package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// previousReleaseCommit is release 0.2.0.
	previousReleaseCommit      = "cd69a77776cd6578b2dcdbb5d6c754f2e60192a7"
	previousExecutableVariable = "SHREDSTORE_PREVIOUS_EXECUTABLE"
)

var buildPreviousExecutable = sync.OnceValues(func() (string, error) {
	source, path := filepath.Join(binaryDirectory, "previous-source"), filepath.Join(binaryDirectory, "shredstore-previous")
	const script = `mkdir "$1" && git -C "$(git rev-parse --show-toplevel)" archive "$2" | tar -x -C "$1" &&
		go -C "$1" build -buildvcs=false -o "$3" ./cmd/shredstore`
	build := exec.Command("bash", "-o", "pipefail", "-c", script, "bash", source, previousReleaseCommit, path)
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOEXPERIMENT=runtimesecret")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build commit %s, which %s can replace: %w\n%s", previousReleaseCommit, previousExecutableVariable, err, output)
	}
	return path, nil
})

// GetPreviousExecutable returns a binary of the previous release, built from the git
// history. It skips the test in a shallow clone or a source archive.
func GetPreviousExecutable(t testing.TB) string {
	t.Helper()
	if path := os.Getenv(previousExecutableVariable); path != "" {
		return path
	}
	if exec.Command("git", "cat-file", "-e", previousReleaseCommit).Run() != nil {
		if output, _ := exec.Command("git", "rev-parse", "--is-shallow-repository").Output(); string(output) != "false\n" {
			t.Skipf("this is a shallow clone or a source archive, without commit %s of the previous release; "+
				"run `git fetch --unshallow`, or set %s to a binary of that release", previousReleaseCommit, previousExecutableVariable)
		}
	}
	path, err := buildPreviousExecutable()
	RequireNoError(t, err)
	return path
}

// StartPreviousRelease is like Start, but the previous release creates the cluster
// with its own `init` and runs every node. Node.UseCurrentRelease upgrades a node.
func StartPreviousRelease(t testing.TB, options Options) *Cluster {
	t.Helper()
	previousExecutable := GetPreviousExecutable(t)
	c := New(t, options)
	ApplyToNodes(c.ListNodes(wire.AllRoles), (*Node).UsePreviousRelease)
	c.StartFromInit(previousExecutable)
	return c
}

// UsePreviousRelease makes later starts run the previous release, without the flags that it lacks.
func (n *Node) UsePreviousRelease() {
	n.t.Helper()
	executable := GetPreviousExecutable(n.t)
	help, err := exec.Command(executable, "serve", "--help").Output()
	RequireNoError(n.t, err)
	n.currentCommand, n.Command = n.Command, []string{executable}
	isSupported := true
	for _, argument := range n.currentCommand[1:] {
		if name, _, _ := strings.Cut(argument, "="); strings.HasPrefix(name, "--") {
			isSupported = strings.Contains(string(help), name+" ")
		}
		if isSupported {
			n.Command = append(n.Command, argument)
		}
	}
}

// UseCurrentRelease undoes UsePreviousRelease.
func (n *Node) UseCurrentRelease() { n.Command = n.currentCommand }
