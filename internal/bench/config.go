package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/bench/httpconn"
	"github.com/harbornote/shredstore/internal/bench/model"
)

// The distributions of requests over users.
const (
	DistributionZipf    = "zipf"
	DistributionUniform = "uniform"
	// DistributionHot sends every request to one user.
	DistributionHot = "hot"
)

const (
	maxUserCount       = 1 << 30
	maxRate            = 1e8
	maxUserPrefixBytes = 30
	maxDuration        = 24 * time.Hour
)

// Store is a target that does not speak S3. It must be safe for concurrent use.
type Store interface {
	// PutValue returns nil once value is durable. It does not retain value.
	PutValue(ctx context.Context, key string, value []byte) error
	GetValue(ctx context.Context, key string) (value []byte, found bool, err error)
}

// Config holds the parameters of Run.
type Config struct {
	Workload

	// Client names the S3 endpoints and the credential.
	Client client.Config
	// Bucket selects a generic S3 server: users become key prefixes in this bucket.
	Bucket string
	// Store replaces S3 as the target.
	Store Store
	// VerifyReceipt is required if ErasureRate is positive. It is called concurrently.
	VerifyReceipt func(userID string, receipt []byte) error

	// Rate selects an open loop and Concurrency a closed loop. With neither, Run
	// searches from SearchStartRate for the highest rate that meets LatencyLimit.
	Rate, SearchStartRate float64
	Concurrency           int
	// MaxConnections bounds the requests in flight in an open loop. Zero derives it from the rate.
	MaxConnections int

	Duration, Warmup, TrialDuration time.Duration
	// LatencyLimit applies to the 99th percentile, and Timeout to each request.
	LatencyLimit, Timeout time.Duration
	// QueueTimeout, unless zero, rejects a request that is still unsent this long after its scheduled time.
	QueueTimeout time.Duration
	// VerifyTimeout bounds the retries of each request outside the load, and the
	// final wait for receipts.
	VerifyTimeout time.Duration

	ShardIndex, ShardCount int
	// StartAt, unless zero, is when the measurement begins. The warm-up precedes it.
	StartAt time.Time
	// UserPrefix lets runs share users. It is random if empty.
	UserPrefix string
	// SkipsUserCreation assumes that every user of UserPrefix exists and is live.
	SkipsUserCreation bool
	// SetupOnly ends the run after user creation and preload.
	SetupOnly bool
	// ReusesObjects uses the notes that a SetupOnly run with the same users and sizes preloaded.
	ReusesObjects bool
	// RoutesByUser sends each user's requests to one endpoint, as deploy/haproxy does.
	RoutesByUser bool
	// ReadBackLimit bounds the number of objects read after the load.
	ReadBackLimit int
	// FullListing times a listing of the most popular user after the load.
	FullListing bool

	// ReportProgress, unless nil, receives status lines concurrently.
	ReportProgress func(format string, arguments ...any)
}

// NewStandardConfig returns the standard workload, without a target.
func NewStandardConfig() Config {
	return Config{
		Workload:        NewStandardWorkload(),
		SearchStartRate: 10_000,
		Duration:        time.Minute,
		Warmup:          3 * time.Second,
		TrialDuration:   3 * time.Second,
		LatencyLimit:    50 * time.Millisecond,
		Timeout:         10 * time.Second,
		VerifyTimeout:   2 * time.Minute,
		ShardCount:      1,
		ReadBackLimit:   200_000,
	}
}

func (c *Config) targetsShredstore() bool { return c.Bucket == "" && c.Store == nil }
func (c *Config) isSearch() bool          { return c.Rate == 0 && c.Concurrency == 0 && !c.SetupOnly }

// Validate returns the first violated constraint, in terms of the command's flags.
func (c *Config) Validate() error {
	for _, constraint := range []struct {
		holds   bool
		message string
	}{
		{c.ShardIndex >= 0 && c.ShardIndex < c.ShardCount, "--shard must be I/N with 0 <= I < N"},
		{c.UserCount >= c.ShardCount && c.UserCount <= maxUserCount, fmt.Sprintf("--users must be between the shard count and %d", maxUserCount)},
		{slices.Contains([]string{DistributionZipf, DistributionUniform, DistributionHot}, c.Distribution), "--distribution must be zipf, uniform or hot"},
		{c.Distribution != DistributionHot || c.ShardCount == 1 && c.MaxUserRate == 0, "--distribution hot excludes --shard and --max-user-rate"},
		{isValidSize(c.NoteSizes) && isValidSize(c.PhotoSizes),
			fmt.Sprintf("sizes must be ascending and between %d and %d bytes", model.MinValueBytes, httpconn.MaxBodyBytes)},
		{isWithin(1, c.OverwriteFraction, c.ReadFraction, c.RangeFraction, c.ListFraction, c.DeleteFraction, c.BackgroundFraction), "fractions must be between 0 and 1"},
		{c.ReadFraction+c.ListFraction+c.DeleteFraction <= 1, "the fractions of reads, listings and deletes must not exceed 1 together"},
		{c.ZipfExponent >= 0 && c.ZipfExponent < 1 && isWithin(100, c.BurstFraction), "--zipf-exponent must be from 0 to below 1, and --burst-fraction from 0 to 100"},
		{c.SessionCount == 0 || c.SessionCount >= c.ShardCount && c.SessionDuration > 0, "--sessions must be at least the shard count, and --session-duration positive"},
		{c.ListingPageSize > 0 && c.ListingPageSize <= 1000, "--page-size must be between 1 and 1000"},
		{c.RangeFraction == 0 || c.ReadFraction > 0, "--range-fraction needs --read-fraction"},
		{isWithin(maxRate, c.Rate, c.SearchStartRate, c.MaxUserRate, c.ErasureRate, c.PhotoRate, c.PhotoReadRate, c.SignupRate, c.ListRate), "rates must be between 0 and 100,000,000"},
		{min(c.Concurrency, c.MaxConnections, c.PreloadCount, c.ReadBackLimit) >= 0, "counts must not be negative"},
		{max(c.Concurrency, c.MaxConnections) <= getConnectionLimit(), fmt.Sprintf("the open file limit allows %d connections", getConnectionLimit())},
		{c.Concurrency == 0 || c.Rate == 0 && c.MaxUserRate == 0, "--concurrency excludes --rate and --max-user-rate"},
		{!c.isSearch() || c.ShardCount == 1 && c.StartAt.IsZero(), "--shard and --start-at need --rate or --concurrency"},
		{isWholeSeconds(c.Duration) && isWholeSeconds(c.TrialDuration), "--duration and --trial-duration must be whole seconds, from 1s to 24h"},
		{min(c.Warmup, c.QueueTimeout) >= 0 && c.LatencyLimit > 0 && c.Timeout > c.LatencyLimit && c.VerifyTimeout > 0, "durations must be positive, and --timeout must exceed --latency-limit"},
		{min(c.WaveDelay, c.WaveDuration) >= 0 && (!c.isSearch() || c.WaveDelay+c.WaveDuration == 0), "--wave-delay and --wave-duration must be positive, and need --rate or --concurrency"},
		{isWithin(client.MaxBatchUsers, float64(c.ErasureBatchCount)), fmt.Sprintf("--erasure-batch must be between 0 and %d", client.MaxBatchUsers)},
		{!c.SkipsUserCreation || c.UserPrefix != "", "--skip-user-creation needs --user-prefix"},
		{!c.ReusesObjects || c.UserPrefix != "" && !c.SetupOnly, "--reuse-objects needs --user-prefix, and excludes --setup-only"},
		{!c.RoutesByUser || c.Concurrency == 0, "--route-by-user excludes --concurrency"},
		{c.UserPrefix == "" || isValidUserPrefix(c.UserPrefix),
			fmt.Sprintf("--user-prefix must start with \"bench\" and be a valid user ID of at most %d characters", maxUserPrefixBytes)},
		{c.targetsShredstore() || c.ErasureRate == 0 && c.SignupRate == 0, "--bucket excludes --erasure-rate and --signup-rate"},
		{c.Store == nil || c.ListRate+c.ListFraction+c.DeleteFraction+c.RangeFraction+c.PhotoReadRate == 0 && !c.FullListing, "a Store supports only puts and reads of notes"},
	} {
		if !constraint.holds {
			return errors.New(constraint.message)
		}
	}
	return nil
}

func isValidUserPrefix(prefix string) bool {
	return client.ValidateUserID(prefix) == nil && strings.HasPrefix(prefix, "bench") && len(prefix) <= maxUserPrefixBytes
}

func isWithin(limit float64, values ...float64) bool {
	return slices.Min(values) >= 0 && slices.Max(values) <= limit
}

func isWholeSeconds(d time.Duration) bool { return d > 0 && d <= maxDuration && d%time.Second == 0 }

func isValidSize(sizes model.Sizes) bool {
	return sizes.MinBytes >= model.MinValueBytes && sizes.MinBytes <= sizes.MaxBytes && sizes.MaxBytes <= httpconn.MaxBodyBytes && isWithin(10, sizes.Sigma)
}
