package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/bench/model"
	"github.com/harbornote/shredstore/internal/bench/report"
)

const (
	monitorInterval = 100 * time.Millisecond
	// A burst occupies the end of each burstInterval.
	burstInterval = 10 * time.Second
	burstDuration = 500 * time.Millisecond
)

type phaseConfig struct {
	// rate is the total of all shards, or zero for a closed loop.
	rate             float64
	warmup, duration time.Duration
	// abortFraction, unless zero, ends the phase once that fraction of all its
	// requests has exceeded the latency limit.
	abortFraction float64
}

// phase is a warm-up followed by a measurement at one rate.
type phase struct {
	phaseConfig
	start, end    time.Time
	shardRate     float64
	burstFraction float64
	// sampleRank draws the rank of a request's user. sampleActiveRank does the same
	// for the wave, and returns 0 in place of the most popular users.
	sampleRank, sampleActiveRank func() int
	recorder                     *report.Recorder
	connectionCount              atomic.Int64

	isAborted      bool
	generatorCores float64
}

func (r *run) newPhase(config phaseConfig) *phase {
	p := &phase{phaseConfig: config, burstFraction: r.config.BurstFraction}
	r.distributeLoad(p)
	delay := config.warmup
	if !r.config.StartAt.IsZero() {
		if delay = time.Until(r.config.StartAt); delay < 0 {
			r.recordError(fmt.Errorf("shard %d began %s after --start-at and skipped that load", r.config.ShardIndex, -delay.Round(time.Millisecond)))
		}
	}
	p.start = time.Now().Add(delay)
	p.end = p.start.Add(config.duration)
	p.recorder = report.NewRecorder(p.start, config.duration, r.config.LatencyLimit, r.config.Timeout)
	return p
}

// computeRateFraction returns the fraction of the rate that applies at instant. It
// rises to 1 over the first two thirds of the warm-up, so that opening thousands of
// connections leaves no backlog for the measurement.
func (p *phase) computeRateFraction(instant time.Time) float64 {
	rampDuration, elapsed := p.warmup*2/3, instant.Sub(p.start)+p.warmup
	switch {
	case elapsed < rampDuration:
		return float64(elapsed) / float64(rampDuration)
	case instant.Sub(p.start)%burstInterval >= burstInterval-burstDuration:
		return 1 + p.burstFraction
	}
	return 1
}

// distributeLoad sets the phase's share of the rate, and how it draws users.
func (r *run) distributeLoad(p *phase) {
	config := &r.config
	if config.Distribution == DistributionHot {
		p.sampleRank, p.sampleActiveRank, p.shardRate = func() int { return 0 }, func() int { return 0 }, p.rate
		return
	}
	parameters := model.DistributionConfig{UserCount: cmp.Or(config.SessionCount, config.UserCount), ShardIndex: config.ShardIndex, ShardCount: config.ShardCount}
	if config.Distribution == DistributionZipf {
		parameters.Exponent = config.ZipfExponent
	}
	if config.MaxUserRate > 0 {
		parameters.MaxShare = config.MaxUserRate / (p.rate * (1 - config.BackgroundFraction))
	}
	distribution := model.NewDistribution(parameters)
	backgroundShare := config.BackgroundFraction / float64(config.ShardCount)
	share := backgroundShare + (1-config.BackgroundFraction)*distribution.Share
	userCount := model.CountShardUsers(config.UserCount, config.ShardIndex, config.ShardCount)
	getRank := func(popularity int) int { return popularity }
	if r.sessions != nil {
		getRank = func(slot int) int { return r.sessions.GetRank(slot, time.Now()) }
	}
	p.shardRate = p.rate * share
	p.sampleRank = func() int {
		if rand.Float64()*share < backgroundShare {
			return rand.IntN(userCount)
		}
		return getRank(distribution.SampleRank())
	}
	p.sampleActiveRank = func() int {
		if popularity := distribution.SampleRank(); popularity*config.ShardCount >= protectedRankCount {
			return getRank(popularity)
		}
		return 0
	}
}

// runPhase returns when every request has finished. Receipts may arrive later.
func (r *run) runPhase(ctx context.Context, config phaseConfig) *phase {
	p := r.newPhase(config)
	if warmupStart := p.start.Add(-config.warmup); time.Now().Before(warmupStart) {
		r.config.ReportProgress("Waiting for the start time")
		sleepUntil(ctx, warmupStart)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.router != nil && r.config.targetsShredstore() {
		for index := range r.endpoints {
			go r.runHealthChecks(ctx, index)
		}
	}
	var workers sync.WaitGroup
	for _, s := range r.buildStreams(p) {
		workers.Go(func() { r.runWorker(ctx, p, s) })
	}
	workers.Go(func() { r.wave.requestErasures(ctx, p) })
	r.config.ReportProgress("Warming up")
	sleepUntil(ctx, p.start)
	loadStart, cpuAtStart := time.Now(), getProcessCPUTime()
	if p.isAborted = r.monitorPhase(ctx, p); p.isAborted {
		cancel()
	}
	p.generatorCores = float64(getProcessCPUTime()-cpuAtStart) / float64(time.Since(loadStart))
	workers.Wait()
	return p
}

// monitorPhase reports progress until the phase ends, or returns true to abort it.
func (r *run) monitorPhase(ctx context.Context, p *phase) bool {
	load := fmt.Sprintf("%.0f/s", p.rate)
	if p.rate == 0 {
		load = fmt.Sprintf("%d connections", r.config.Concurrency)
	}
	for time.Now().Before(p.end) && sleepUntil(ctx, time.Now().Add(min(monitorInterval, time.Until(p.end)))) {
		exceededCount := p.recorder.CountExceeded()
		if p.abortFraction > 0 && float64(exceededCount) > p.abortFraction*p.shardRate*p.duration.Seconds() {
			return true
		}
		r.config.ReportProgress("Load of %s: second %.0f of %.0f, %d requests over the limit",
			load, max(time.Since(p.start), 0).Seconds(), p.duration.Seconds(), exceededCount)
	}
	return false
}

func getProcessCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // Cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
