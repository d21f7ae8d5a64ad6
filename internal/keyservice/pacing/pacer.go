package pacing

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/timing"
)

const (
	// minRemovalRate and maxRemovalRate bound the pacing rate, in removals per second.
	minRemovalRate = 1000
	maxRemovalRate = 1_000_000
	// A paced epoch holds the removals of pacedEpochInterval, but may always hold
	// minPacedRemovalCount, because a smaller epoch shares fewer ancestors.
	pacedEpochInterval   = 20 * time.Millisecond
	minPacedRemovalCount = 64

	// A round trip is delayed if it exceeds twice the baseline by delayMargin. The baseline is
	// the minimum of the last baselineSampleCount, or the ambient round trip if that is longer.
	baselineSampleCount = 100
	delayMargin         = 10 * time.Millisecond
	// The ambient round trip is the moving average of about ambientSampleCount round trips at or
	// below the minimum rate, which pacing cannot shorten. Each counts as maxAmbientRoundTrip at most.
	ambientSampleCount  = 16
	maxAmbientRoundTrip = 40 * time.Millisecond
	// congestionSampleCount consecutive delayed round trips indicate a queue, not jitter.
	congestionSampleCount = 3
	// rateSampleCount samples span the measurement of the actual removal rate.
	rateSampleCount = 7
	// sampleTimeout ends the pacing once lookups, and so samples, have stopped.
	sampleTimeout = time.Second

	// Congestion limits the rate to rateHeadroomFactor times the actual rate, and then
	// multiplies it by rateDecreaseFactor.
	rateHeadroomFactor = 1.2
	rateDecreaseFactor = 0.9
	// The rate grows by slowGrowthFactor per second, and by fastGrowthFactor after
	// fastGrowthDelay without a delayed round trip.
	slowGrowthFactor = 1.2
	fastGrowthFactor = 4
	fastGrowthDelay  = time.Second
)

type roundTripSample struct {
	recordedAt, roundTrip time.Duration
	// removalCount is RemovalPacer.removalCount at recordedAt.
	removalCount int
}

// RemovalPacer makes epochs smaller and spaces them while they fill a queue on the
// leader's uplink, in which the replies to lookups would wait. It is safe for
// concurrent use. See journal/leader-uplink.md.
type RemovalPacer struct {
	clock timing.Clock

	mutex sync.Mutex
	// samples is ordered oldest first.
	samples            []roundTripSample
	ambientRoundTrip   time.Duration
	delayedSampleCount int
	lastDelayedAt      time.Duration
	removalsPerSecond  float64
	removalCount       int
	nextEpochAt        time.Duration
}

// NewRemovalPacer returns a pacer that limits nothing until round trips are delayed.
func NewRemovalPacer(clock timing.Clock) *RemovalPacer {
	return &RemovalPacer{clock: clock, removalsPerSecond: maxRemovalRate}
}

// RecordRoundTrip adjusts the rate to the round trip of the first reply to a renewal
// of the leader lease. Only a delay that all followers share affects that reply.
func (p *RemovalPacer) RecordRoundTrip(roundTrip time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, baseline := p.clock.GetMonotonicTime(), roundTrip
	if len(p.samples) == baselineSampleCount {
		p.samples = slices.Delete(p.samples, 0, 1)
	}
	for _, sample := range p.samples {
		baseline = min(baseline, sample.roundTrip)
	}
	if p.measureRate(now) <= minRemovalRate*rateHeadroomFactor {
		p.ambientRoundTrip += (min(roundTrip, maxAmbientRoundTrip) - p.ambientRoundTrip) / ambientSampleCount
	}
	if roundTrip <= 2*max(baseline, p.ambientRoundTrip)+delayMargin {
		p.delayedSampleCount = 0
		p.increaseRate(now)
	} else {
		p.lastDelayedAt = now
		if p.delayedSampleCount++; p.delayedSampleCount%congestionSampleCount == 0 {
			p.decreaseRate(now)
		}
	}
	p.samples = append(p.samples, roundTripSample{recordedAt: now, roundTrip: roundTrip, removalCount: p.removalCount})
}

// getSampleAge returns the age of the latest sample, or zero if there is none.
func (p *RemovalPacer) getSampleAge(now time.Duration) time.Duration {
	if len(p.samples) == 0 {
		return 0
	}
	return now - p.samples[len(p.samples)-1].recordedAt
}

func (p *RemovalPacer) increaseRate(now time.Duration) {
	growthFactor := slowGrowthFactor
	if now-p.lastDelayedAt >= fastGrowthDelay {
		growthFactor = fastGrowthFactor
	}
	p.removalsPerSecond = min(p.removalsPerSecond*math.Pow(growthFactor, p.getSampleAge(now).Seconds()), maxRemovalRate)
}

// measureRate returns the recent removals per second.
func (p *RemovalPacer) measureRate(now time.Duration) float64 {
	if len(p.samples) == 0 {
		return 0
	}
	first := p.samples[max(len(p.samples)-rateSampleCount, 0)]
	return float64(p.removalCount-first.removalCount) / max(now-first.recordedAt, pacedEpochInterval).Seconds()
}

// decreaseRate ignores congestion at an actual rate that pacing could not lower.
func (p *RemovalPacer) decreaseRate(now time.Duration) {
	if actualRate := p.measureRate(now); actualRate > minRemovalRate {
		p.removalsPerSecond = max(min(p.removalsPerSecond, actualRate*rateHeadroomFactor)*rateDecreaseFactor, minRemovalRate)
	}
}

// getAllowance returns the earliest time of the next epoch and its most removals.
func (p *RemovalPacer) getAllowance() (nextEpochAt time.Duration, removalLimit uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.nextEpochAt, max(uint64(p.removalsPerSecond*pacedEpochInterval.Seconds()), minPacedRemovalCount)
}

// recordEpoch delays the next epoch by the time that removalCount takes at the current rate.
func (p *RemovalPacer) recordEpoch(removalCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.clock.GetMonotonicTime()
	if p.getSampleAge(now) > sampleTimeout {
		p.removalsPerSecond = maxRemovalRate
	}
	p.removalCount += removalCount
	p.nextEpochAt = now + time.Duration(float64(removalCount)/p.removalsPerSecond*float64(time.Second))
}
