package pacing

import (
	"slices"
	"time"
)

const (
	// minInFlightEpochCount lets one epoch be built while another is replicated and applied.
	minInFlightEpochCount = 2
	// maxInFlightEpochCount allows 10,000 removals/s among 40 million users if a
	// commit takes 120 ms. See journal/removal-cost.md.
	maxInFlightEpochCount = 6
	// An epoch has waited in a queue if its latency exceeds twice the minimum of the
	// last baselineSampleCount by queueingMargin.
	queueingMargin = 20 * time.Millisecond
)

// epochWindow limits the epochs in flight to those that the round trip needs. Any more
// only form a queue, in which creations wait too. See journal/pipelined-creations.md.
type epochWindow struct {
	// latencies is ordered oldest first.
	latencies []time.Duration
	limit     int
}

// RecordCommit adjusts the limit to the time from an epoch's proposal to its outcome.
func (w *epochWindow) RecordCommit(latency time.Duration) {
	if len(w.latencies) == baselineSampleCount {
		w.latencies = slices.Delete(w.latencies, 0, 1)
	}
	w.latencies = append(w.latencies, latency)
	if latency > 2*slices.Min(w.latencies)+queueingMargin {
		w.limit = max(w.limit-1, minInFlightEpochCount)
	} else {
		w.limit = min(w.limit+1, maxInFlightEpochCount)
	}
}
