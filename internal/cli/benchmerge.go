package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/bench/report"
)

// benchOutputFlags selects how bench and bench merge print a report.
type benchOutputFlags struct {
	isJSON, isCSV bool
	reportPath    string
}

func (f *benchOutputFlags) register(command *cobra.Command) {
	command.Flags().BoolVar(&f.isJSON, "json", false, "print the report as JSON, with histograms for each second")
	command.Flags().BoolVar(&f.isCSV, "csv", false, "print the per-second time series as CSV")
	command.Flags().StringVar(&f.reportPath, "report", "", "also write the JSON report to `FILE`")
	command.MarkFlagsMutuallyExclusive("json", "csv")
}

// printReport prints result, and fails if one of its checks did.
func (f *benchOutputFlags) printReport(command *cobra.Command, result *report.Report) error {
	var err error
	switch {
	case f.isJSON:
		err = printJSON(command, result)
	case f.isCSV:
		err = result.WriteSeriesCSV(command.OutOrStdout())
	default:
		err = result.WriteText(command.OutOrStdout())
	}
	return errors.Join(err, f.saveReport(result), result.Checks.Err())
}

func (f *benchOutputFlags) saveReport(result *report.Report) error {
	if f.reportPath == "" {
		return nil
	}
	encoded, err := json.Marshal(result)
	if err != nil {
		return err
	}
	return os.WriteFile(f.reportPath, encoded, 0o644)
}

func newBenchMergeCommand() *cobra.Command {
	var output benchOutputFlags
	var windows []string
	command := &cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Merge the reports of shards, and summarize time windows",
		Example: `  shredstore bench merge shard-*.json --window before=..60s --window failover=60s..75s
  shredstore bench merge run.json --csv > series.csv`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			merged, err := mergeReportFiles(paths)
			if err != nil {
				return err
			}
			for _, window := range windows {
				if err := merged.AddWindow(window); err != nil {
					return newUsageError("%w", err)
				}
			}
			if len(merged.Shards) < merged.ShardCount {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: only %d of %d shards are included.\n", len(merged.Shards), merged.ShardCount)
			}
			return output.printReport(command, merged)
		},
	}
	command.Flags().StringArrayVar(&windows, "window", nil, "summarize `NAME=FROM..TO`; a bound is an offset such as 90s, an RFC 3339 time, or empty")
	output.register(command)
	return command
}

func mergeReportFiles(paths []string) (*report.Report, error) {
	reports := make([]*report.Report, len(paths))
	for index, path := range paths {
		encoded, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		reports[index] = &report.Report{}
		if err := json.Unmarshal(encoded, reports[index]); err != nil {
			return nil, fmt.Errorf("%s is not a JSON report of bench: %w", path, err)
		}
	}
	return report.Merge(reports)
}
