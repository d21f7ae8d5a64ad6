package driver

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// archiveTimeout ends one attempt of the client, so that its error says why the archive is behind.
const archiveTimeout = 5 * time.Second

var errUnverifiedHistory = fmt.Errorf("every key node has restarted, and the key archive has not yet shown that their data directories are current; "+
	"mount the repository and start the storage nodes or, if the repository is lost, run 'shredstore key-service confirm-archive': %w", wire.ErrUnavailable)

// CheckHistory fails with wire.ErrUnavailable while the state may lack users, requests, cancellations and
// holds. Until then t must not create a user, call one unknown, describe a schedule or start an erasure.
func (t *Term) CheckHistory() error {
	if !t.replica.IsHistoryVerified.Load() {
		return errUnverifiedHistory
	}
	return nil
}

// acceptVerifiedMark sets Replica.IsHistoryVerified if the state's history contains mark, a voter's
// erasure.Report.VerifiedMark. A node that is elected right after its restart has had no leader to learn it from.
func (t *Term) acceptVerifiedMark(mark state.HistoryPosition) {
	if mark.Sequence == 0 || t.replica.IsHistoryVerified.Load() {
		return
	}
	stored, isStored, err := t.State.GetMark(mark.Sequence)
	t.reportProblem("compare histories", err)
	if mark == t.State.View().Mark || (isStored && mark == stored) {
		t.replica.IsHistoryVerified.Store(true)
	}
}

// WaitUntilArchived fails with wire.ErrUnavailable unless the key archive soon has every applied command.
func (t *Term) WaitUntilArchived(ctx context.Context) error {
	if err := t.Services.WaitForArchive(ctx, t.State.View().Mark.Sequence, archiveTimeout); err != nil {
		return fmt.Errorf("the change is in force, but a recovery would lose it, because %w", err)
	}
	if err := t.Members.CheckStoredShares(t.State.View()); err != nil {
		return fmt.Errorf("the change is in force, but a crash would lose it: %w", err)
	}
	return nil
}
