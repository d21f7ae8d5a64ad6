// Package requests is the leader's side of erasure requests, schedules, holds and the
// event log. It builds commands and replies, and reaches Raft, the archive, storage
// nodes and the clock only through a Host, so that a simulation can run it.
package requests

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/keyservice/timing"
)

// Host is the term in which a Leader runs.
type Host interface {
	timing.Clock
	// Propose returns the value of command once it is applied, or its rejection.
	Propose(ctx context.Context, command state.Command) (any, error)
	// WaitForPredecessor returns nil once no earlier leader can still release a key.
	WaitForPredecessor(ctx context.Context) error
	// ProposeErasures is Propose for a command that writes tombstones, which may have
	// to wait. It returns the subjects that the command skipped.
	ProposeErasures(ctx context.Context, command *state.RequestErasures) ([]wire.Subject, error)
	// GetArchivedSequence returns the sequence up to which the key archive is complete.
	GetArchivedSequence() uint64
	// WaitUntilArchived fails with wire.ErrUnavailable unless the key archive soon has
	// every applied command.
	WaitUntilArchived(ctx context.Context) error
	// WaitForGateways fails with wire.ErrOverloaded unless every gateway soon has applied the
	// revocation feed up to position, or has lost its lease.
	WaitForGateways(ctx context.Context, position uint64) error
	// ListWallTimes returns the current time of each member that has reported recently.
	ListWallTimes() []int64
	// WaitForFirstReports waits briefly and returns true, unless every running member has had time to report.
	WaitForFirstReports(ctx context.Context) bool
	// SetHolds is storageclient.Client.SetHolds with a timeout.
	SetHolds(ctx context.Context, users []wire.StorageID, isHeld bool, sequence uint64) []error
}

// Leader serves requests during one term. It is safe for concurrent use.
type Leader struct {
	Host     Host
	State    *state.State
	Unlocked *lookup.Unlocked
	// Clock outlasts the term.
	Clock *schedule.ClusterClock

	// retriedHoldPosition is the maxPosition of the last ConfirmHolds.
	retriedHoldPosition uint64
}

// agreeOnTime fails until a majority has reported to this leader.
func (l *Leader) agreeOnTime() (schedule.AgreedTime, error) {
	wallTimes, majority := l.Host.ListWallTimes(), l.State.View().Majority()
	now, isAgreed := schedule.AgreeOnTime(wallTimes, majority)
	if !isAgreed {
		return now, fmt.Errorf("%d key nodes have reported their clocks, expected %d: %w", len(wallTimes), majority, wire.ErrUnavailable)
	}
	return now, nil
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
	if now.PassedMillis = min(l.updateClock(now), now.UpcomingMillis); now.IsAmbiguous() {
		return now, fmt.Errorf("the time is %w, because the clocks of the reachable key nodes are between %s and %s", wire.ErrUnavailable,
			convertTime(now.PassedMillis).Format(time.RFC3339), convertTime(now.UpcomingMillis).Format(time.RFC3339))
	}
	return now, nil
}

// updateClock returns the estimated time, which Clock continues from then on.
func (l *Leader) updateClock(now schedule.AgreedTime) int64 {
	unixMillis, _ := l.Clock.EstimateMillis(now, l.Host.GetWallTime().UnixMilli(), l.Host.GetMonotonicTime())
	return unixMillis
}

// getTimestampMillis returns the time for receipts, events and quotas.
func (l *Leader) getTimestampMillis() int64 {
	unixMillis, _ := l.estimateTimestampMillis()
	return unixMillis
}

// estimateTimestampMillis returns this node's time, unless a majority or the last agreed time shows that it is
// wrong. It returns false if more reports are needed to confirm the result.
func (l *Leader) estimateTimestampMillis() (unixMillis int64, isConfirmed bool) {
	wallTime, monotonicTime := l.Host.GetWallTime().UnixMilli(), l.Host.GetMonotonicTime()
	now, err := l.agreeOnTime()
	if err != nil {
		continuedMillis := l.Clock.GetMillis(monotonicTime)
		if max(wallTime-continuedMillis, continuedMillis-wallTime) <= schedule.MaxClockSpread.Milliseconds() {
			return wallTime, true
		}
		return cmp.Or(continuedMillis, wallTime), false
	}
	estimateMillis, isKnown := l.Clock.EstimateMillis(now, wallTime, monotonicTime)
	if offset := now.GetOffset(wallTime); now.HasSpread() || offset > schedule.MaxClockSpread || offset < -wire.MaxClockOffset {
		return estimateMillis, isKnown
	}
	return wallTime, true
}

// waitForTimestamp gives the members time to report to a new leader that cannot confirm its timestamps.
func (l *Leader) waitForTimestamp(ctx context.Context) {
	for {
		if _, isConfirmed := l.estimateTimestampMillis(); isConfirmed || !l.Host.WaitForFirstReports(ctx) {
			return
		}
	}
}

func (l *Leader) requireVersion(operation string) error {
	return l.State.View().Version.Require(wire.ClusterVersion2, operation)
}

// convertTime maps zero to the zero time.
func convertTime(unixMillis int64) time.Time {
	if unixMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMillis).UTC()
}

func parseCursor(cursor string) (after wire.Subject, err error) {
	decoded, err := hex.DecodeString(cursor)
	if err != nil || (len(decoded) != 0 && len(decoded) != len(after)) {
		return after, fmt.Errorf("%.80q is not a cursor of schedules: %w", cursor, wire.ErrInvalid)
	}
	copy(after[:], decoded)
	return after, nil
}
