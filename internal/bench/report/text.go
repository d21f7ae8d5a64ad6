package report

import (
	"bufio"
	"fmt"
	"io"
	"strings"
)

// WriteText prints the report. The last line holds the headline figures.
func (r *Report) WriteText(destination io.Writer) error {
	output := bufio.NewWriter(destination)
	fmt.Fprintln(output, "Workload:", r.Workload)
	if r.ShardCount > 1 {
		fmt.Fprintf(output, "Shards: %d of %d\n", len(r.Shards), r.ShardCount)
	}
	for _, step := range r.Steps {
		fmt.Fprintf(output, "Step %s: %d in %.2f s (%.0f/s)\n", step.Name, step.ItemCount, step.Seconds, float64(step.ItemCount)/step.Seconds)
	}
	for _, trial := range r.Trials {
		fmt.Fprintf(output, "Trial at %.0f/s for %d s: %.0f/s, p99 %.1f ms, limit %s\n",
			trial.TargetRate, trial.SecondCount, trial.PerSecond, trial.P99, formatVerdict(trial.MeetsLimit))
	}
	if len(r.Series) == 0 {
		return output.Flush()
	}
	for _, window := range r.Windows {
		fmt.Fprintf(output, "\nWindow %s, seconds %d to %d:\n", window.Name, window.FirstSecond, window.EndSecond)
		window.Total.writeTable(output)
	}
	loop := "closed loop"
	if r.TargetRate > 0 {
		loop = fmt.Sprintf("open loop at %.0f/s", r.TargetRate)
	}
	fmt.Fprintf(output, "\nMeasured %d s, %s; the generator used %.2f cores:\n", len(r.Series), loop, r.GeneratorCores)
	r.Total.writeTable(output)
	if writes := r.Total.GetStatistics(Write); writes.Succeeded > 0 {
		fmt.Fprintf(output, "Overwrites: %.1f%% of writes\n", 100*float64(writes.Overwrites)/float64(writes.Succeeded))
	}
	r.Checks.writeText(output)
	fmt.Fprintln(output, r.formatHeadline())
	return output.Flush()
}

func formatVerdict(meetsLimit bool) string {
	if meetsLimit {
		return "met"
	}
	return "missed"
}

func (i Interval) writeTable(output io.Writer) {
	fmt.Fprintf(output, "%-13s %10s %9s %9s %9s %9s %10s %8s %8s %8s\n",
		"", "per second", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "succeeded", "410", "503", "failed")
	for _, kind := range kindOrder {
		if s := i[kind]; s != nil {
			fmt.Fprintf(output, "%-13s %10.1f %9.2f %9.2f %9.2f %9.2f %10d %8d %8d %8d\n",
				kind, s.PerSecond, s.P50, s.P99, s.P999, s.Max, s.Succeeded, s.Erased, s.Rejected, s.Failed)
		}
	}
}

func (c Checks) writeText(output io.Writer) {
	for _, message := range c.Errors {
		fmt.Fprintln(output, "Error:", message)
	}
	for _, message := range c.WrongAnswers {
		fmt.Fprintln(output, "WRONG ANSWER:", message)
	}
	if c.ErasuresRequested > 0 {
		fmt.Fprintf(output, "Erasures: %d requested, %d receipts verified, %d reads refused after a receipt\n",
			c.ErasuresRequested, c.ReceiptsVerified, c.ReadsRefused)
	}
}

func (r *Report) formatHeadline() string {
	var parts []string
	for _, kind := range []Kind{Write, Read, Range, Receipt} {
		if s := r.Total[kind]; s != nil {
			parts = append(parts, fmt.Sprintf("%.0f %ss/s, %s p99 %.1f ms", s.PerSecond, kind, kind, s.P99))
		}
	}
	parts = append(parts, fmt.Sprintf("%g ms limit %s", r.LatencyLimitMs, formatVerdict(r.MeetsLimit)))
	verdict := "all checks passed"
	if err := r.Checks.Err(); err != nil {
		verdict = "CHECKS FAILED: " + err.Error()
	}
	return "Result: " + strings.Join(append(parts, verdict), "; ")
}

// WriteSeriesCSV prints one row for each second and kind.
func (r *Report) WriteSeriesCSV(destination io.Writer) error {
	output := bufio.NewWriter(destination)
	fmt.Fprintln(output, "second,unix_time,kind,completed,succeeded,late,erased,rejected,failed,p50_ms,p99_ms,p999_ms,max_ms")
	for index, second := range r.Series {
		for _, kind := range kindOrder {
			if r.Total[kind] == nil {
				continue
			}
			s := second.GetStatistics(kind)
			fmt.Fprintf(output, "%d,%d,%s,%d,%d,%d,%d,%d,%d,%.3f,%.3f,%.3f,%.3f\n", index, r.Start.Unix()+int64(index), kind,
				s.Completed, s.Succeeded, s.Late, s.Erased, s.Rejected, s.Failed, s.P50, s.P99, s.P999, s.Max)
		}
	}
	return output.Flush()
}
