// Package requests is the leader's side of erasure requests, schedules, holds and the
// event log. It builds commands and replies, and reaches Raft, the archive, storage
// nodes and the clock only through a Host, so that a simulation can run it.
package requests

import (
	"context"
	"encoding/hex"
	"fmt"
	"sync/atomic"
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
	// SetHolds is storageclient.Client.SetHolds with a timeout.
	SetHolds(ctx context.Context, users []wire.StorageID, isHeld bool, sequence uint64) []error
}

// Leader serves requests during one term. It is safe for concurrent use.
type Leader struct {
	Host     Host
	State    *state.State
	Unlocked *lookup.Unlocked

	// monotonicOffsetMillis turns Host.GetMonotonicTime into the time on which a majority last agreed closely. It is zero until then.
	monotonicOffsetMillis atomic.Int64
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
	if !hasTimestampSkew(now) {
		l.monotonicOffsetMillis.Store(now.PassedMillis - l.Host.GetMonotonicTime().Milliseconds())
	}
	return now, nil
}

// maxTimestampSkew is how far ahead of a majority the leader's clock may date a request. It exceeds the age of the members' reports.
const maxTimestampSkew = 10 * time.Second

// hasTimestampSkew reports whether the clocks of the majority differ by more than maxTimestampSkew.
func hasTimestampSkew(now schedule.AgreedTime) bool {
	return now.UpcomingMillis-now.PassedMillis > maxTimestampSkew.Milliseconds()
}

// getTimestampMillis returns the time for receipts, events and quotas: this node's, unless a majority shows that
// it is wrong. While the majority disagrees, it continues the last agreed time, or else takes the earliest.
func (l *Leader) getTimestampMillis() int64 {
	wallTime := l.Host.GetWallTime().UnixMilli()
	switch now, err := l.agreeOnTime(); {
	case err != nil:
	case hasTimestampSkew(now):
		continuedMillis := l.monotonicOffsetMillis.Load() + l.Host.GetMonotonicTime().Milliseconds()
		return min(max(continuedMillis, now.PassedMillis), now.UpcomingMillis)
	case now.GetOffset(wallTime) > maxTimestampSkew, now.GetOffset(wallTime).Abs() > wire.MaxClockOffset:
		return now.PassedMillis
	}
	return wallTime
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
