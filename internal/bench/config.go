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
	zipfExponent       = 0.99
	maxUserCount       = 1 << 30
	maxRate            = 1e8
	maxUserPrefixBytes = 30
	maxDuration        = 24 * time.Hour
)

// Workload describes the requests. Rates are per second, over all shards.
type Workload struct {
	UserCount    int
	Distribution string
	// MaxUserRate caps the mean rate of one user in an open loop. Zero means no cap.
	MaxUserRate float64
	// Sizes are log-uniform between MinBytes and MaxBytes.
	MinBytes, MaxBytes int
	// OverwriteFraction is a fraction of the writes, and RangeFraction of the reads.
	OverwriteFraction, ReadFraction, RangeFraction float64
	// PreloadCount objects are written for each user first; at least 1 with reads.
	PreloadCount int

	ErasureRate, PhotoRate, SignupRate, ListRate float64
	PhotoBytes                                   int
	// WaveDelay, unless zero, starts the wave that long into the measurement
	// instead of with the warm-up. WaveDuration, unless zero, limits its length.
	WaveDelay, WaveDuration time.Duration
}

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
		Workload: Workload{
			UserCount: 1_000_000, Distribution: DistributionZipf, MinBytes: 1 << 10, MaxBytes: 1 << 10,
			OverwriteFraction: 0.8, ErasureRate: 556, PhotoBytes: 2 << 20,
		},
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
	isWithin := func(limit float64, values ...float64) bool {
		return slices.Min(values) >= 0 && slices.Max(values) <= limit
	}
	isWholeSeconds := func(d time.Duration) bool { return d > 0 && d <= maxDuration && d%time.Second == 0 }
	for _, constraint := range []struct {
		holds   bool
		message string
	}{
		{c.ShardIndex >= 0 && c.ShardIndex < c.ShardCount, "--shard must be I/N with 0 <= I < N"},
		{c.UserCount >= c.ShardCount && c.UserCount <= maxUserCount, fmt.Sprintf("--users must be between the shard count and %d", maxUserCount)},
		{slices.Contains([]string{DistributionZipf, DistributionUniform, DistributionHot}, c.Distribution), "--distribution must be zipf, uniform or hot"},
		{c.Distribution != DistributionHot || c.ShardCount == 1 && c.MaxUserRate == 0, "--distribution hot excludes --shard and --max-user-rate"},
		{min(c.MinBytes, c.PhotoBytes) >= model.MinValueBytes && c.MinBytes <= c.MaxBytes && max(c.MaxBytes, c.PhotoBytes) <= httpconn.MaxBodyBytes,
			fmt.Sprintf("sizes must be ascending and between %d and %d bytes", model.MinValueBytes, httpconn.MaxBodyBytes)},
		{isWithin(1, c.OverwriteFraction, c.ReadFraction, c.RangeFraction), "fractions must be between 0 and 1"},
		{c.RangeFraction == 0 || c.ReadFraction > 0, "--range-fraction needs --read-fraction"},
		{isWithin(maxRate, c.Rate, c.SearchStartRate, c.MaxUserRate, c.ErasureRate, c.PhotoRate, c.SignupRate, c.ListRate), "rates must be between 0 and 100,000,000"},
		{min(c.Concurrency, c.MaxConnections, c.PreloadCount, c.ReadBackLimit) >= 0, "counts must not be negative"},
		{max(c.Concurrency, c.MaxConnections) <= getConnectionLimit(), fmt.Sprintf("the open file limit allows %d connections", getConnectionLimit())},
		{c.Concurrency == 0 || c.Rate == 0 && c.MaxUserRate == 0, "--concurrency excludes --rate and --max-user-rate"},
		{!c.isSearch() || c.ShardCount == 1 && c.StartAt.IsZero(), "--shard and --start-at need --rate or --concurrency"},
		{isWholeSeconds(c.Duration) && isWholeSeconds(c.TrialDuration), "--duration and --trial-duration must be whole seconds, from 1s to 24h"},
		{c.Warmup >= 0 && c.LatencyLimit > 0 && c.Timeout > c.LatencyLimit && c.VerifyTimeout > 0, "durations must be positive, and --timeout must exceed --latency-limit"},
		{min(c.WaveDelay, c.WaveDuration) >= 0 && (!c.isSearch() || c.WaveDelay+c.WaveDuration == 0), "--wave-delay and --wave-duration must be positive, and need --rate or --concurrency"},
		{!c.SkipsUserCreation || c.UserPrefix != "", "--skip-user-creation needs --user-prefix"},
		{c.UserPrefix == "" || client.ValidateUserID(c.UserPrefix) == nil && strings.HasPrefix(c.UserPrefix, "bench") && len(c.UserPrefix) <= maxUserPrefixBytes,
			fmt.Sprintf("--user-prefix must start with \"bench\" and be a valid user ID of at most %d characters", maxUserPrefixBytes)},
		{c.targetsShredstore() || c.ErasureRate == 0 && c.SignupRate == 0, "--bucket excludes --erasure-rate and --signup-rate"},
		{c.Store == nil || c.ListRate == 0 && c.RangeFraction == 0 && !c.FullListing, "a Store supports neither listings nor ranges"},
	} {
		if !constraint.holds {
			return errors.New(constraint.message)
		}
	}
	return nil
}

// formatDescription lists the parameters that are not zero.
func (w Workload) formatDescription() string {
	size := fmt.Sprintf("%d B", w.MaxBytes)
	if w.MinBytes != w.MaxBytes {
		size = fmt.Sprintf("%d to %s", w.MinBytes, size)
	}
	parts := []string{fmt.Sprintf("%d users", w.UserCount), w.Distribution, size}
	addPart := func(value float64, unit string) {
		if value > 0 {
			parts = append(parts, fmt.Sprintf("%.6g%s", value, unit))
		}
	}
	addPart(w.MaxUserRate, "/s per user at most")
	if w.ReadFraction < 1 {
		addPart(100*w.OverwriteFraction, "% overwrites")
	}
	addPart(100*w.ReadFraction, "% reads")
	addPart(100*w.RangeFraction, "% of reads with a range")
	addPart(w.ErasureRate, " erasures/s")
	addPart(w.WaveDelay.Seconds(), " s before the wave")
	addPart(w.WaveDuration.Seconds(), " s of wave")
	addPart(w.PhotoRate, fmt.Sprintf(" photos/s of %d B", w.PhotoBytes))
	addPart(w.SignupRate, " sign-ups/s")
	addPart(w.ListRate, " listings/s")
	return strings.Join(parts, ", ")
}
