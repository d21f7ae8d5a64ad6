package sealtest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-tpm/tpm2"
	"github.com/google/go-tpm/tpm2/transport/linuxudstpm"

	"github.com/harbornote/shredstore/internal/sys/testutil"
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
		testutil.SkipOutsideCI(t, "swtpm is not installed; `make test` installs it")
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

// Replace starts another, empty TPM on the same socket.
func (e *Emulator) Replace() {
	e.killProcess()
	states, _ := filepath.Glob(filepath.Join(filepath.Dir(e.SocketPath), "tpm2-*")) // The pattern is well-formed.
	for _, path := range states {
		if err := os.Remove(path); err != nil {
			e.t.Fatal(err)
		}
	}
	e.startProcess()
}

// Clear runs TPM2_Clear, which deletes the owner's NV indexes.
func (e *Emulator) Clear() {
	tpm, err := linuxudstpm.Open(e.SocketPath)
	if err == nil {
		_, err = tpm2.Clear{AuthHandle: tpm2.AuthHandle{Handle: tpm2.TPMRHLockout, Auth: tpm2.PasswordAuth(nil)}}.Execute(tpm)
	}
	if err != nil {
		e.t.Fatal(err)
	}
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
