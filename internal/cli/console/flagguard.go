package console

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// flagPattern matches the start of a long flag, and a whole short one.
var flagPattern = regexp.MustCompile(`^(--[a-z]|-[a-z]$)`)

// overridableCommands let a later flag override an earlier one, because units and
// scripts append the operator's flags to their defaults.
var overridableCommands = []string{"serve", "dev", "bench"}

// guardedValue refuses the two mistakes by which pflag silently drops part of a command
// line: `--file a --file b` ignores a, and `--reference $UNSET --dry-run` ignores --dry-run.
type guardedValue struct {
	pflag.Value
	isOverridable bool
	// text is nil until the flag is set.
	text *string
}

func (v *guardedValue) Set(text string) error {
	if flagPattern.MatchString(text) {
		return fmt.Errorf("the value is missing: %s is a flag", text)
	}
	if v.text != nil && *v.text != text && !v.isOverridable {
		return fmt.Errorf("the flag takes one value, and already has %q", *v.text)
	}
	v.text = &text
	return v.Value.Set(text)
}

// guardFlags makes every flag of command and its descendants that takes one value a guardedValue.
func guardFlags(command *cobra.Command, isOverridable bool) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList && flag.NoOptDefVal == "" {
			flag.Value = &guardedValue{Value: flag.Value, isOverridable: isOverridable}
		}
	})
	for _, subcommand := range command.Commands() {
		guardFlags(subcommand, isOverridable || (!command.HasParent() && slices.Contains(overridableCommands, subcommand.Name())))
	}
}
