package multiraft

import (
	"time"

	"github.com/harbornote/shredstore/internal/faultswitch"
)

func (g *Group) ReadIndex(done func(index uint64, err error)) {
	if faultswitch.IsEnabled("read-without-quorum") {
		done(g.GetStatus().AppliedIndex, nil)
		return
	}
	g.ReadIndexUnwrapped(done)
}

func (s *roundScheduler) updateInterval(requestsPerSecond float64) time.Duration {
	if faultswitch.IsEnabled("batch-in-rounds") {
		requestsPerSecond = 1e6
	}
	return s.updateIntervalUnwrapped(requestsPerSecond)
}
