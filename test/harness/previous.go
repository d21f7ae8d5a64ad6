package harness

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Release is a published release. Tests build it from the git history.
type Release struct {
	commit string
	// executableVariable names the environment variable that can supply a binary instead.
	executableVariable string
	build              func() (string, error)
}

var (
	// Version5Release is 0.6.0, the last release at wire.ClusterVersion5.
	Version5Release = newRelease("a1c735e58bad1ff77d8018a9a2eec918b1117f59", "SHREDSTORE_VERSION5_EXECUTABLE")
	// Version4Release is 0.5.0, the last release at wire.ClusterVersion4 and the oldest that may run beside the current one.
	Version4Release = newRelease("171c2e3cf400f9efca35c77999047d222a216408", "SHREDSTORE_VERSION4_EXECUTABLE")
	// Version3Release is 0.4.0, the last release at wire.ClusterVersion3.
	Version3Release = newRelease("31d1d1943ea18a8542bee0c5c027aa943a86e05b", "SHREDSTORE_VERSION3_EXECUTABLE")
	// Version2Release is 0.3.0, the last release at wire.ClusterVersion2.
	Version2Release = newRelease("0a99d598c5e7155fc740902a691095ae303e7862", "SHREDSTORE_PREVIOUS_EXECUTABLE")
	// Version1Release is 0.2.0, the last release at wire.ClusterVersion1.
	Version1Release = newRelease("cd69a77776cd6578b2dcdbb5d6c754f2e60192a7", "SHREDSTORE_VERSION1_EXECUTABLE")
)

func newRelease(commit, executableVariable string) *Release {
	return &Release{commit, executableVariable, sync.OnceValues(func() (string, error) {
		path, err := buildOnce("shredstore-"+commit, func(outputPath string) *exec.Cmd {
			const script = `mkdir -p "$1" && git -C "$(git rev-parse --show-toplevel)" archive "$2" | tar -x -C "$1" &&
			go -C "$1" build -trimpath -buildvcs=false -o "$3" ./cmd/shredstore`
			build := exec.Command("bash", "-o", "pipefail", "-c", script, "bash", outputPath+".source", commit, outputPath)
			build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOEXPERIMENT=runtimesecret")
			return build
		})
		if err != nil {
			return "", fmt.Errorf("commit %s, which %s can replace: %w", commit, executableVariable, err)
		}
		return path, nil
	})}
}

// GetExecutable returns a binary of the release. It skips the test in a shallow clone or a source archive.
func (r *Release) GetExecutable(t testing.TB) string {
	t.Helper()
	if path := os.Getenv(r.executableVariable); path != "" {
		return path
	}
	if exec.Command("git", "cat-file", "-e", r.commit).Run() != nil {
		if output, _ := exec.Command("git", "rev-parse", "--is-shallow-repository").Output(); string(output) != "false\n" {
			t.Skipf("this is a shallow clone or a source archive, without commit %s of an earlier release; "+
				"run `git fetch --unshallow`, or set %s to a binary of that release", r.commit, r.executableVariable)
		}
	}
	path, err := r.build()
	RequireNoError(t, err)
	return path
}

// Start is like the function Start, but the release creates the cluster with its
// own `init` and runs every node. Node.UseCurrentRelease upgrades a node.
func (r *Release) Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := New(t, options)
	c.StartWithRelease(r)
	return c
}

// StartWithRelease is Release.Start for a cluster from New.
func (c *Cluster) StartWithRelease(release *Release) {
	c.t.Helper()
	for _, node := range c.ListNodes(wire.AllRoles) {
		node.UseRelease(release)
	}
	c.StartFromInit(release.GetExecutable(c.t))
}

// RestartAll kills every node, applies useRelease to each, and starts them again.
func (c *Cluster) RestartAll(useRelease func(*Node)) {
	c.t.Helper()
	nodes := c.ListNodes(wire.AllRoles)
	KillNodes(nodes)
	ApplyToNodes(nodes, useRelease)
	c.StartNodes(nodes...)
}

// Select is Node.UseRelease as an argument of RestartAll.
func (r *Release) Select(node *Node) { node.UseRelease(r) }

// UseRelease makes later starts run release, without the flags that it lacks.
func (n *Node) UseRelease(release *Release) {
	n.t.Helper()
	n.UseCurrentRelease()
	executable := release.GetExecutable(n.t)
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

// UseCurrentRelease undoes UseRelease.
func (n *Node) UseCurrentRelease() {
	if n.currentCommand != nil {
		n.Command, n.currentCommand = n.currentCommand, nil
	}
}

// RunsEarlierRelease reports whether UseRelease is in effect.
func (n *Node) RunsEarlierRelease() bool { return n.currentCommand != nil }
