package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// reasonByEmptyFlag says why "" is a valid value of a flag.
var reasonByEmptyFlag = map[string]string{
	"access-key create --description": "it is only shown",
	"token create --description":      "it is only shown",
	"erase --reference":               "the request then has no reference",
	"erasure cancel --reference":      "it is only logged",
	"policy --preferred-zone":         "it removes the preference",
	"policy --backup-storage-class":   "it selects the bucket's default",
}

func TestEmptyFlagIsRefusedUnlessItHasAMeaning(t *testing.T) {
	var checkCommand func(path []string, command *cobra.Command)
	checkCommand = func(path []string, command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.NoOptDefVal != "" {
				return
			}
			name := strings.Join(path, " ") + " --" + flag.Name
			var output strings.Builder
			Run(t.Context(), append(strings.Fields(name), "", "--help"), strings.NewReader(""), &output, &output)
			if _, mayBeEmpty := reasonByEmptyFlag[name]; strings.Contains(output.String(), "the value is empty") == mayBeEmpty {
				t.Errorf(`%s "" printed %.100q, expected a refusal: %t`, name, output.String(), !mayBeEmpty)
			}
		})
		for _, subcommand := range command.Commands() {
			if name := subcommand.Name(); len(path) > 0 || name != "serve" && name != "dev" && name != "bench" {
				checkCommand(append(path[:len(path):len(path)], name), subcommand)
			}
		}
	}
	checkCommand(nil, NewRootCommand())
}

func TestReleaseByReferenceIsRefusedIfTheClusterListsNoHolds(t *testing.T) {
	output := runInterrupted(t, "hold release halina --reference case-B --yes", map[string]string{
		"POST user-states": `{"users": [{"user": "halina", "existed": true}]}`,
		"POST schedules":   `{"users": [{"user": "halina", "held": true, "held_at": "2027-01-01T00:00:00Z"}]}`,
	})
	if !strings.Contains(output, "Nothing was changed") {
		t.Errorf("output = %q, expected a refusal, because release 0.5.0 would end every hold", output)
	}
}
