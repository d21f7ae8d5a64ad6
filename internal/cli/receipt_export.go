package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/cli/console"
	"github.com/harbornote/shredstore/internal/cli/offline"
	"github.com/harbornote/shredstore/internal/evidence/reconcile"
)

func newReceiptExportCommand() *cobra.Command {
	var idFile console.IDFileFlags
	var config reconcile.ExportConfig
	var isJSON bool
	command := &cobra.Command{
		Use:   "export {ID... | --file FILE}",
		Short: "Export receipts and the signed log for an auditor",
		Long: "Write the receipts of the listed users and the whole signed log to a new directory, the input of\n" +
			"`receipt reconcile`. The list is required because the cluster keeps no ID of an erased user.",
		Example: "  shredstore receipt export --file closed.csv --column user_id --output receipts",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if config.UserIDs, err = idFile.ReadWithArguments(command, arguments); err != nil {
				return err
			}
			cluster, err := newClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			progress := console.NewProgressLine(command)
			config.Source, config.ReportProgress = cluster, progress.Update
			summary, err := reconcile.Export(command.Context(), config)
			progress.Clear()
			if err != nil {
				return err
			}
			if summary.Warning != "" {
				fmt.Fprintln(command.ErrOrStderr(), "Warning:", summary.Warning)
			}
			if isJSON {
				return printJSON(command, summary)
			}
			fmt.Fprintf(command.OutOrStdout(), "Exported %d erasures of %d listed users, %d log entries and %d checkpoints.\n",
				summary.ErasureCount, len(config.UserIDs), summary.LogSize, summary.CheckpointCount)
			fmt.Fprintf(command.OutOrStdout(), "Keep %s for the next audit.\n", filepath.Join(config.Directory, reconcile.CheckpointFileName))
			return nil
		},
	}
	idFile.Register(command)
	flags := command.Flags()
	flags.StringVar(&config.Directory, "output", offline.DefaultExportDirectory, "`DIRECTORY` to create")
	flags.BoolVar(&config.IncludesFullReceipts, "full", false, "also write each receipt in the form that 'receipt verify' reads (2 KB each)")
	flags.BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}
