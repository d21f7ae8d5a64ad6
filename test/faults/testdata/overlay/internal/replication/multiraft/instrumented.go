package multiraft

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/faultswitch"
)

func (g *Group) ReadIndex(done func(index uint64, err error)) {
	if faultswitch.IsEnabled("read-without-quorum") {
		done(g.GetStatus().AppliedIndex, nil)
		return
	}
	g.ReadIndexUnwrapped(done)
}

func (s termState) isConfirmedBy(followers []wire.ReplicaID) bool {
	return s.isServing() && faultswitch.IsEnabled("confirm-without-quorum") || s.isConfirmedByUnwrapped(followers)
}

// With this switch an isolated leader never steps down, as if its clock had stopped. That is no bug.
func (r *replica) tickLeader() {
	if !faultswitch.IsEnabled("stop-leader-timers") {
		r.tickLeaderUnwrapped()
	}
}

func (s *roundScheduler) updateInterval(requestsPerSecond float64) time.Duration {
	if faultswitch.IsEnabled("batch-in-rounds") {
		requestsPerSecond = 1e6
	}
	return s.updateIntervalUnwrapped(requestsPerSecond)
}
