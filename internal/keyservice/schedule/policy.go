package schedule

import (
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// BucketDeletionDelay is the least time from a DeleteBucket to its erasure.
	BucketDeletionDelay = 8 * time.Hour
	// MaxMinimumDelay bounds the minimum delay, because a reduction takes as long as the old one.
	MaxMinimumDelay = 90 * 24 * time.Hour
	// MaxDelay bounds how far ahead an erasure can be scheduled.
	MaxDelay = 3650 * 24 * time.Hour
)

// ErrNoAgreedTime rejects a request that was built without the time, before a minimum delay was set.
var ErrNoAgreedTime = fmt.Errorf("the request predates the minimum erasure delay: %w", wire.ErrStale)

// AgreedTime is the bounds of a clustertime.Interval as commands store them, so that
// no minority of wrong clocks can start an erasure early.
type AgreedTime struct {
	// PassedMillis is a time that the clocks of a majority have reached. It ends delays.
	PassedMillis int64
	// UpcomingMillis is a time that the clocks of a majority have not passed. It starts delays.
	UpcomingMillis int64
}

// IsAmbiguous reports whether a wrong clock is among those that a majority needs, so that nothing shows which it is.
func (t AgreedTime) IsAmbiguous() bool {
	return t.UpcomingMillis-t.PassedMillis > wire.MaxClockOffset.Milliseconds()
}

// Policy is the least time from a request to its erasure.
type Policy struct {
	MinimumDelayMillis int64
	// ReducedDelayMillis replaces MinimumDelayMillis at ReductionAtMillis.
	ReducedDelayMillis, ReductionAtMillis int64
}

// SetMinimumDelay reports whether it changed the policy. A reduction takes effect
// only after the current delay, so that a stolen key gains no time by it.
func (p *Policy) SetMinimumDelay(delayMillis int64, now AgreedTime) (bool, error) {
	previous := *p
	switch {
	case delayMillis < 0 || delayMillis > MaxMinimumDelay.Milliseconds():
		return false, fmt.Errorf("minimum erasure delay of %d ms is not between 0 and %s: %w", delayMillis, MaxMinimumDelay, wire.ErrInvalid)
	case delayMillis >= p.MinimumDelayMillis:
		*p = Policy{MinimumDelayMillis: delayMillis}
	case p.ReductionAtMillis == 0 || delayMillis != p.ReducedDelayMillis:
		p.ReducedDelayMillis, p.ReductionAtMillis = delayMillis, now.UpcomingMillis+p.MinimumDelayMillis
	}
	return *p != previous, nil
}

// IsReductionDue reports whether ReducedDelayMillis may take effect.
func (p Policy) IsReductionDue(now AgreedTime) bool {
	return p.ReductionAtMillis != 0 && p.ReductionAtMillis <= now.PassedMillis
}

// Timing is when a caller asks for an erasure to start.
type Timing struct {
	NotBeforeMillis int64
	// Closure is as in Request.
	Closure uint64
}

// NeedsAgreedTime reports whether GetDueMillis depends on the time.
func (p Policy) NeedsAgreedTime(timing Timing) bool {
	return p.MinimumDelayMillis != 0 || timing != Timing{}
}

// GetDelayMillis returns the least time from a request with timing to its erasure.
func (p Policy) GetDelayMillis(timing Timing) int64 {
	if timing.Closure != 0 {
		return max(p.MinimumDelayMillis, BucketDeletionDelay.Milliseconds())
	}
	return p.MinimumDelayMillis
}

// GetDueMillis returns when a request with timing is due, or zero if it is due at once.
// It fails with ErrNoAgreedTime if it needs now, and that is zero.
func (p Policy) GetDueMillis(timing Timing, now AgreedTime) (int64, error) {
	switch delayMillis := p.GetDelayMillis(timing); {
	case !p.NeedsAgreedTime(timing):
		return 0, nil
	case now == AgreedTime{}:
		return 0, ErrNoAgreedTime
	case timing.NotBeforeMillis > now.UpcomingMillis+MaxDelay.Milliseconds():
		return 0, fmt.Errorf("not_before is more than %d days ahead: %w", MaxDelay/(24*time.Hour), wire.ErrInvalid)
	case delayMillis != 0:
		return max(timing.NotBeforeMillis, now.UpcomingMillis+delayMillis), nil
	case timing.NotBeforeMillis > now.PassedMillis:
		return timing.NotBeforeMillis, nil
	}
	return 0, nil
}

// Summary holds the policy and counts the records. The order of its fields is a disk format.
type Summary struct {
	Policy
	ScheduledCount, HeldCount, UnconfirmedHoldCount uint64
	// Of the DeferredTotal users that were ever scheduled, StartedTotal were then erased.
	DeferredTotal, StartedTotal uint64
}

// HasActiveRecords reports whether Record.IsActive holds for any record.
func (s *Summary) HasActiveRecords() bool {
	return s.ScheduledCount+s.HeldCount+s.UnconfirmedHoldCount > 0
}

// CountChange accounts for a record that changed from before to after.
func (s *Summary) CountChange(before, after *Record) {
	adjustCount(&s.ScheduledCount, before.IsScheduled(), after.IsScheduled())
	adjustCount(&s.HeldCount, before.IsHeld(), after.IsHeld())
	adjustCount(&s.UnconfirmedHoldCount, before.HasUnconfirmedHold(), after.HasUnconfirmedHold())
	if !before.IsScheduled() && after.IsScheduled() {
		s.DeferredTotal++
	} else if before.IsScheduled() && after.IsStarted {
		s.StartedTotal++
	}
}

func adjustCount(count *uint64, wasCounted, isCounted bool) {
	if isCounted && !wasCounted {
		*count++
	} else if wasCounted && !isCounted {
		*count--
	}
}
