package console

import (
	"testing"

	"github.com/spf13/cobra"
)

func TestOnlyTheGatewayArgumentMayBeAFlag(t *testing.T) {
	for name, isAccepted := range map[string]bool{"gateway-arg": true, "file": false} {
		command := new(cobra.Command)
		command.Flags().StringArray(name, nil, "")
		guardFlags(command, true)
		if err := command.ParseFlags([]string{"--" + name + "=--cpus=1"}); (err == nil) != isAccepted {
			t.Errorf("--%s: error = %v, expected acceptance: %t", name, err, isAccepted)
		}
	}
}
