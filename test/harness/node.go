package harness

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/devcluster"
)

var panicPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)(.*\n){1,30}`)

// Node is a member of a Cluster, across restarts. A test may change Command
// while the node is stopped.
type Node struct {
	devcluster.NodeSpec
	IP string

	t       testing.TB
	role    wire.Role
	process atomic.Pointer[devcluster.Process]
	// currentCommand holds Command while the node uses the previous release.
	currentCommand []string
}

// IsRunning reports whether the node has a process, which may be paused.
func (n *Node) IsRunning() bool {
	process := n.process.Load()
	return process != nil && !process.HasExited()
}

// Start starts the node unless it is running, and updates PID. It does not
// wait; see Cluster.StartNodes.
func (n *Node) Start() {
	n.t.Helper()
	if n.IsRunning() {
		return
	}
	process, err := devcluster.StartProcess(n.NodeSpec)
	RequireNoError(n.t, err)
	n.PID = process.PID
	n.process.Store(process)
}

// Kill ends the node with SIGKILL and waits for it.
func (n *Node) Kill() {
	if n.IsRunning() {
		n.process.Load().Kill()
	}
}

// Stop shuts the node down gracefully and waits for it.
func (n *Node) Stop() {
	if n.IsRunning() {
		n.process.Load().Stop()
	}
}

// Pause freezes the node until Resume.
func (n *Node) Pause() { n.sendSignal(syscall.SIGSTOP) }

// Freeze is like Pause, but returns only when every thread has stopped, so that
// the node's files no longer change.
func (n *Node) Freeze() {
	n.t.Helper()
	n.Pause()
	WaitUntil(n.t, n.Name+" has stopped", func() error {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", n.PID))
		for _, path := range paths {
			if status, _ := os.ReadFile(path); n.IsRunning() && !bytes.Contains(status, []byte("(stopped)")) {
				return fmt.Errorf("%s shows a running thread", path)
			}
		}
		return err
	})
}

// Resume continues a paused node.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

// BeginStop sends SIGTERM, and does not wait for the exit.
func (n *Node) BeginStop() { n.sendSignal(syscall.SIGTERM) }

func (n *Node) sendSignal(signal syscall.Signal) {
	if n.IsRunning() {
		n.process.Load().Signal(signal)
	}
}

// ListStores returns the store directories of a storage node, one per generation.
func (n *Node) ListStores() []string {
	n.t.Helper()
	stores, err := filepath.Glob(filepath.Join(n.DataDirectory, "store-*"))
	RequireNoError(n.t, err)
	return stores
}

// ApplyToNodes calls action with each of nodes in order.
func ApplyToNodes(nodes []*Node, action func(*Node)) {
	for _, node := range nodes {
		action(node)
	}
}

// KillNodes ends nodes at nearly the same instant: it pauses all of them first,
// so that none reacts to the exit of another.
func KillNodes(nodes []*Node) {
	ApplyToNodes(nodes, (*Node).Pause)
	ApplyToNodes(nodes, (*Node).Kill)
}

// reportPanic fails the test if any run of the node panicked.
func (n *Node) reportPanic() {
	log, _ := os.ReadFile(n.LogFile) // a node that never started has no log
	if trace := panicPattern.Find(log); trace != nil {
		n.t.Errorf("node %s panicked:\n%s", n.Name, trace)
	}
}

// RequireRefusedStart restarts the node, and expects it to exit with reason in its log.
func (n *Node) RequireRefusedStart(reason string) {
	n.t.Helper()
	n.Kill()
	_ = os.Remove(n.LogFile) // A node that never started has no log.
	n.Start()
	WaitUntil(n.t, n.Name+" exits", func() error {
		if n.IsReady(n.t.Context()) {
			n.t.Fatalf("%s is ready, expected %q", n.Name, reason)
		}
		if n.IsRunning() {
			return errors.New("it is running")
		}
		return nil
	})
	if log := n.ReadLogTail(); !bytes.Contains(log, []byte(reason)) {
		n.t.Fatalf("the log of %s lacks %q:\n%s", n.Name, reason, log)
	}
}
