package cli

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harbornote/shredstore/internal/bench"
	"github.com/harbornote/shredstore/internal/cli/console"
)

func init() { registerCommand(newBenchCommand) }

type benchOptions struct {
	config          bench.Config
	workload, shard string
	trustPath       string
	output          benchOutputFlags
}

func newBenchCommand() *cobra.Command {
	options := benchOptions{config: bench.NewStandardConfig()}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load and check every answer",
		Long: `Create users, write to them during an erasure wave, check every answer and verify
every receipt. Only users that bench created are erased.

Without --rate or --concurrency, search for the highest rate whose p99 latency
stays within --latency-limit for the whole --duration. The exit status is 1 if a
check fails; a missed latency limit is only reported.`,
		Example: `  shredstore bench
  shredstore bench --workload app --rate 125000 --duration 10m
  shredstore bench --rate 20000 --duration 10s --read-fraction 0.5 --size 100..64KiB
  SHREDSTORE_ENDPOINTS=http://127.0.0.1:9100 shredstore bench --bucket bench --concurrency 64`,
		Args: cobra.NoArgs,
		RunE: options.runBench,
	}
	command.Flags().SortFlags = false
	options.registerLoadFlags(command.Flags())
	command.Flags().StringVar(&options.workload, "workload", "standard", "standard or app; the flags below vary it, and show the defaults of standard")
	registerWorkloadFlags(command.Flags(), &options.config.Workload)
	options.registerRunFlags(command.Flags())
	options.output.register(command)
	command.AddCommand(newBenchMergeCommand())
	return command
}

func (o *benchOptions) registerLoadFlags(flags *pflag.FlagSet) {
	c := &o.config
	flags.Float64Var(&c.Rate, "rate", 0, "open loop: requests for notes per second, over all shards")
	flags.IntVar(&c.Concurrency, "concurrency", 0, "closed loop: requests in flight from this process")
	flags.DurationVar(&c.Duration, "duration", c.Duration, "length of the measurement")
	flags.DurationVar(&c.Warmup, "warmup", c.Warmup, "load before the measurement")
	flags.DurationVar(&c.LatencyLimit, "latency-limit", c.LatencyLimit, "limit of the 99th percentile")
	flags.DurationVar(&c.Timeout, "timeout", c.Timeout, "timeout of one request")
	flags.DurationVar(&c.QueueTimeout, "queue-timeout", 0, "count a request as rejected if it waits this long for a connection, as a load balancer does")
	flags.Float64Var(&c.SearchStartRate, "search-from", c.SearchStartRate, "first rate of the search")
	flags.DurationVar(&c.TrialDuration, "trial-duration", c.TrialDuration, "length of each trial of the search")
	flags.IntVar(&c.MaxConnections, "connections", 0, "connection limit of an open loop (default: rate/4, from 256 to 16384)")
}

func (o *benchOptions) registerRunFlags(flags *pflag.FlagSet) {
	c := &o.config
	flags.StringVar(&c.Bucket, "bucket", "", "target another S3 server: keep all users in bucket `NAME`, without erasures")
	flags.StringVar(&o.trustPath, "trust", os.Getenv("SHREDSTORE_TRUST"), "trust `FILE` for receipts, if not $SHREDSTORE_TRUST")
	flags.IntVar(&c.ReadBackLimit, "read-back", c.ReadBackLimit, "objects to read back after the load, at most")
	flags.BoolVar(&c.FullListing, "full-listing", false, "time a full listing of the most popular user after the load")
	flags.DurationVar(&c.VerifyTimeout, "verify-timeout", c.VerifyTimeout, "timeout for the last receipts and for each read-back")
	flags.StringVar(&c.UserPrefix, "user-prefix", "", "reuse, and erase, the users `PREFIX`-0, PREFIX-1, ...; it must start with \"bench\"")
	flags.BoolVar(&c.SetupOnly, "setup-only", false, "stop after user creation and preload")
	flags.BoolVar(&c.ReusesObjects, "reuse-objects", false, "also use the objects of an earlier --preload N --setup-only run with the same --user-prefix, --users and --size")
	flags.BoolVar(&c.RoutesByUser, "route-by-user", false, "send each user's requests to one endpoint, as a load balancer that hashes buckets does")
	flags.BoolVar(&c.SkipsUserCreation, "skip-user-creation", false, "assume that all users of --user-prefix exist and that none was erased")
	flags.StringVar(&o.shard, "shard", "0/1", "generate share `I/N` of the users and rates, I from 0")
	flags.TimeVar(&c.StartAt, "start-at", time.Time{}, []string{time.RFC3339}, "RFC 3339 `TIME` at which the measurement begins")
}

func (o *benchOptions) runBench(command *cobra.Command, _ []string) error {
	err := o.completeConfig(command.Flags())
	if err != nil {
		return newUsageError("%w", err)
	}
	if o.config.Client, err = loadClientConfig(); err != nil {
		return err
	}
	if o.config.ErasureRate > 0 && !o.config.SetupOnly {
		if o.trustPath == "" {
			return newUsageError("verifying receipts needs --trust or SHREDSTORE_TRUST")
		}
		if o.config.VerifyReceipt, err = bench.NewReceiptCheck(o.trustPath); err != nil {
			return err
		}
	}
	progress := console.NewProgressLine(command)
	o.config.ReportProgress = progress.Update
	// A collection in the generator counts as the server's latency. The ballast makes
	// collections rare, and is never resident itself.
	const ballastBytes = 512 << 20
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	result, err := bench.Run(command.Context(), o.config)
	progress.Clear()
	if err != nil {
		return err
	}
	return o.output.printReport(command, result)
}

// completeConfig parses the textual flags into o.config and validates it.
func (o *benchOptions) completeConfig(flags *pflag.FlagSet) (err error) {
	c := &o.config
	if c.Workload, err = buildWorkload(o.workload, c.Bucket != "", flags); err != nil {
		return err
	}
	indexText, countText, _ := strings.Cut(o.shard, "/")
	var indexErr, countErr error
	c.ShardIndex, indexErr = strconv.Atoi(indexText)
	c.ShardCount, countErr = strconv.Atoi(countText)
	if indexErr != nil || countErr != nil {
		return fmt.Errorf("--shard %q does not have the form I/N", o.shard)
	}
	return c.Validate()
}
