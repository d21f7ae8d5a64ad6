package pacing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/timing/timingtest"
)

// uplinkModel is a FIFO queue that epochs and lease renewals share. Rates are in
// removals per second.
type uplinkModel struct {
	capacity, requestRate int
	// getPathDelay returns a round trip without the queue.
	getPathDelay func(now time.Duration) time.Duration
}

// simulateWave returns the removal rate and the longest queue of the last 50 of 60 seconds.
func (m uplinkModel) simulateWave(clock *timingtest.Clock, pacer *RemovalPacer) (removalRate int, maxQueueDelay time.Duration) {
	const warmup, measuredSeconds = 10 * time.Second, 50
	var queueDelay time.Duration
	var removedCount, measuredCount int
	for ; clock.Now < warmup+measuredSeconds*time.Second; clock.Now += time.Millisecond {
		queueDelay = max(queueDelay-time.Millisecond, 0)
		if clock.Now%leases.LeaderRenewalInterval == 0 {
			pacer.RecordRoundTrip(m.getPathDelay(clock.Now) + queueDelay)
		}
		backlog := int(clock.Now.Truncate(epochInterval).Seconds()*float64(m.requestRate)) - removedCount
		nextEpochAt, removalLimit := pacer.getAllowance()
		if backlog == 0 || clock.Now < nextEpochAt {
			continue
		}
		removalCount := min(backlog, int(removalLimit))
		pacer.recordEpoch(removalCount)
		removedCount += removalCount
		queueDelay += time.Duration(removalCount) * time.Second / time.Duration(m.capacity)
		if clock.Now >= warmup {
			measuredCount, maxQueueDelay = measuredCount+removalCount, max(maxQueueDelay, queueDelay)
		}
	}
	return measuredCount / measuredSeconds, maxQueueDelay
}

func getConstantDelay(time.Duration) time.Duration { return time.Millisecond }

func TestPacerBoundsTheQueueAndUsesTheUplink(t *testing.T) {
	clock, model := &timingtest.Clock{}, uplinkModel{capacity: 3200, requestRate: 3600, getPathDelay: getConstantDelay}
	if rate, queueDelay := model.simulateWave(clock, NewRemovalPacer(clock)); rate < 2900 || queueDelay > 60*time.Millisecond {
		t.Fatalf("rate = %d and queue delay = %s, expected at least 2900 and at most 60ms", rate, queueDelay)
	}
}

func TestPacerSustainsAWaveDespiteOtherDelays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, isDelayed := range map[string]func(time.Duration) bool{
		"jitter":      func(time.Duration) bool { return random.IntN(4) == 0 },
		"stalls":      func(now time.Duration) bool { return now%(2*time.Second) < 300*time.Millisecond },
		"longer path": func(now time.Duration) bool { return now > 20*time.Second },
	} {
		clock, model := &timingtest.Clock{}, uplinkModel{capacity: 100_000, requestRate: 6667}
		model.getPathDelay = func(now time.Duration) time.Duration {
			if isDelayed(now) {
				return 40 * time.Millisecond
			}
			return time.Millisecond
		}
		if rate, _ := model.simulateWave(clock, NewRemovalPacer(clock)); rate < 6600 {
			t.Errorf("%s: rate = %d, expected at least 6600", name, rate)
		}
	}
}

func TestPacerKeepsTheMinimumRateAndEndsWithoutLookups(t *testing.T) {
	clock, model := &timingtest.Clock{}, uplinkModel{capacity: 100_000, requestRate: 3600}
	model.getPathDelay = func(now time.Duration) time.Duration { return now % (4 * time.Second) }
	pacer := NewRemovalPacer(clock)
	if rate, _ := model.simulateWave(clock, pacer); rate < minRemovalRate*0.95 || rate > minRemovalRate*1.1 {
		t.Fatalf("rate = %d, expected about %d", rate, minRemovalRate)
	}
	clock.Now += 2 * sampleTimeout
	pacer.recordEpoch(minPacedRemovalCount)
	if nextEpochAt, _ := pacer.getAllowance(); nextEpochAt > clock.Now+time.Millisecond {
		t.Fatalf("epoch delay = %s after sampleTimeout, expected at most 1ms", nextEpochAt-clock.Now)
	}
}

// On a leader whose processors are shared, most round trips are several times the minimum.
func TestPacerIgnoresDelaysThatTheMinimumRateDoesNotRemove(t *testing.T) {
	for _, meanDelay := range []time.Duration{15 * time.Millisecond, 25 * time.Millisecond} {
		random := rand.New(rand.NewPCG(1, 1))
		clock, model := &timingtest.Clock{}, uplinkModel{capacity: 100_000, requestRate: 3600}
		model.getPathDelay = func(time.Duration) time.Duration {
			return 2*time.Millisecond + time.Duration(random.Int64N(int64(2*meanDelay)))
		}
		if rate, _ := model.simulateWave(clock, NewRemovalPacer(clock)); rate < 3550 {
			t.Errorf("mean delay %s: rate = %d, expected at least 3550", meanDelay, rate)
		}
	}
}
