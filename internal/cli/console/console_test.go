package console

import (
	"fmt"
	"io"
	"testing"

	"github.com/spf13/cobra"
)

func TestFailedOutputFailsTheCommand(t *testing.T) {
	reader, closedOutput := io.Pipe()
	_ = reader.Close()
	for output, expectedStatus := range map[io.Writer]int{io.Discard: ExitSuccess, closedOutput: ExitFailure} {
		root := NewRootCommand(&cobra.Command{Use: "print", RunE: func(command *cobra.Command, _ []string) error {
			fmt.Fprintln(command.OutOrStdout(), "secret")
			return nil
		}})
		if status := Run(t.Context(), root, []string{"print"}, nil, output, io.Discard); status != expectedStatus {
			t.Errorf("output %T: exit status = %d, expected %d", output, status, expectedStatus)
		}
	}
}
