package userdata

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
)

// GetExpiryTime returns the Unix time to compare dueAt with. That is the lower bound of the cluster time, so a
// minority of wrong clocks cannot expire a version early. If only the local clock has reached dueAt, it fetches the
// cluster time again, because all clocks may have stepped since the last reading. It then fails if the cluster time
// is unknown, or more than wire.MaxClockOffset behind the local clock.
func (r *Request) GetExpiryTime(dueAt int64) (int64, error) {
	if dueAt <= storageapi.DueAtOnce {
		return storageapi.DueAtOnce, nil
	}
	interval, _ := r.Storage.GetClusterInterval() // After an error, no time has passed by it.
	if storageapi.HasPassed(dueAt, interval.Earliest.Unix()) || r.Clock.Now().Unix() < dueAt {
		return interval.Earliest.Unix(), nil
	}
	r.refreshClusterTime()
	interval, err := r.Storage.GetClusterInterval()
	if lead := r.Clock.Now().Sub(interval.Latest); err == nil && lead > wire.MaxClockOffset {
		err = fmt.Errorf("%w: %w", wire.CheckClockOffset(lead), wire.ErrUnavailable)
	}
	return interval.Earliest.Unix(), err
}

// refreshClusterTime waits briefly for a new reading. After a failure the last one applies.
func (r *Request) refreshClusterTime() {
	ctx, cancel := context.WithTimeout(r.Context, clustertime.Tolerance)
	defer cancel()
	_, _ = r.Storage.FetchDefaultRuleHistory(ctx, time.Now()) // The update that carries the history also reports the time.
}

// RefreshTimeAfterClockStep fetches the cluster time again if the local clock's offset from it has changed within
// clockSettlingTime. Such an offset may only mean that the last reading was delayed, or preceded a step of all
// clocks.
func (r *Request) RefreshTimeAfterClockStep() {
	now := time.Now()
	offset, _ := r.Storage.GetClockOffset(r.Clock.ToWallTime(now)) // It is zero after an error.
	step := r.lastClockStep.Load()
	if step == nil || (step.offset-offset).Abs() > clustertime.Tolerance {
		step = &clockStep{offset, now}
		r.lastClockStep.Store(step)
	}
	if offset.Abs() > clustertime.Tolerance && now.Sub(step.noticedAt) < clockSettlingTime {
		r.refreshClusterTime()
	}
}

// CheckCreationTime returns wire.ErrUnavailable if the cluster time is unknown, or the local
// clock is more than wire.MaxClockOffset behind it, because an age could then count from too early a time.
func (r *Request) CheckCreationTime() error {
	r.RefreshTimeAfterClockStep()
	if offset, err := r.Storage.GetClockOffset(r.Clock.Now()); err == nil && offset >= -wire.MaxClockOffset {
		return nil
	}
	// The key nodes' clocks may have stepped too.
	if _, err := r.Storage.FetchDefaultRuleHistory(r.Context, time.Now()); err != nil {
		return fmt.Errorf("read the cluster time: %w: %w", err, wire.ErrUnavailable)
	}
	offset, err := r.Storage.GetClockOffset(r.Clock.Now())
	if err != nil || offset >= -wire.MaxClockOffset {
		return err
	}
	return fmt.Errorf("%w: %w", wire.CheckClockOffset(offset), wire.ErrUnavailable)
}

// clockSettlingTime is how long the cluster time takes to follow a step of all clocks.
const clockSettlingTime = 3 * time.Second

// clockStep is a change of the gateway's offset from the cluster time.
type clockStep struct {
	offset    time.Duration
	noticedAt time.Time
}
