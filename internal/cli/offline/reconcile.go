package offline

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/cli/console"
	"github.com/harbornote/shredstore/internal/evidence/reconcile"
	"github.com/harbornote/shredstore/receipt"
)

const gcPercent = 30

// reconcileOptions holds the flags of `receipt reconcile`.
type reconcileOptions struct {
	config         reconcile.Config
	idFile         console.IDFileFlags
	dates          dateFlags
	trustFile      trustFlag
	checkpointPath string
	htmlPath       string
	witnessKeys    []string
	isJSON, isCSV  bool
}

// NewReconcileCommand returns `receipt reconcile`.
func NewReconcileCommand() *cobra.Command {
	var options reconcileOptions
	command := &cobra.Command{
		Use:   "reconcile {ID... | --file FILE}",
		Short: "Check an export offline against a list of closed accounts",
		Long: "Verify the output of `receipt export` and report which listed accounts are complete, late, pending,\n" +
			"missing or unknown. The exit status is 0 only if every account is complete within the deadline.",
		Example: "  shredstore receipt reconcile --file closed.txt --export receipts --checkpoint last-audit/checkpoint.txt\n" +
			"  shredstore receipt reconcile --file closed.csv --column user_id --date-column closed_at --deadline 30d --html audit.html",
		RunE: options.runCommand,
	}
	options.idFile.Register(command)
	options.dates.register(command)
	options.trustFile.register(command)
	flags := command.Flags()
	flags.StringVar(&options.config.Directory, "export", DefaultExportDirectory, "`DIRECTORY` that 'receipt export' wrote")
	flags.StringVar(&options.checkpointPath, "checkpoint", "", "fail unless the log extends the checkpoint in `FILE`: an earlier checkpoint.txt or receipt")
	flags.StringArrayVar(&options.witnessKeys, "witness", nil, "fail unless the witness with this verifier `KEY` cosigned --checkpoint; repeatable")
	flags.DurationVar(&options.config.Deadline, "deadline", 24*time.Hour, "longest time from closure, or else from the start of the erasure, to receipt that is not late")
	flags.BoolVar(&options.config.AllowsUnknown, "allow-unknown", false, "accept IDs that were never a user")
	flags.BoolVar(&options.isJSON, "json", false, "print every account as JSON")
	flags.BoolVar(&options.isCSV, "csv", false, "print every account as CSV")
	flags.StringVar(&options.htmlPath, "html", "", "also write a report for a browser to `FILE`, whose name ends in .html")
	command.MarkFlagsMutuallyExclusive("json", "csv")
	command.SetFlagErrorFunc(reportUsageError)
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		return reportUsageError(command, command.ValidateFlagGroups())
	}
	return command
}

func (o *reconcileOptions) loadInputs(command *cobra.Command, arguments []string) (err error) {
	if o.config.Deadline <= 0 {
		return console.NewUsageError("--deadline is %s, expected a positive duration", o.config.Deadline)
	}
	dateOptions, err := o.dates.parseOptions(command)
	if err != nil {
		return err
	}
	list, err := o.idFile.ReadList(command, arguments, dateOptions)
	if err != nil {
		return err
	}
	o.config.UserIDs, o.config.ClosedAtMillis, o.config.ClosureSpanMillis = list.UserIDs, list.ClosedAtMillis, list.ClosureSpanMillis
	if o.config.Trust, err = o.trustFile.read(command); err != nil {
		return err
	}
	if command.Flags().Changed("checkpoint") {
		o.config.Earlier, err = parseDocument(command, o.checkpointPath, func(data []byte) (receipt.Checkpoint, error) {
			return reconcile.ParseCheckpoint(data, o.witnessKeys...)
		})
	} else if len(o.witnessKeys) > 0 {
		return console.NewUsageError("--witness needs --checkpoint")
	}
	return err
}

func (o *reconcileOptions) buildReport(command *cobra.Command, arguments []string) (*reconcile.Report, error) {
	if err := o.loadInputs(command, arguments); err != nil {
		return nil, err
	}
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	o.config.ListName, o.config.ReportProgress = o.idFile.DescribeSource(), progress.Update
	return reconcile.Reconcile(command.Context(), o.config)
}

// buildHTMLReport truncates the file first, so that no failure or interruption leaves the
// verdict of an earlier run in it.
func buildHTMLReport(path string, buildReport func() (*reconcile.Report, error)) (*reconcile.Report, error) {
	if !isHTMLPath(path) {
		return nil, console.NewUsageError("--html is %q, expected a file name that ends in .html", path)
	}
	err := os.Truncate(path, 0)
	hadReport := err == nil
	if !hadReport && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var page bytes.Buffer
	report, err := buildReport()
	switch {
	case err == nil:
		err = report.WriteHTML(&page)
	case hadReport:
		err = errors.Join(err, reconcile.WriteFailureHTML(&page, err))
	default:
		return nil, err
	}
	return report, errors.Join(err, os.WriteFile(path, page.Bytes(), 0o600))
}

// isHTMLPath keeps a mistyped --html from overwriting the list or the trust file.
func isHTMLPath(path string) bool {
	suffix := strings.ToLower(filepath.Ext(path))
	return suffix == ".html" || suffix == ".htm"
}

// reportUsageError replaces an earlier report at --html with usageErr, unless that is nil.
func reportUsageError(command *cobra.Command, usageErr error) error {
	path := console.FindFlagValue(command, "html")
	if usageErr == nil || !isHTMLPath(path) {
		return usageErr
	}
	_, err := buildHTMLReport(path, func() (*reconcile.Report, error) { return nil, usageErr })
	return err
}

func (o *reconcileOptions) runCommand(command *cobra.Command, arguments []string) error {
	// The heap is a few large tables, which the default would let garbage double.
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	buildReport := func() (*reconcile.Report, error) { return o.buildReport(command, arguments) }
	var report *reconcile.Report
	var err error
	if o.htmlPath != "" {
		report, err = buildHTMLReport(o.htmlPath, buildReport)
	} else {
		report, err = buildReport()
	}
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
	if failedCount := report.Summary.ExceptionCount; failedCount > 0 {
		return fmt.Errorf("%d of %d accounts are late, pending, missing or unknown", failedCount, len(o.config.UserIDs))
	}
	return nil
}
