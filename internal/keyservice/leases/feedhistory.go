package leases

import (
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// feedSampleInterval bounds the samples of a FeedHistory.
const feedSampleInterval = 250 * time.Millisecond

type feedSample struct {
	position   uint64
	observedAt time.Duration
}

// FeedHistory dates the positions of the revocation feed on one replica. A renewal that was sent after
// a position committed carries it, so GetExpiry later no lease lacks it, whoever led meanwhile.
type FeedHistory struct {
	samples []feedSample
	expired uint64
	// peakMinutes is that of the views from which expired was computed.
	peakMinutes uint8
}

// ObserveView records the position of a committed view, and returns the last one that is older than GetExpiry.
func (h *FeedHistory) ObserveView(view *state.View, now time.Duration) (expired uint64) {
	if view.LeasePolicy.PeakMinutes != h.peakMinutes {
		// The earlier views may be of a state that had lost an increase of the duration.
		*h = FeedHistory{peakMinutes: view.LeasePolicy.PeakMinutes}
	}
	if len(h.samples) == 0 || now-h.samples[len(h.samples)-1].observedAt >= feedSampleInterval {
		h.samples = append(h.samples, feedSample{position: view.GetFeedPosition(view.RevocationCount), observedAt: now})
	}
	for now-h.samples[0].observedAt > GetExpiry(view) {
		h.expired, h.samples = h.samples[0].position, h.samples[1:]
	}
	return h.expired
}
