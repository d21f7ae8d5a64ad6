package leases

import "time"

// feedSampleInterval bounds the samples of a FeedHistory.
const feedSampleInterval = 250 * time.Millisecond

type feedSample struct {
	position   uint64
	observedAt time.Duration
}

// FeedHistory dates the positions of the revocation feed on one replica. A renewal that was sent after
// a position committed carries it, so Expiry later no lease lacks it, whoever led meanwhile.
type FeedHistory struct {
	samples []feedSample
	expired uint64
}

// ObservePosition records a committed position, and returns the last one that is older than Expiry.
func (h *FeedHistory) ObservePosition(position uint64, now time.Duration) (expired uint64) {
	if len(h.samples) == 0 || now-h.samples[len(h.samples)-1].observedAt >= feedSampleInterval {
		h.samples = append(h.samples, feedSample{position: position, observedAt: now})
	}
	for now-h.samples[0].observedAt > Expiry {
		h.expired, h.samples = h.samples[0].position, h.samples[1:]
	}
	return h.expired
}
