package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/evidence/witness"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/wait"
	"github.com/harbornote/shredstore/receipt"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("witness", "Have an outside witness cosign the receipt log", newWitnessKeyCommand(), newWitnessPublishCommand())
	})
}

func newWitnessKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "log-key",
		Short:   "Print the key by which a witness knows this cluster's log",
		Example: "  shredstore witness log-key",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := newClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			publication, err := cluster.GetPublication(command.Context(), 0)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), publication.LogKey)
			}
			return err
		},
	}
}

type publishOptions struct {
	remote          witness.Remote
	key, outputPath string
	interval        time.Duration
}

func newWitnessPublishCommand() *cobra.Command {
	var options publishOptions
	command := &cobra.Command{
		Use:   "publish --url URL --key KEY",
		Short: "Submit the newest checkpoint to a C2SP witness",
		Long: "Submit the newest checkpoint to a witness, and print it with the witness's cosignature. The witness refuses\n" +
			"a log that does not extend what it has seen. With --interval, only that refusal ends the command.",
		Example: "  shredstore witness publish --url https://witness.example --key witness.example+1a2b3c4d+BC... --interval 10s --output witnessed.txt",
		Args:    cobra.NoArgs,
		RunE:    options.runCommand,
	}
	flags := command.Flags()
	flags.StringVar(&options.remote.URL, "url", "", "the witness's submission `URL`")
	flags.StringVar(&options.key, "key", "", "the witness's verifier `KEY`")
	flags.StringVar(&options.outputPath, "output", "", "replace `FILE` with each cosigned checkpoint instead of printing it")
	flags.DurationVar(&options.interval, "interval", 0, "repeat at this interval")
	return command
}

func (o *publishOptions) runCommand(command *cobra.Command, _ []string) (err error) {
	if !strings.HasPrefix(o.remote.URL, "http://") && !strings.HasPrefix(o.remote.URL, "https://") {
		return newUsageError("--url is %q, expected an http or https URL", o.remote.URL)
	}
	if o.remote.Witness, err = receipt.ParseWitness(o.key); err != nil {
		return newUsageError("--key: %w", err)
	}
	cluster, err := newClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	for {
		err := o.publishOnce(command, cluster)
		if o.interval <= 0 || errors.Is(err, witness.ErrInconsistent) {
			return err
		}
		if err != nil && !errors.Is(err, witness.ErrEmptyLog) {
			fmt.Fprintln(command.ErrOrStderr(), err)
		}
		if wait.Sleep(command.Context(), o.interval) != nil {
			return nil
		}
	}
}

func (o *publishOptions) publishOnce(command *cobra.Command, cluster *client.Client) error {
	signed, err := o.remote.Publish(command.Context(), cluster)
	if err != nil {
		return fmt.Errorf("witness %s: %w", o.remote.Name, err)
	}
	if o.outputPath != "" {
		return durable.ReplaceFile(vfs.Default, filepath.Clean(o.outputPath), []byte(signed.String()))
	}
	_, err = fmt.Fprint(command.OutOrStdout(), signed)
	return err
}
