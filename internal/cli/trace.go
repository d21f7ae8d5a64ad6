package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	tracePollInterval = time.Second
	// tracePollOverlap covers the time that a poll takes to reach the gateways.
	tracePollOverlap = 5 * time.Second
	// minShownStageShare omits the stages below that part of a request's duration from a line of text.
	minShownStageShare = 0.02
)

func init() { registerCommand(newTraceCommand) }

// tracePrinter prints traces to output, and remarks to diagnostics.
type tracePrinter struct {
	output, diagnostics io.Writer
	isJSON              bool
}

func newTraceCommand() *cobra.Command {
	var query client.TraceQuery
	var follows, isJSON, isSummary bool
	command := &cobra.Command{
		Use:   "trace [--slower-than DURATION] [--errors] [--user ID] [--request-id ID] [--follow]",
		Short: "Show recent slow and failed requests, with the time of each stage",
		Long: `Print the latest slow and failed requests of all gateways, one to a line, with their longest stages
first. A gateway keeps the requests that took at least 50 ms or got a status of 400 or more, in
memory. Fast answers with 404, 410 or 412 appear only with --errors, --user or --request-id. A
request must match all filters. It needs the admin permission.`,
		Example: "  shredstore trace --slower-than 200ms\n  shredstore trace --errors --user halina --follow\n  shredstore trace --summary",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := query.Validate(); err != nil {
				return newUsageError("%v", err)
			}
			cluster, err := newClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			printer := tracePrinter{output: command.OutOrStdout(), diagnostics: command.ErrOrStderr(), isJSON: isJSON}
			switch {
			case isSummary:
				return printer.printSummary(command.Context(), cluster)
			case follows:
				return printer.followTraces(command.Context(), cluster.ListTraces, query)
			}
			return printer.printLatestTraces(command.Context(), cluster, query)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&query.SlowerThan, "slower-than", 0, "print only the requests that took at least `DURATION`")
	flags.BoolVar(&query.OnlyErrors, "errors", false, "print only the requests with a status of 400 or more")
	flags.StringVar(&query.UserID, "user", "", "print only the requests for the user `ID`")
	flags.StringVar(&query.RequestID, "request-id", "", "print only the request with this x-amz-request-id `ID`")
	flags.IntVar(&query.Limit, "limit", adminapi.DefaultTraceLimit, "print the latest `COUNT` requests")
	flags.BoolVar(&follows, "follow", false, "keep printing new requests until interrupted")
	flags.BoolVar(&isSummary, "summary", false, "count all slow requests by second and by their longest stage")
	flags.BoolVar(&isJSON, "json", false, "print one JSON object to a line")
	for _, name := range []string{"slower-than", "errors", "user", "request-id", "limit", "follow"} {
		command.MarkFlagsMutuallyExclusive("summary", name)
	}
	return command
}

func (p tracePrinter) printLatestTraces(ctx context.Context, cluster *client.Client, query client.TraceQuery) error {
	list, err := cluster.ListTraces(ctx, query)
	if err != nil {
		return err
	}
	printWarnings(p.diagnostics, list.Warnings)
	if len(list.Traces) == 0 {
		fmt.Fprintf(p.diagnostics, "No request matches. Gateways keep only recent ones that failed or took at least %s.\n", adminapi.SlowRequestThreshold)
	} else if list.Truncated {
		fmt.Fprintln(p.diagnostics, "Earlier requests match too; use --limit or --summary.")
	}
	return printLines(p, list.Traces, formatTrace)
}

type traceLister func(context.Context, client.TraceQuery) (client.TraceList, error)

// followTraces polls for overlapping periods, so that it needs no cursor for each gateway. Only its first poll can
// make it fail, because an operator follows the traces through an outage.
func (p tracePrinter) followTraces(ctx context.Context, listTraces traceLister, query client.TraceQuery) error {
	var previous client.TraceList
	var polledAt time.Time
	// lastListedAt holds the request IDs that a later poll may return again.
	lastListedAt := map[string]time.Time{}
	for isFirst := true; isFirst || wait.Sleep(ctx, tracePollInterval) == nil; isFirst = false {
		startedAt := time.Now()
		if !isFirst {
			query.MaxAge = startedAt.Sub(polledAt) + tracePollOverlap
		}
		list, err := listTraces(ctx, query)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && isFirst:
			return err
		case err != nil:
			printWarnings(p.diagnostics, []string{err.Error()})
			continue
		}
		if !slices.Equal(list.Gateways, previous.Gateways) {
			printWarnings(p.diagnostics, list.Warnings)
		}
		fresh := slices.DeleteFunc(slices.Clone(list.Traces), func(trace client.Trace) bool { return !lastListedAt[trace.RequestID].IsZero() })
		if list.Truncated && len(fresh) == len(list.Traces) {
			fmt.Fprintln(p.diagnostics, "Some requests are omitted; use a filter or --limit.")
		}
		if err := printLines(p, fresh, formatTrace); err != nil {
			return err
		}
		for _, trace := range list.Traces {
			lastListedAt[trace.RequestID] = startedAt
		}
		maps.DeleteFunc(lastListedAt, func(_ string, listedAt time.Time) bool { return startedAt.Sub(listedAt) > 3*tracePollOverlap })
		previous, polledAt = list, startedAt
	}
	return nil
}

func (p tracePrinter) printSummary(ctx context.Context, cluster *client.Client) error {
	summary, err := cluster.GetTraceSummary(ctx)
	if err != nil {
		return err
	}
	printWarnings(p.diagnostics, summary.Warnings)
	if len(summary.Seconds) == 0 {
		fmt.Fprintf(p.diagnostics, "No request has taken %s or more.\n", adminapi.SlowRequestThreshold)
	}
	return printLines(p, summary.Seconds, func(second adminapi.SlowSecond) string {
		line := fmt.Sprintf("%s slow=%d max=%.0fms longest:", formatTime(second.Time), second.Requests, second.MaxMillis)
		for _, stage := range sortStages(second.LongestStages) {
			line += fmt.Sprintf(" %s=%d", stage, second.LongestStages[stage])
		}
		return line
	})
}

func printWarnings(output io.Writer, warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(output, "warning:", warning)
	}
}

func printLines[Item any](p tracePrinter, items []Item, formatItem func(Item) string) error {
	output := bufio.NewWriter(p.output)
	for _, item := range items {
		if !p.isJSON {
			fmt.Fprintln(output, formatItem(item))
		} else if err := json.NewEncoder(output).Encode(item); err != nil {
			return err
		}
	}
	return output.Flush()
}

// sortStages returns the keys of values, from the highest value to the lowest.
func sortStages[Value cmp.Ordered](values map[string]Value) []string {
	return slices.SortedFunc(maps.Keys(values), func(left, right string) int {
		return cmp.Or(cmp.Compare(values[right], values[left]), cmp.Compare(left, right))
	})
}

func formatTrace(trace client.Trace) string {
	fields := []string{
		trace.Time.UTC().Format("2006-01-02T15:04:05.000Z"), trace.RequestID, trace.Gateway, trace.Operation, fmt.Sprint(trace.Status),
		trace.Error, fmt.Sprintf("%.1fms", trace.DurationMillis),
	}
	for _, stage := range sortStages(trace.StageMillis) {
		if millis := trace.StageMillis[stage]; millis >= minShownStageShare*trace.DurationMillis {
			fields = append(fields, fmt.Sprintf("%s=%.1fms", stage, millis))
		}
	}
	if trace.Partition != nil {
		fields = append(fields, fmt.Sprintf("partition=%d leader=%s", *trace.Partition, trace.Node))
	}
	if trace.Subject != "" {
		fields = append(fields, "subject="+trace.Subject)
	}
	if trace.TraceParent != "" {
		fields = append(fields, "traceparent="+trace.TraceParent)
	}
	return strings.Join(slices.DeleteFunc(fields, func(field string) bool { return field == "" }), " ")
}
