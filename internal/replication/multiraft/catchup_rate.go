package multiraft

import "time"

const (
	// Catch-up always gets minCatchUpRate, in bytes per second, and at least catchUpLeadFactor times
	// the rate of the host's proposals, so a follower gains on the log however busy the host is.
	minCatchUpRate    = 32 << 20
	catchUpLeadFactor = 2
	maxCatchUpRate    = 4 << 30
	// The rate is adjusted once per catchUpWindow, and reaches its maximum after
	// catchUpIdleTimeout without a proposal.
	catchUpWindow       = 100 * time.Millisecond
	catchUpIdleTimeout  = time.Second
	catchUpGrowthFactor = 1.1
	// The rate grows only while at least 1/catchUpHeadroomFactor of it is used.
	catchUpHeadroomFactor = 4
	// Commits are delayed if they take a quarter longer than the baseline, plus commitDelayMargin.
	commitDelayMargin   = 10 * time.Millisecond
	baselineWindowCount = 32
)

// trafficWindow sums up what the partitions that a host leads did during one window.
type trafficWindow struct {
	duration                    time.Duration
	proposedBytes, catchUpBytes int64
	// commitTime is the sum of the times from append to commit of commitCount entries.
	commitTime  time.Duration
	commitCount int64
}

// catchUpRate finds the rate of catch-up that does not delay commits. It is deterministic.
// See journal/catch-up.md.
type catchUpRate struct {
	bytesPerSecond float64
	// baseline is the mean commit time of the windows in which catch-up had its minimum rate.
	baseline     time.Duration
	isAboveFloor bool
	idleDuration time.Duration
}

func (r *catchUpRate) recordWindow(window trafficWindow) {
	r.idleDuration += window.duration
	if window.proposedBytes > 0 {
		r.idleDuration = 0
	}
	if r.idleDuration >= catchUpIdleTimeout {
		r.bytesPerSecond = maxCatchUpRate
		return
	}
	usedRate := float64(window.catchUpBytes) / window.duration.Seconds()
	floorRate := max(minCatchUpRate, catchUpLeadFactor*float64(window.proposedBytes)/window.duration.Seconds())
	nextRate := min(r.bytesPerSecond*catchUpGrowthFactor, max(usedRate*catchUpHeadroomFactor, r.bytesPerSecond/2), maxCatchUpRate)
	if window.commitCount > 0 && r.recordCommitTime(window.commitTime/time.Duration(window.commitCount)) {
		nextRate = min(r.bytesPerSecond, usedRate) / 2
	}
	r.bytesPerSecond, r.isAboveFloor = max(nextRate, floorRate), nextRate > floorRate
}

func (r *catchUpRate) recordCommitTime(mean time.Duration) (isDelayed bool) {
	if r.baseline == 0 {
		r.baseline = mean
	}
	isDelayed = mean > r.baseline+r.baseline/4+commitDelayMargin
	if !r.isAboveFloor || mean < r.baseline {
		r.baseline += (mean - r.baseline) / baselineWindowCount
	}
	return isDelayed
}
