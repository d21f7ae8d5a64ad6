package bench

import (
	"context"
	"math"
	"time"

	"github.com/harbornote/shredstore/internal/bench/report"
)

const (
	minSearchRate   = 10
	searchPrecision = 1.05
	maxTrialWarmup  = time.Second
	// A trial ends as overloaded once this fraction of its requests exceeded the limit.
	overloadFraction = 0.2
	// A full-length run has missed the limit once this fraction exceeded it.
	limitFraction = 0.01
	// The n-th full-length run that misses lowers the rate by confirmationFactor^n.
	confirmationFactor = 0.93
	maxConfirmations   = 6
)

// verdict is the result of a trial.
type verdict uint8

const (
	limitMet verdict = iota
	limitMissed
	overloaded
)

// searchHighestRate estimates the rate with short trials, then lowers it until a
// run of the full duration meets the limit. It returns the last such run.
func (r *run) searchHighestRate(ctx context.Context) *phase {
	rate := bisectRate(r.config.SearchStartRate, func(rate float64) verdict {
		_, result := r.runTrial(ctx, phaseConfig{
			rate: rate, warmup: min(r.config.Warmup, maxTrialWarmup), duration: r.config.TrialDuration, abortFraction: overloadFraction,
		})
		return result
	})
	for attempt := 1; ; attempt++ {
		config := phaseConfig{rate: rate, warmup: r.config.Warmup, duration: r.config.Duration}
		isLast := attempt == maxConfirmations || rate <= minSearchRate
		if !isLast {
			config.abortFraction = limitFraction
		}
		if measured, result := r.runTrial(ctx, config); result == limitMet || isLast {
			return measured
		}
		rate = max(math.Round(rate*math.Pow(confirmationFactor, float64(attempt))), minSearchRate)
	}
}

// bisectRate returns, within searchPrecision, the highest rate for which runTrial
// meets the limit. A near miss gets a second trial, because one stall of the
// machine would otherwise cap the search; the full-length run decides the result.
func bisectRate(startRate float64, runTrial func(rate float64) verdict) float64 {
	low, high := 0.0, math.Inf(1)
	for rate := max(startRate, minSearchRate); high > low*searchPrecision+1 && high > minSearchRate; {
		if result := runTrial(rate); result == limitMet || result == limitMissed && runTrial(rate) == limitMet {
			low = rate
		} else {
			high = rate
		}
		rate = math.Round(min(math.Sqrt(low*high), 2*low))
		if low == 0 {
			rate = max(math.Round(high/2), minSearchRate)
		}
	}
	return max(low, minSearchRate)
}

// runTrial runs a phase and adds it to the report's trials.
func (r *run) runTrial(ctx context.Context, config phaseConfig) (*phase, verdict) {
	p := r.runPhase(ctx, config)
	series := p.recorder.CopySeries()
	series = series[:min(max(int(time.Since(p.start)/time.Second)+1, 1), len(series))]
	total := report.SumSeries(series)
	trial := report.Trial{TargetRate: config.rate, SecondCount: len(series), MeetsLimit: !p.isAborted && total.MeetsLimit()}
	trial.PerSecond, trial.P99 = total.SummarizePrimary()
	r.result.Trials = append(r.result.Trials, trial)
	switch {
	case p.isAborted || ctx.Err() != nil:
		return p, overloaded
	case trial.MeetsLimit:
		return p, limitMet
	}
	return p, limitMissed
}
