// Package console holds what all commands share: exit statuses, flag syntax, ID files
// and terminal output. It builds for every operating system.
package console

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// The exit statuses of a command.
const (
	ExitSuccess = 0
	ExitFailure = 1
	ExitUsage   = 2
)

// usageError is a mistake in the command line that RunE detected.
type usageError struct{ error }

// NewUsageError returns an error that makes the process exit with status 2.
func NewUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// NewCommandGroup returns a command that only holds subcommands.
func NewCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:     name,
		Short:   summary,
		Example: subcommands[0].Example,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return NewUsageError("%s needs a subcommand", command.CommandPath())
		},
	}
	group.AddCommand(subcommands...)
	return group
}

// duplicateSignalWindow is how long after the first signal further ones count as its duplicates.
// timeout(1) signals both the process and its group, and a wrapper may forward a signal that the group has received.
const duplicateSignalWindow = time.Second

// Main runs the process's command line and returns its exit status. The first SIGINT, SIGTERM or SIGHUP
// cancels the command's context; another, at least duplicateSignalWindow later, ends the process.
func Main(root *cobra.Command) int {
	return Run(newSignalContext(duplicateSignalWindow), root, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// newSignalContext returns a context that the first SIGINT, SIGTERM or SIGHUP cancels. The signals
// regain their default action duplicateWindow after that.
func newSignalContext(duplicateWindow time.Duration) context.Context {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // Under nohup, a closed terminal stops nothing.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	context.AfterFunc(ctx, func() { time.AfterFunc(duplicateWindow, stop) })
	return ctx
}

// Run executes one command line and returns its exit status.
func Run(ctx context.Context, root *cobra.Command, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root.SetArgs(arguments)
	root.SetIn(stdin)
	output := &checkedWriter{writer: stdout}
	root.SetOut(output)
	root.SetErr(stderr)
	// Cobra does not classify its errors; those before RunE are usage errors.
	hasStarted := false
	observeStart(root, &hasStarted)
	var changes changeList
	ctx = client.WithChangeObserver(context.WithValue(ctx, argumentsKey{}, arguments), changes.addChange)
	command, err := root.ExecuteContextC(ctx)
	if writeErr := output.err.Load(); err == nil && writeErr != nil {
		err, hasStarted = fmt.Errorf("the command has run, but its output is incomplete: %w", *writeErr), true
	}
	if err == nil {
		return ExitSuccess
	}
	fmt.Fprintln(stderr, "shredstore:", err)
	changes.printInForce(ctx, stderr, err)
	if _, isUsage := errors.AsType[usageError](err); isUsage || !hasStarted {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return ExitUsage
	}
	return ExitFailure
}

// checkedWriter remembers a failed write, which the commands that print text do not check.
type checkedWriter struct {
	writer io.Writer
	err    atomic.Pointer[error]
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	if err != nil {
		w.err.Store(&err)
	}
	return count, err
}

// NewRootCommand returns the shredstore command with the given top-level commands.
func NewRootCommand(commands ...*cobra.Command) *cobra.Command {
	root := &cobra.Command{
		Use:           "shredstore",
		Short:         "S3-compatible replicated store with cryptographic erasure and signed receipts",
		Example:       commands[0].Example,
		Version:       wire.Release,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(commands...)
	enableDayUnit(root)
	guardFlags(root, false)
	return root
}

// observeStart sets hasStarted when the RunE of command or a descendant begins. It refuses
// an empty argument first, which is what an unset variable leaves.
func observeStart(command *cobra.Command, hasStarted *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if index := slices.Index(arguments, ""); index >= 0 {
				return command.FlagErrorFunc()(command, fmt.Errorf("argument %d is empty", index+1))
			}
			*hasStarted = true
			return run(command, arguments)
		}
	}
	for _, subcommand := range command.Commands() {
		observeStart(subcommand, hasStarted)
	}
}

type argumentsKey struct{}

// FindFlagValue returns the first value of the flag name on the command line, or "". It works
// after a flag error, at which parsing stops.
func FindFlagValue(command *cobra.Command, name string) string {
	arguments, _ := command.Context().Value(argumentsKey{}).([]string)
	for index, argument := range arguments {
		if value, isJoined := strings.CutPrefix(argument, "--"+name+"="); isJoined {
			return value
		} else if argument == "--"+name && index+1 < len(arguments) {
			return arguments[index+1]
		}
	}
	return ""
}
