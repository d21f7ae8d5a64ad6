package multiraft

import "time"

const (
	// A rate is measured over at least minWindowDuration and minWindowRequests, which keeps its noise near 2%.
	minWindowDuration = 200 * time.Millisecond
	minWindowRequests = 2000
	maxWindowDuration = 400 * time.Millisecond
	// Long rounds stay unless short ones serve more than maxRateRatio times as many requests.
	maxRateRatio = 1.08
	// The time between trials doubles while they confirm the current choice, and
	// starts again once the rate has changed by a factor of changedRateRatio.
	minTrialPeriod   = time.Second
	maxTrialPeriod   = 32 * time.Second
	changedRateRatio = 1.33
)

// roundTuner chooses between short and long rounds. Long ones need about half the CPU time and packets, and add a few
// milliseconds to each request. That does not change the rate of independent clients, but it lowers the rate of clients
// that wait for each reply. No rate or count tells those apart, so the tuner tries the other length now and then,
// and compares the rates. See journal/rounds.md.
type roundTuner struct {
	isLong bool
	// isTrial means that isLong has just been inverted, and that the current window decides whether it stays so.
	isTrial     bool
	trialPeriod time.Duration
	// latestRate is that of the last window outside a trial, and decisionRate that of the current choice in the last trial.
	latestRate, decisionRate float64

	windowDuration time.Duration
	windowRequests uint64
	// isSettling excludes the first tick after a change from the window.
	isSettling bool
	lastTickAt time.Time
}

// recordTick takes the requests since the last call, and reports whether rounds should be long.
// Long rounds require minRate requests per second.
func (t *roundTuner) recordTick(now time.Time, requestCount uint64, minRate float64) (isLong bool) {
	previousTickAt := t.lastTickAt
	t.lastTickAt, t.trialPeriod = now, max(t.trialPeriod, minTrialPeriod)
	if t.isSettling {
		t.isSettling = false
		return t.isLong
	}
	t.windowDuration += min(now.Sub(previousTickAt), time.Minute) // The first tick has no predecessor.
	t.windowRequests += requestCount
	rate := float64(t.windowRequests) / t.windowDuration.Seconds()
	isComplete := t.windowDuration >= maxWindowDuration || t.windowDuration >= minWindowDuration && t.windowRequests >= minWindowRequests
	// A trial of long rounds that clearly slows the clients ends at once.
	if isHarmful := t.isTrial && t.isLong && rate*changedRateRatio < t.latestRate; isComplete || isHarmful {
		t.finishWindow(rate, minRate)
	}
	if !t.isTrial && (t.isLong || t.latestRate >= minRate) && t.isTrialDue(previousTickAt, now) {
		t.isTrial = true
		t.invertChoice()
	}
	return t.isLong
}

// isTrialDue follows the wall clock, so that all nodes try the same length together: among many nodes,
// one alone would hardly change the clients' rate. Trials of the two lengths never coincide.
func (t *roundTuner) isTrialDue(previousTickAt, now time.Time) bool {
	var offset time.Duration
	if t.isLong {
		offset = minTrialPeriod / 2
	}
	return !now.Add(offset).Truncate(t.trialPeriod).Equal(previousTickAt.Add(offset).Truncate(t.trialPeriod))
}

func (t *roundTuner) finishWindow(rate, minRate float64) {
	t.windowDuration, t.windowRequests = 0, 0
	if t.isTrial {
		t.finishTrial(rate)
		return
	}
	t.latestRate = rate
	// A rising rate is no reason to try short rounds, which would cost CPU time during a burst.
	if rate*changedRateRatio < t.decisionRate || !t.isLong && rate > t.decisionRate*changedRateRatio {
		t.trialPeriod = minTrialPeriod
	}
	if t.isLong && rate*changedRateRatio < minRate {
		t.invertChoice()
	}
}

func (t *roundTuner) finishTrial(trialRate float64) {
	shortRate, longRate := trialRate, t.latestRate
	if t.isLong {
		shortRate, longRate = longRate, shortRate
	}
	t.isTrial = false
	if prefersLong := shortRate <= longRate*maxRateRatio; prefersLong == t.isLong {
		t.latestRate, t.trialPeriod = trialRate, 2*minTrialPeriod
	} else {
		t.trialPeriod = min(2*t.trialPeriod, maxTrialPeriod)
		t.invertChoice()
	}
	t.decisionRate = t.latestRate
}

func (t *roundTuner) invertChoice() {
	t.isLong, t.isSettling = !t.isLong, true
	t.windowDuration, t.windowRequests = 0, 0
}
