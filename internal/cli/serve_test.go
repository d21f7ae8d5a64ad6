package cli

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/cli/console"
)

func TestInitAndServeRefuseUnsafeOptions(t *testing.T) {
	directory := t.TempDir()
	const initCommand = "init --backup-repository none --key-nodes 127.0.0.1:1,127.0.0.1:2"
	const keyCommand = "serve --role key --token-file DIR/tokens/key.token --listen 127.0.0.1:0 --data-dir DIR/data"
	for _, step := range []struct {
		commandLine string
		exitCode    int
		message     string
	}{
		{initCommand + " --dir DIR/tokens", console.ExitUsage, "key node count 2"},
		{initCommand + ",127.0.0.1:2 --dir DIR/tokens", console.ExitUsage, "repeats"},
		{initCommand + ",127.0.0.1:3 --dir DIR/tokens", console.ExitSuccess, "Created cluster"},
		{initCommand + ",127.0.0.1:3 --dir DIR/tokens", console.ExitFailure, "not empty"},
		{keyCommand, console.ExitUsage, "--seal-store"},
		{keyCommand + " --seal-store file --seal-dir DIR/data/seal", console.ExitFailure, "inside"},
		{keyCommand + " --s3-listen 127.0.0.1:0", console.ExitUsage, "does not apply"},
		{"serve --role gateway --token-file DIR/tokens/gateway.token --s3-listen :0", console.ExitUsage, "--behind-tls-proxy"},
		{"serve --role gateway --token-file DIR/tokens/storage.token", console.ExitUsage, "token for role storage"},
		{"dev --dir DIR/dev --seal-dir DIR/dev/seal", console.ExitUsage, "inside"},
		{"dev --dir DIR/dev --storage-nodes 2", console.ExitUsage, "3 replicas"},
	} {
		arguments := strings.Fields(step.commandLine)
		for index, argument := range arguments {
			if relative, isPath := strings.CutPrefix(argument, "DIR/"); isPath {
				arguments[index] = filepath.Join(directory, relative)
			}
		}
		var output bytes.Buffer
		exitCode := Run(t.Context(), arguments, nil, &output, &output)
		if exitCode != step.exitCode || !strings.Contains(output.String(), step.message) {
			t.Errorf("%s: exit code %d, expected %d and %q in:\n%s", step.commandLine, exitCode, step.exitCode, step.message, &output)
		}
	}
}

func TestEveryCommandHasAnExample(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if !strings.Contains(command.Example, command.CommandPath()) {
			t.Errorf("%s has no example", command.CommandPath())
		}
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(NewRootCommand())
}
