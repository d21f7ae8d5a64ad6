package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/listing"
)

const (
	// clockTolerance is the offset up to which a gateway prefers its own clock, because the cluster
	// time lags by the latency of three messages.
	clockTolerance = time.Second
	// clockSettlingTime is how long the cluster time takes to follow a step of all clocks.
	clockSettlingTime = 3 * time.Second
)

// clockStep is a change of the gateway's offset from the cluster time.
type clockStep struct {
	offset    time.Duration
	noticedAt time.Time
}

// getTime returns the time by which versions expire and rules change: the cluster time, within clockTolerance.
// If that is unknown or over wire.MaxClockOffset behind, it returns the local time, which checkExpiryTime refuses.
func (b *backend) getTime() time.Time {
	now := b.clock.Now()
	offset, _ := b.storage.GetClockOffset(now) // It is zero after an error.
	if offset.Abs() <= clockTolerance || offset > wire.MaxClockOffset {
		return now
	}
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
	if step == nil || (step.offset-offset).Abs() > clockTolerance {
		step = &clockStep{offset, now}
		r.lastClockStep.Store(step)
	}
	if offset.Abs() > clockTolerance && now.Sub(step.noticedAt) < clockSettlingTime {
		ctx, cancel := context.WithTimeout(r.ctx, clockTolerance)
		defer cancel()
		_, _ = r.storage.FetchDefaultRuleHistory(ctx, now) // After a failure the last reading applies.
	}
}

// checkExpiryTime returns wire.ErrUnavailable if now, in Unix seconds, is more than
// wire.MaxClockOffset ahead of the cluster time, because live versions would count as expired.
func (r *userRequest) checkExpiryTime(now int64) error {
	return r.checkClockOffset(now, func(offset time.Duration) bool { return offset <= wire.MaxClockOffset })
}

// checkCreationTime returns wire.ErrUnavailable if the cluster time is unknown, or the local
// clock is more than wire.MaxClockOffset behind it.
func (r *userRequest) checkCreationTime() error {
	return r.checkClockOffset(r.clock.Now().Unix(), func(offset time.Duration) bool { return offset >= -wire.MaxClockOffset })
}

func (r *userRequest) checkClockOffset(now int64, isAcceptable func(time.Duration) bool) error {
	if offset, err := r.storage.GetClockOffset(time.Unix(now, 0)); err == nil && isAcceptable(offset) {
		return nil
	}
	// The key nodes' clocks may have stepped too. The update that carries the history also reports their time.
	if _, err := r.storage.FetchDefaultRuleHistory(r.ctx, time.Now()); err != nil {
		return fmt.Errorf("read the cluster time: %w: %w", err, wire.ErrUnavailable)
	}
	offset, err := r.storage.GetClockOffset(time.Unix(now, 0))
	if err != nil || isAcceptable(offset) {
		return err
	}
	return fmt.Errorf("%w: %w", wire.CheckClockOffset(offset), wire.ErrUnavailable)
}

// getListingTime returns the Unix time at which a listing hides expired entries. A clock that
// is ahead is an error only for uploads, and for a bucket that has or had lifecycle rules.
func (r *userRequest) getListingTime(view listing.View) (int64, error) {
	r.settleClock()
	now := r.getTime().Unix()
	offset, err := r.storage.GetClockOffset(time.Unix(now, 0))
	if err == nil && offset <= wire.MaxClockOffset {
		return now, nil
	}
	if _, err := r.loadConfig(); err != nil {
		return 0, err
	}
	rules, err := r.loadExpiryRules()
	if err != nil {
		return 0, err
	}
	hasHadRules := len(rules.rules) > 0 || len(rules.histories.Bucket) > 0 || len(rules.histories.Defaults) > 0
	if hasHadRules || view == listing.ViewUploads {
		return now, r.checkExpiryTime(now)
	}
	return r.limitToClusterTime(now), nil
}

// limitToClusterTime returns the earlier of now and the cluster time, or 0 if that is unknown.
func (r *userRequest) limitToClusterTime(now int64) int64 {
	offset, err := r.storage.GetClockOffset(time.Unix(now, 0))
	if err != nil {
		return 0
	}
	return now - int64(max(offset, 0)/time.Second)
}
