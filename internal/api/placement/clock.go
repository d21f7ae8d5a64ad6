package placement

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
	"github.com/harbornote/shredstore/internal/sys/clock"
)

var errNoClusterTime = fmt.Errorf("the controller has not reported the time of a majority of the key nodes: %w", wire.ErrUnavailable)

// GetClock returns this node's clock.
func (w *Watcher) GetClock() *clock.Clock { return w.config.Endpoint.GetClock() }

// GetClusterInterval returns the cluster time. It always has an Estimate, which is this node's time within the bounds
// unless the key service has one. A static watcher returns the local time.
func (w *Watcher) GetClusterInterval() (clustertime.Interval, error) {
	if w.client == nil {
		return clustertime.NewPoint(w.GetClock().Now()), nil
	}
	interval := w.clusterClock.GetInterval()
	if interval.IsZero() {
		return interval, errNoClusterTime
	}
	if interval.Estimate.IsZero() {
		interval.Estimate = interval.Clamp(w.GetClock().Now())
	}
	return interval, nil
}

// GetClusterTime returns the Estimate of GetClusterInterval. No deletion may depend on it.
func (w *Watcher) GetClusterTime() (time.Time, error) {
	interval, err := w.GetClusterInterval()
	return interval.Estimate, err
}

// GetClockOffset returns how far now is ahead of GetClusterTime.
func (w *Watcher) GetClockOffset(now time.Time) (time.Duration, error) {
	clusterTime, err := w.GetClusterTime()
	if err != nil {
		return 0, err
	}
	return now.Sub(clusterTime), nil
}

// CheckClock returns an error unless this node's wall clock is close to GetClusterTime.
func (w *Watcher) CheckClock() error {
	offset, err := w.GetClockOffset(w.GetClock().Now())
	if err != nil {
		return err
	}
	return wire.CheckClockOffset(offset)
}

// outlierDelay exceeds the time in which every gateway reports a step of the key nodes' clocks, or of all clocks.
const outlierDelay = 5 * time.Second

// outlierState follows Update.IsClockOutlier.
type outlierState struct {
	// since is the time of the first of the consecutive updates that had it set.
	since       time.Time
	isConfirmed atomic.Bool
}

// recordUpdate must not be called concurrently.
func (s *outlierState) recordUpdate(isOutlier bool, requestedAt time.Time) {
	if !isOutlier {
		s.since = time.Time{}
	} else if s.since.IsZero() {
		s.since = requestedAt
	}
	s.isConfirmed.Store(isOutlier && requestedAt.Sub(s.since) >= outlierDelay)
}

// IsClockOutlier reports whether Update.IsClockOutlier has lasted for outlierDelay, and this node's clock is still wrong.
func (w *Watcher) IsClockOutlier() bool {
	return w.clockOutlier.isConfirmed.Load() && w.CheckClock() != nil
}
