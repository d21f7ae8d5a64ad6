package console

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// flagPattern matches the start of a long flag, and a whole short one.
var flagPattern = regexp.MustCompile(`^(--[a-z]|-[a-z]$)`)

// overridableCommands let a later flag override an earlier one, because units and
// scripts append the operator's flags to their defaults.
var overridableCommands = []string{"serve", "dev", "bench"}

const emptyValueAnnotation = "accepts-empty-value"

// AllowEmptyValue marks a flag of command for which "" selects nothing, or has a documented meaning.
func AllowEmptyValue(command *cobra.Command, flagName string) {
	if err := command.Flags().SetAnnotation(flagName, emptyValueAnnotation, []string{"true"}); err != nil {
		panic(err)
	}
}

// flagWithFlagValue passes its value to another command as a flag.
const flagWithFlagValue = "gateway-arg"

// guardedValue refuses the mistakes by which part of a command line is silently dropped:
// `--file a --file b` ignores a, `--reference $UNSET --dry-run` ignores --dry-run, and
// `--file "$UNSET"` acts as if the flag were absent, which often selects everything.
type guardedValue struct {
	pflag.Value
	isRepeatable, acceptsEmpty, acceptsFlag bool
	// text is nil until the flag is set.
	text *string
}

func (v *guardedValue) Set(text string) error {
	if flagPattern.MatchString(text) && !v.acceptsFlag {
		return fmt.Errorf("the value is missing: %s is a flag", text)
	}
	if strings.TrimSpace(text) == "" && !v.acceptsEmpty {
		return errors.New("the value is empty")
	}
	if v.text != nil && *v.text != text && !v.isRepeatable {
		return fmt.Errorf("the flag takes one value, and already has %q", *v.text)
	}
	v.text = &text
	return v.Value.Set(text)
}

// guardFlags makes every flag of command and its descendants that takes a value a guardedValue.
func guardFlags(command *cobra.Command, isOverridable bool) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); flag.NoOptDefVal == "" {
			acceptsEmpty := isOverridable || flag.Annotations[emptyValueAnnotation] != nil
			flag.Value = &guardedValue{
				Value: flag.Value, isRepeatable: isOverridable || isList, acceptsEmpty: acceptsEmpty, acceptsFlag: flag.Name == flagWithFlagValue,
			}
		}
	})
	for _, subcommand := range command.Commands() {
		guardFlags(subcommand, isOverridable || (!command.HasParent() && slices.Contains(overridableCommands, subcommand.Name())))
	}
}
