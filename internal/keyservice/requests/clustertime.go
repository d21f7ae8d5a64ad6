package requests

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
)

// agreeOnTime fails until a majority has reported to this leader.
func (l *Leader) agreeOnTime() (schedule.AgreedTime, error) {
	wallTimes, majority := l.Host.ListWallTimes(), l.State.View().Majority()
	interval := clustertime.Agree(wallTimes, majority)
	if interval.IsZero() {
		return schedule.AgreedTime{}, fmt.Errorf("%d key nodes have reported their clocks, expected %d: %w", len(wallTimes), majority, wire.ErrUnavailable)
	}
	return schedule.AgreedTime{PassedMillis: interval.Earliest.UnixMilli(), UpcomingMillis: interval.Latest.UnixMilli()}, nil
}

// agreeOnDelayStart is agreeOnTime followed by narrowDelayStart.
func (l *Leader) agreeOnDelayStart() (schedule.AgreedTime, error) {
	now, err := l.agreeOnTime()
	if err != nil {
		return now, err
	}
	return l.narrowDelayStart(now)
}

// narrowDelayStart raises now.PassedMillis to the estimated time. It fails if a clock that is ahead may postpone
// the end of a delay by more than wire.MaxClockOffset, which no correction of that clock would undo.
func (l *Leader) narrowDelayStart(now schedule.AgreedTime) (schedule.AgreedTime, error) {
	now.PassedMillis = min(max(l.getTimestampMillis(), now.PassedMillis), now.UpcomingMillis)
	if now.IsAmbiguous() {
		return now, fmt.Errorf("the time is %w, because the clocks of the reachable key nodes are between %s and %s", wire.ErrUnavailable,
			convertTime(now.PassedMillis).Format(time.RFC3339), convertTime(now.UpcomingMillis).Format(time.RFC3339))
	}
	return now, nil
}

// getTimestampMillis returns the time for receipts, events and quotas.
func (l *Leader) getTimestampMillis() int64 {
	timestamp, _ := l.estimateTimestamp()
	return timestamp.UnixMilli()
}

// estimateTimestamp returns the estimate of the cluster time. It returns false if more reports are needed to confirm it.
func (l *Leader) estimateTimestamp() (timestamp time.Time, isConfirmed bool) {
	own, gateways := l.Host.GetWallTime(), l.Host.ListGatewayTimes()
	interval := clustertime.Measure(l.Host.ListWallTimes(), l.State.View().Majority(), own, gateways)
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
func (l *Leader) waitForTimestamp(ctx context.Context) error {
	for {
		if _, isConfirmed := l.estimateTimestamp(); isConfirmed {
			return nil
		}
		if !l.Host.WaitForFirstReports(ctx) {
			break
		}
	}
	// A gateway of release 0.5.0 reports no clock.
	if _, isFromGateway := wire.GetRequestIdentity(ctx); isFromGateway && l.State.View().Version >= wire.ClusterVersion5 {
		return fmt.Errorf("the time is %w until more key nodes or gateways have reported their clocks", wire.ErrUnavailable)
	}
	return nil
}
