package driver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// archiveTimeout ends one attempt of the client, so that its error says why the archive is behind.
const archiveTimeout = 5 * time.Second

var errUnverifiedHistory = fmt.Errorf("key nodes have restarted, and neither the key archive nor two of its mirrors have shown that their data directories "+
	"are current; mount the repository and start the storage nodes or, if they are lost, run 'shredstore key-service confirm-archive': %w", wire.ErrUnavailable)

// historyVerification is a term's knowledge that the state has every acknowledged command. A voter that has restarted may
// be on an old disk, and may then elect a leader that lacks some. So each term verifies its history again: either a majority
// of voters with Replica.IsHistoryVerified shares it, or the Services find that the copies of the key archive agree with it.
type historyVerification struct {
	isVerified atomic.Bool
	// pendingQueryCount counts the unfinished calls of Network.QueryVerifiedMark.
	pendingQueryCount atomic.Int64
	// changed covers both.
	changed Signal

	mutex sync.Mutex
	// voters have a verified mark that the state's history contains.
	voters []wire.ReplicaID
}

// CheckHistory fails with wire.ErrUnavailable while the state may lack users, requests, cancellations and
// holds. Until then t must not create a user, call one unknown, describe a schedule or start an erasure.
func (t *Term) CheckHistory() error {
	if !t.history.isVerified.Load() || len(t.State.View().Archive.DivergedMirrors) > 0 {
		return errUnverifiedHistory
	}
	return nil
}

// MarkHistoryVerified records that the state has every acknowledged command.
func (t *Term) MarkHistoryVerified() {
	t.replica.IsHistoryVerified.Store(true)
	if !t.history.isVerified.Swap(true) {
		t.history.changed.Broadcast()
	}
}

// GetVerifiedMark returns the end of the replica's history, or zero unless IsHistoryVerified is set.
func (r *Replica) GetVerifiedMark() state.HistoryPosition {
	if !r.IsHistoryVerified.Load() {
		return state.HistoryPosition{}
	}
	return r.Group.GetState().View().Mark
}

// queryVerifiedMarks returns at once. It spares a new leader the wait for the voters' next reports.
func (t *Term) queryVerifiedMarks() {
	status := t.replica.Group.GetStatus()
	t.acceptVerifiedMark(status.Replica, t.replica.GetVerifiedMark())
	for _, voter := range status.Voters {
		if voter == status.Replica {
			continue
		}
		t.history.pendingQueryCount.Add(1)
		t.Go(func() {
			t.acceptVerifiedMark(voter, t.replica.Network.QueryVerifiedMark(t.Context, voter))
			t.history.pendingQueryCount.Add(-1)
			t.history.changed.Broadcast()
		})
	}
}

// waitForVerifiedMarks returns false if the term ends first.
func (t *Term) waitForVerifiedMarks() bool {
	return t.history.changed.WaitUntil(t.Context, t.replica, NoTimeout, func() bool {
		return t.history.isVerified.Load() || t.history.pendingQueryCount.Load() == 0
	})
}

// acceptVerifiedMark counts voter if the state's history contains mark, its result of Replica.GetVerifiedMark.
func (t *Term) acceptVerifiedMark(voter wire.ReplicaID, mark state.HistoryPosition) {
	if mark.Sequence == 0 || t.history.isVerified.Load() {
		return
	}
	view, voters := t.State.View(), t.replica.Group.GetStatus().Voters
	stored, isStored, err := t.State.GetMark(mark.Sequence)
	t.reportProblem("compare histories", err)
	if isInHistory := mark == view.Mark || (isStored && mark == stored); !isInHistory || !slices.Contains(voters, voter) {
		return
	}
	t.history.mutex.Lock()
	defer t.history.mutex.Unlock()
	if !slices.Contains(t.history.voters, voter) {
		t.history.voters = append(t.history.voters, voter)
	}
	// Release 0.5.0 has no mirrors, so one voter must suffice for its upgrade during an outage of the repository.
	if len(t.history.voters) > len(voters)/2 || len(view.Archive.Mirrors.Nodes) == 0 {
		t.MarkHistoryVerified()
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
