// Package requests is the leader's side of erasure requests, schedules, holds and the
// event log. It builds commands and replies, and reaches Raft, the archive, storage
// nodes and the clock only through a Host, so that a simulation can run it.
package requests

import (
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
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
	ListWallTimes() []time.Time
	// ListGatewayTimes does so for the gateways.
	ListGatewayTimes() []time.Time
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

	// retriedHoldPosition is the maxPosition of the last ConfirmHolds.
	retriedHoldPosition uint64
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
