package driver

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

var errUnverifiedHistory = fmt.Errorf("every key node has restarted, and the key archive has not yet shown that their data directories are current; "+
	"mount the repository or, if it is lost, run 'shredstore key-service confirm-archive': %w", wire.ErrUnavailable)

// CheckHistory fails with wire.ErrUnavailable unless Replica.IsHistoryVerified is set. Until then the state
// may lack users, cancellations and holds, so t must not start an erasure, create a user, or call one unknown.
func (t *Term) CheckHistory() error {
	if !t.replica.IsHistoryVerified.Load() {
		return errUnverifiedHistory
	}
	return nil
}

// acceptVerifiedMark sets Replica.IsHistoryVerified if the state's history contains mark, a voter's
// erasure.Report.VerifiedMark. A node that is elected right after its restart has had no leader to learn it from.
func (t *Term) acceptVerifiedMark(mark state.Mark) {
	if mark.Sequence == 0 || t.CheckHistory() == nil {
		return
	}
	stored, isStored, err := t.State.GetMark(mark.Sequence)
	t.reportProblem("compare histories", err)
	if mark == t.State.View().Mark || (isStored && mark == stored) {
		t.replica.IsHistoryVerified.Store(true)
	}
}
