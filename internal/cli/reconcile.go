package cli

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/harbornote/shredstore/receipt"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/evidence/reconcile"
)

const defaultExportDirectory = "receipts"

func newReceiptExportCommand() *cobra.Command {
	var idFile idFileFlags
	var config reconcile.ExportConfig
	var isJSON bool
	command := &cobra.Command{
		Use:   "export {ID... | --file FILE}",
		Short: "Export receipts and the signed log for an auditor",
		Long: "Write the receipts of the listed users and the whole signed log to a new directory, the input of\n" +
			"`receipt reconcile`. The list is required because the cluster keeps no ID of an erased user.",
		Example: "  shredstore receipt export --file closed.csv --column user_id --output receipts",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if config.UserIDs, err = idFile.readWithArguments(command, arguments); err != nil {
				return err
			}
			cluster, err := newClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			progress := newProgressLine(command)
			config.Source, config.ReportProgress = cluster, progress.update
			summary, err := reconcile.Export(command.Context(), config)
			progress.clear()
			if err != nil {
				return err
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
	idFile.register(command)
	flags := command.Flags()
	flags.StringVar(&config.Directory, "output", defaultExportDirectory, "`DIRECTORY` to create")
	flags.BoolVar(&config.IncludesFullReceipts, "full", false, "also write each receipt in the form that 'receipt verify' reads (2 KB each)")
	flags.BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}

// reconcileOptions holds the flags of `receipt reconcile`.
type reconcileOptions struct {
	config         reconcile.Config
	idFile         idFileFlags
	trustFile      trustFlag
	checkpointPath string
	witnessKeys    []string
	isJSON, isCSV  bool
}

func newReceiptReconcileCommand() *cobra.Command {
	var options reconcileOptions
	command := &cobra.Command{
		Use:   "reconcile {ID... | --file FILE}",
		Short: "Check an export offline against a list of closed accounts",
		Long: "Verify the output of `receipt export` and report which listed accounts are complete, late, pending,\n" +
			"missing or unknown. The exit status is 0 only if every account is complete within the deadline.",
		Example: "  shredstore receipt reconcile --file closed.txt --export receipts --checkpoint last-audit/checkpoint.txt",
		RunE:    options.runCommand,
	}
	options.idFile.register(command)
	options.trustFile.register(command)
	flags := command.Flags()
	flags.StringVar(&options.config.Directory, "export", defaultExportDirectory, "`DIRECTORY` that 'receipt export' wrote")
	flags.StringVar(&options.checkpointPath, "checkpoint", "", "fail unless the log extends the checkpoint in `FILE`: an earlier checkpoint.txt or receipt")
	flags.StringArrayVar(&options.witnessKeys, "witness", nil, "fail unless the witness with this verifier `KEY` cosigned --checkpoint; repeatable")
	flags.DurationVar(&options.config.Deadline, "deadline", 24*time.Hour, "longest time from request to receipt that is not late")
	flags.BoolVar(&options.config.AllowsUnknown, "allow-unknown", false, "accept IDs that were never a user")
	flags.BoolVar(&options.isJSON, "json", false, "print every account as JSON")
	flags.BoolVar(&options.isCSV, "csv", false, "print every account as CSV")
	command.MarkFlagsMutuallyExclusive("json", "csv")
	return command
}

func (o *reconcileOptions) loadInputs(command *cobra.Command, arguments []string) (err error) {
	if o.config.Deadline <= 0 {
		return newUsageError("--deadline is %s, expected a positive duration", o.config.Deadline)
	}
	if o.config.UserIDs, err = o.idFile.readWithArguments(command, arguments); err != nil {
		return err
	}
	if o.config.Trust, err = o.trustFile.read(command); err != nil {
		return err
	}
	if command.Flags().Changed("checkpoint") {
		o.config.Earlier, err = parseDocument(command, o.checkpointPath, func(data []byte) (receipt.Checkpoint, error) {
			return reconcile.ParseCheckpoint(data, o.witnessKeys...)
		})
	} else if len(o.witnessKeys) > 0 {
		return newUsageError("--witness needs --checkpoint")
	}
	return err
}

func (o *reconcileOptions) runCommand(command *cobra.Command, arguments []string) error {
	if err := o.loadInputs(command, arguments); err != nil {
		return err
	}
	progress := newProgressLine(command)
	o.config.ReportProgress = progress.update
	report, err := reconcile.Reconcile(command.Context(), o.config)
	progress.clear()
	if err != nil {
		return err
	}
	writeReport := report.WriteText
	if o.isJSON {
		writeReport = report.WriteJSON
	} else if o.isCSV {
		writeReport = report.WriteCSV
	}
	if err := writeReport(command.OutOrStdout()); err != nil {
		return err
	}
	if failedCount := len(o.config.UserIDs) - report.Summary.StatusCounts[reconcile.StatusComplete]; failedCount > 0 {
		return fmt.Errorf("%d of %d accounts are late, pending, missing or unknown", failedCount, len(o.config.UserIDs))
	}
	return nil
}
