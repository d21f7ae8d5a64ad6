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
	maxTrialWarmup  = 2 * time.Second
	// A trial ends as overloaded once this fraction of its requests exceeded the limit.
	overloadFraction = 0.2
	// A full-length run has missed the limit once this fraction exceeded it.
	limitFraction = 0.01
	// firstTrialStep is the ratio of the first two trials' rates. Two bisections
	// reduce it to searchPrecision.
	firstTrialStep = 1.21
	maxSearchStep  = 2.1
	// The search ends after fullRunBudget full-length runs if one has met the limit,
	// and after maxFullRuns in any case.
	fullRunBudget = 4
	maxFullRuns   = 6
)

// verdict is the result of a trial.
type verdict uint8

const (
	limitMet verdict = iota
	limitMissed
	overloaded
)

// rateSearch is an exponential search followed by a bisection.
type rateSearch struct {
	// rate is the next rate to try.
	rate float64
	// highestMet is zero and lowestMissed is infinite until there is such a rate.
	// Until there are both, rate moves by the factor step, which grows.
	highestMet, lowestMissed, step float64
}

func newRateSearch(startRate, firstStep float64) *rateSearch {
	return &rateSearch{rate: max(startRate, minSearchRate), lowestMissed: math.Inf(1), step: firstStep}
}

func (s *rateSearch) hasConverged() bool {
	return s.lowestMissed <= s.highestMet*searchPrecision+1 || s.lowestMissed <= minSearchRate
}

// recordResult accounts for a run at s.rate, and selects the next rate.
func (s *rateSearch) recordResult(meetsLimit bool) {
	if meetsLimit {
		s.highestMet, s.rate = s.rate, s.rate*s.step
	} else {
		s.lowestMissed, s.rate = s.rate, s.rate/s.step
	}
	if s.highestMet > 0 && !math.IsInf(s.lowestMissed, 1) {
		s.rate = math.Sqrt(s.highestMet * s.lowestMissed)
	}
	s.rate, s.step = max(math.Round(s.rate), minSearchRate), min(s.step*s.step, maxSearchStep)
}

// searchHighestRate estimates the rate with short trials, then searches around
// the estimate with runs of the full duration. It returns the fastest such run
// that met the limit, or else the last.
func (r *run) searchHighestRate(ctx context.Context) *phase {
	estimate := estimateRate(r.config.SearchStartRate, func(rate float64) verdict {
		_, result := r.runTrial(ctx, phaseConfig{
			rate: rate, warmup: min(r.config.Warmup, maxTrialWarmup), duration: r.config.TrialDuration, abortFraction: overloadFraction,
		})
		return result
	})
	var reported *phase
	confirmRate(estimate, func(rate float64, mustReport bool) bool {
		config := phaseConfig{rate: rate, warmup: r.config.Warmup, duration: r.config.Duration}
		if !mustReport {
			config.abortFraction = limitFraction
		}
		measured, result := r.runTrial(ctx, config)
		if result == limitMet || mustReport {
			reported = measured
		}
		return result == limitMet
	})
	return reported
}

// estimateRate returns, within searchPrecision, the highest rate for which runTrial
// meets the limit. A near miss gets a second trial, because one stall of the
// machine would otherwise cap the search.
func estimateRate(startRate float64, runTrial func(rate float64) verdict) float64 {
	search := newRateSearch(startRate, firstTrialStep)
	for !search.hasConverged() {
		result := runTrial(search.rate)
		search.recordResult(result == limitMet || result == limitMissed && runTrial(search.rate) == limitMet)
	}
	return max(search.highestMet, minSearchRate)
}

// confirmRate calls meetsLimit for rates around estimate, never twice for one rate.
// The rates that meet the limit ascend. mustReport marks the last call if no
// earlier one has met the limit.
func confirmRate(estimate float64, meetsLimit func(rate float64, mustReport bool) bool) {
	search := newRateSearch(estimate, searchPrecision)
	for runCount := 1; runCount <= maxFullRuns && !search.hasConverged(); runCount++ {
		hasResult := search.highestMet > 0
		if hasResult && runCount > fullRunBudget {
			return
		}
		search.recordResult(meetsLimit(search.rate, !hasResult && (runCount == maxFullRuns || search.rate <= minSearchRate)))
	}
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
