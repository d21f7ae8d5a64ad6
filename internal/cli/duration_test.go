package cli

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryDurationFlagAcceptsDays(t *testing.T) {
	flagCount := 0
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() != "duration" {
				return
			}
			flagCount++
			if err := flag.Value.Set("2d"); err != nil || flag.Value.String() != "48h0m0s" {
				t.Errorf("%s --%s 2d gave %s, %v", command.CommandPath(), flag.Name, flag.Value, err)
			}
		})
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	if checkCommand(NewRootCommand()); flagCount == 0 {
		t.Fatal("found no duration flag")
	}
}
