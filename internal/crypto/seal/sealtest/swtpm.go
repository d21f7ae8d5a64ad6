package sealtest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// Emulator is a swtpm process that lasts until its test ends.
type Emulator struct {
	// SocketPath is the argument of seal.OpenTPM.
	SocketPath string

	t       testing.TB
	process *exec.Cmd
}

// StartEmulator starts an empty TPM. It skips the test if swtpm is not installed.
func StartEmulator(t testing.TB) *Emulator {
	t.Helper()
	if _, err := exec.LookPath("swtpm"); err != nil {
		t.Skip("swtpm is not installed; `make test` installs it")
	}
	// The path of t.TempDir can exceed the length limit of a socket address.
	directory, err := os.MkdirTemp("", "swtpm")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(directory) })
	emulator := &Emulator{SocketPath: filepath.Join(directory, "socket"), t: t}
	emulator.startProcess()
	t.Cleanup(emulator.killProcess)
	return emulator
}

// Restart kills the TPM and starts it on its non-volatile state.
func (e *Emulator) Restart() {
	e.killProcess()
	e.startProcess()
}

func (e *Emulator) startProcess() {
	e.process = exec.CommandContext(e.t.Context(), "swtpm", "socket", "--tpm2", "--flags", "not-need-init,startup-clear",
		"--tpmstate", "dir="+filepath.Dir(e.SocketPath), "--server", "type=unixio,path="+e.SocketPath)
	if err := e.process.Start(); err != nil {
		e.t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		connection, err := net.Dial("unix", e.SocketPath)
		if err == nil {
			connection.Close()
			return
		}
		if time.Now().After(deadline) {
			e.t.Fatalf("swtpm did not start: %v", err)
		}
	}
}

func (e *Emulator) killProcess() {
	_ = e.process.Process.Kill() // The test's context may have killed it already.
	_ = e.process.Wait()         // The exit status reports the signal.
}
