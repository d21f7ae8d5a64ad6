package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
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
	var keyNodes []string
	for index, keyNode := range c.ListNodes(wire.RoleKey) {
		keyNodes = append(keyNodes, keyNode.Name+"="+c.GetPeerAddress(wire.RoleKey, index))
	}
	tokenDirectory := filepath.Join(c.Directory, "tokens")
	RequireNoError(t, os.RemoveAll(tokenDirectory))
	if output, err := exec.Command(previousExecutable, "init", "--dir", tokenDirectory, "--key-nodes", strings.Join(keyNodes, ","),
		"--storage-nodes", strconv.Itoa(c.StorageNodeCount), "--partitions", strconv.Itoa(c.PartitionCount),
		"--backup-repository", c.BackupRepository).CombinedOutput(); err != nil {
		t.Fatalf("init of the previous release: %v\n%s", err, output)
	}
	adminKey, err := node.ReadAccessKeyFile(filepath.Join(tokenDirectory, node.AdminFileName))
	RequireNoError(t, err)
	c.SetAccessKey(adminKey.ID, adminKey.Secret)
	ApplyToNodes(c.ListNodes(wire.AllRoles), (*Node).UsePreviousRelease)
	c.StartNodes(c.ListNodes(wire.AllRoles)...)
	key, err := c.Client.CreateAccessKey(t.Context(), client.CreateAccessKeyRequest{
		Permissions: []string{"read", "write", "erase", "audit", "admin"}, DailyErasureQuota: new(uint64),
	})
	RequireNoError(t, err)
	c.SetAccessKey(key.ID, key.Secret)
	RequireNoError(t, c.WriteClientFiles(t.Context()))
	return c
}

// SetAccessKey makes Client, and the clients and commands created later, use another key.
func (c *Cluster) SetAccessKey(id, secret string) {
	c.t.Helper()
	c.Client.Close()
	c.AccessKey = wire.AccessKey{ID: id, Secret: secret}
	var err error
	c.Client, err = c.NewClient()
	RequireNoError(c.t, err)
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
