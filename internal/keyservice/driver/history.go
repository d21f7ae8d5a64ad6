package driver

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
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
