package console

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

const signalChildVariable = "SHREDSTORE_TEST_SIGNAL_CHILD"

// runSignaledCommand repeats the calling test in a child process. There a command sends firstSignal to its process,
// and after the cancellation repeatCount times SIGTERM, before it returns an error.
func runSignaledCommand(t *testing.T, duplicateWindow time.Duration, firstSignal syscall.Signal, repeatCount int) (status syscall.WaitStatus, output string) {
	if os.Getenv(signalChildVariable) != "" {
		root := NewRootCommand(&cobra.Command{Use: "erase", RunE: func(command *cobra.Command, _ []string) error {
			_ = syscall.Kill(os.Getpid(), firstSignal)
			<-command.Context().Done()
			for range repeatCount {
				_ = syscall.Kill(os.Getpid(), syscall.SIGTERM)
				time.Sleep(10 * time.Millisecond)
			}
			return errors.New("the outcome is unknown")
		}})
		os.Exit(Run(newSignalContext(duplicateWindow), root, []string{"erase"}, nil, os.Stdout, os.Stderr))
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), signalChildVariable+"=1")
	combined, err := child.CombinedOutput()
	if child.ProcessState == nil {
		t.Fatal(err)
	}
	return child.ProcessState.Sys().(syscall.WaitStatus), string(combined)
}

func TestDuplicateSignalLetsTheCommandReportItsOutcome(t *testing.T) {
	status, output := runSignaledCommand(t, time.Hour, syscall.SIGINT, 10)
	if status.ExitStatus() != ExitFailure || !strings.Contains(output, "the outcome is unknown") {
		t.Errorf("wait status = %#x, output = %q; expected exit status %d and the command's error", status, output, ExitFailure)
	}
}

func TestSignalAfterTheDuplicateWindowEndsTheProcess(t *testing.T) {
	status, output := runSignaledCommand(t, time.Millisecond, syscall.SIGTERM, 6000)
	if status.Signal() != syscall.SIGTERM {
		t.Errorf("wait status = %#x, output = %q; expected termination by SIGTERM", status, output)
	}
}

func TestHangupStopsTheCommandGracefully(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		// A child inherits an ignored signal, but not a handler.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	status, output := runSignaledCommand(t, time.Hour, syscall.SIGHUP, 0)
	if status.ExitStatus() != ExitFailure || !strings.Contains(output, "the outcome is unknown") {
		t.Errorf("wait status = %#x, output = %q; expected exit status %d and the command's error", status, output, ExitFailure)
	}
}
