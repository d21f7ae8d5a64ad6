// Package cli implements the shredstore commands. Each file registers its
// top-level command with registerCommand.
package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/cli/console"
)

var commandConstructors []func() *cobra.Command

// registerCommand adds a top-level command. Call it from an init function.
func registerCommand(newCommand func() *cobra.Command) {
	commandConstructors = append(commandConstructors, newCommand)
}

// Nearly every command calls these.
var (
	newCommandGroup = console.NewCommandGroup
	newUsageError   = console.NewUsageError
	printJSON       = console.PrintJSON
)

// NewRootCommand returns the shredstore command with every registered command.
func NewRootCommand() *cobra.Command {
	var commands []*cobra.Command
	for _, newCommand := range commandConstructors {
		commands = append(commands, newCommand())
	}
	root := console.NewRootCommand(commands...)
	root.Example = "  shredstore dev --dir ./cluster"
	return root
}

// Run executes one command line and returns its exit status.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	return console.Run(ctx, NewRootCommand(), arguments, stdin, stdout, stderr)
}
