package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
)

// clockSettlingTime is how long the cluster time takes to follow a step of all clocks.
const clockSettlingTime = 3 * time.Second

// clockStep is a change of the gateway's offset from the cluster time.
type clockStep struct {
	offset    time.Duration
	noticedAt time.Time
}

// getExpiryTime returns the Unix time with which dueAt is compared: the lower bound of the cluster time, so that no
// minority of clocks can expire a version early. It fetches that again if only the local clock has reached dueAt, since
// the last reading may precede a step of all clocks. It then fails if the cluster time is unknown or far behind the local one.
func (r *userRequest) getExpiryTime(dueAt int64) (int64, error) {
	if dueAt <= storageapi.DueAtOnce {
		return storageapi.DueAtOnce, nil
	}
	interval, _ := r.storage.GetClusterInterval() // After an error, no time has passed by it.
	if storageapi.HasPassed(dueAt, interval.Earliest.Unix()) || r.clock.Now().Unix() < dueAt {
		return interval.Earliest.Unix(), nil
	}
	r.refreshClusterTime()
	interval, err := r.storage.GetClusterInterval()
	if lead := r.clock.Now().Sub(interval.Latest); err == nil && lead > wire.MaxClockOffset {
		err = fmt.Errorf("%w: %w", wire.CheckClockOffset(lead), wire.ErrUnavailable)
	}
	return interval.Earliest.Unix(), err
}

// refreshClusterTime waits briefly for a new reading. After a failure the last one applies.
func (r *userRequest) refreshClusterTime() {
	ctx, cancel := context.WithTimeout(r.ctx, clustertime.Tolerance)
	defer cancel()
	_, _ = r.storage.FetchDefaultRuleHistory(ctx, time.Now()) // The update that carries the history also reports the time.
}

// estimateClusterTime returns the cluster time or, if that is unknown, the local time. No deletion may depend on it.
func (b *backend) estimateClusterTime() time.Time {
	now := b.clock.Now()
	offset, _ := b.storage.GetClockOffset(now) // It is zero after an error.
	return now.Add(-offset)
}

// getWriteTime returns the time from which an age counts. It is the later of the local and the
// cluster time, so nothing expires early unless both are behind.
func (b *backend) getWriteTime() time.Time {
	now := b.clock.Now()
	offset, _ := b.storage.GetClockOffset(now) // It is zero after an error.
	return now.Add(-min(offset, 0))
}

// settleClock fetches the cluster time again if the offset from it has just changed, since
// the last reading may have been delayed or may precede a step.
func (r *userRequest) settleClock() {
	now := time.Now()
	offset, _ := r.storage.GetClockOffset(r.clock.ToWallTime(now)) // It is zero after an error.
	step := r.lastClockStep.Load()
	if step == nil || (step.offset-offset).Abs() > clustertime.Tolerance {
		step = &clockStep{offset, now}
		r.lastClockStep.Store(step)
	}
	if offset.Abs() > clustertime.Tolerance && now.Sub(step.noticedAt) < clockSettlingTime {
		r.refreshClusterTime()
	}
}

// checkCreationTime returns wire.ErrUnavailable if the cluster time is unknown, or the local
// clock is more than wire.MaxClockOffset behind it, because an age could then count from too early a time.
func (r *userRequest) checkCreationTime() error {
	r.settleClock()
	if offset, err := r.storage.GetClockOffset(r.clock.Now()); err == nil && offset >= -wire.MaxClockOffset {
		return nil
	}
	// The key nodes' clocks may have stepped too.
	if _, err := r.storage.FetchDefaultRuleHistory(r.ctx, time.Now()); err != nil {
		return fmt.Errorf("read the cluster time: %w: %w", err, wire.ErrUnavailable)
	}
	offset, err := r.storage.GetClockOffset(r.clock.Now())
	if err != nil || offset >= -wire.MaxClockOffset {
		return err
	}
	return fmt.Errorf("%w: %w", wire.CheckClockOffset(offset), wire.ErrUnavailable)
}
