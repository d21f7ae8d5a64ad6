package driver

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
)

const reportPollInterval = 20 * time.Millisecond

// listWallTimes returns the current time of each member that has reported recently.
func (t *Term) listWallTimes() []time.Time { return t.Members.ListWallTimes(t.State.View()) }

// ListGatewayTimes returns the current time of each gateway that has recently renewed its lease.
func (t *Term) ListGatewayTimes() []time.Time {
	return t.gatewayClocks.ListRecentTimes(keyapi.DefaultLeaseDuration, t.replica.GetMonotonicTime())
}

// GetClusterInterval returns no reading until a majority has reported to this leader.
func (t *Term) GetClusterInterval() clustertime.Interval {
	view := t.State.View()
	return clustertime.Measure(t.Members.ListWallTimes(view), view.Majority(), t.replica.GetWallTime(), t.ListGatewayTimes())
}

// agreeOnTime fails until a majority has reported to this leader.
func (t *Term) agreeOnTime() (schedule.AgreedTime, error) {
	wallTimes, majority := t.listWallTimes(), t.State.View().Majority()
	interval := clustertime.Agree(wallTimes, majority)
	if interval.IsZero() {
		return schedule.AgreedTime{}, fmt.Errorf("%d key nodes have reported their clocks, expected %d: %w", len(wallTimes), majority, wire.ErrUnavailable)
	}
	return schedule.AgreedTime{PassedMillis: interval.Earliest.UnixMilli(), UpcomingMillis: interval.Latest.UnixMilli()}, nil
}

// agreeOnDelayStart is agreeOnTime followed by narrowDelayStart.
func (t *Term) agreeOnDelayStart() (schedule.AgreedTime, error) {
	now, err := t.agreeOnTime()
	if err != nil {
		return now, err
	}
	return t.narrowDelayStart(now)
}

// narrowDelayStart raises now.PassedMillis to the estimated time. It fails if a clock that is ahead may postpone
// the end of a delay by more than wire.MaxClockOffset, which no correction of that clock would undo.
func (t *Term) narrowDelayStart(now schedule.AgreedTime) (schedule.AgreedTime, error) {
	now.PassedMillis = min(max(t.getTimestampMillis(), now.PassedMillis), now.UpcomingMillis)
	if now.IsAmbiguous() {
		return now, fmt.Errorf("the time is %w, because the clocks of the reachable key nodes are between %s and %s", wire.ErrUnavailable,
			convertTime(now.PassedMillis).Format(time.RFC3339), convertTime(now.UpcomingMillis).Format(time.RFC3339))
	}
	return now, nil
}

// getTimestampMillis returns the time for receipts, events and quotas.
func (t *Term) getTimestampMillis() int64 {
	timestamp, _ := t.estimateTimestamp()
	return timestamp.UnixMilli()
}

// estimateTimestamp returns the estimate of the cluster time. It returns false if more reports are needed to confirm it.
func (t *Term) estimateTimestamp() (timestamp time.Time, isConfirmed bool) {
	own, gateways := t.replica.GetWallTime(), t.ListGatewayTimes()
	interval := clustertime.Measure(t.listWallTimes(), t.State.View().Majority(), own, gateways)
	switch {
	case !interval.Estimate.IsZero():
		return interval.Estimate, true
	case !interval.IsZero():
		return interval.Earliest, false
	case len(gateways) == 0:
		return own, false
	}
	median := clustertime.FindMedian(gateways)
	if own.Sub(median).Abs() <= clustertime.MaxSpread {
		return own, true
	}
	return median, false
}

// waitForTimestamp gives the members and gateways time to report to a new leader that cannot confirm its timestamps.
// If that is not enough, it refuses a gateway's request instead of misdating it, since that gateway reports soon.
func (t *Term) waitForTimestamp(ctx context.Context) error {
	for {
		if _, isConfirmed := t.estimateTimestamp(); isConfirmed {
			return nil
		}
		if !t.waitForFirstReports(ctx) {
			break
		}
	}
	// A gateway of release 0.5.0 reports no clock.
	if _, isFromGateway := wire.GetRequestIdentity(ctx); isFromGateway && t.State.View().Version >= wire.ClusterVersion5 {
		return fmt.Errorf("the time is %w until more key nodes or gateways have reported their clocks", wire.ErrUnavailable)
	}
	return nil
}

// waitForFirstReports waits briefly and returns true, unless every running member has had time to report.
func (t *Term) waitForFirstReports(ctx context.Context) bool {
	return t.Members.ExpectsFirstReports() && t.replica.Wait(ctx, reportPollInterval)
}

// convertTime maps zero to the zero time.
func convertTime(unixMillis int64) time.Time {
	if unixMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMillis).UTC()
}
