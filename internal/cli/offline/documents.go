package offline

import (
	"cmp"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/cli/console"
	"github.com/harbornote/shredstore/receipt"
)

// readDocument reads a small file, or standard input for "-". It stops after the
// size at which package receipt refuses a document.
func readDocument(command *cobra.Command, path string) ([]byte, error) {
	input := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	return io.ReadAll(io.LimitReader(input, receipt.MaxDocumentBytes+1))
}

// trustFlag is the flag of a command that verifies against a trust file.
type trustFlag struct{ path string }

func (f *trustFlag) register(command *cobra.Command) {
	command.Flags().StringVar(&f.path, "trust", "", "trust `FILE` of the cluster (default $SHREDSTORE_TRUST)")
}

func (f *trustFlag) read(command *cobra.Command) (*receipt.Trust, error) {
	path := cmp.Or(f.path, os.Getenv("SHREDSTORE_TRUST"))
	if path == "" {
		return nil, console.NewUsageError("no trust file: pass --trust or set SHREDSTORE_TRUST")
	}
	return parseDocument(command, path, receipt.ParseTrust)
}

// parseDocument reads path and names it in an error from parse.
func parseDocument[T any](command *cobra.Command, path string, parse func([]byte) (T, error)) (parsed T, err error) {
	data, err := readDocument(command, path)
	if err != nil {
		return parsed, err
	}
	if parsed, err = parse(data); err != nil {
		err = fmt.Errorf("%s is not valid: %w", path, err)
	}
	return parsed, err
}
