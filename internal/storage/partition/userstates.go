package partition

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	userStateTimeout = 10 * time.Second
	// After a failure, a leader compares again after maxMaintenancePeriod, and a follower after this delay.
	followerComparisonDelay = 5 * time.Second
	// userStateResignation is how long a leader whose lease has ended avoids leadership.
	userStateResignation = time.Minute
)

// UserStateSource is keyclient.Client.
type UserStateSource interface {
	ListUserStates(ctx context.Context, query keyapi.UserStateQuery) (keyapi.UserStatePage, error)
}

func (s *Server) canListUserStates() bool {
	return s.config.UserStates != nil && s.config.Endpoint.GetClusterVersion() >= wire.ClusterVersion6
}

func (s *Server) requestUserStateComparisons() {
	select {
	case s.comparisonRequests <- struct{}{}:
	default:
	}
}

// runUserStateComparisons starts each comparison that is due.
func (s *Server) runUserStateComparisons() {
	for ticks := time.Tick(maxMaintenancePeriod); ; {
		for _, r := range s.listRunningReplicas() {
			now := time.Now()
			if !s.canListUserStates() {
				r.userStates.recordComparison(now, true) // An upgrade must not close the gate.
			} else if _, hasState := r.partition.GetDescriptor(); r.userStates.startComparison(now, hasState) {
				s.background.Go(r.runDueComparison)
			}
			if r.userStates.shouldResign(now) {
				r.group.Resign(userStateResignation)
			}
		}
		select {
		case <-ticks:
		case <-s.comparisonRequests:
		case <-s.ctx.Done():
			return
		}
	}
}

func (r *replica) runDueComparison() {
	err := r.compareUserStates()
	if r.isLeader.Load() {
		r.logFailure("fetch the missing fences and holds", err)
	}
	if isDue := r.userStates.finishComparison(time.Now(), err != nil); isDue {
		r.server.requestUserStateComparisons()
	}
}

// compareUserStates returns nil once the replica has every fence and hold that the key service lists for its range.
func (r *replica) compareUserStates() error {
	startedAt, includesConfirmedHolds := time.Now(), r.userStates.getProgress().mayLackConfirmedHolds
	err := r.fetchUserStates(keyapi.UserStateQuery{IncludesConfirmedHolds: includesConfirmedHolds})
	if err == nil {
		r.userStates.recordComparison(startedAt, includesConfirmedHolds)
	}
	return err
}

// fetchUserStates commits each page of query for the replica's range.
func (r *replica) fetchUserStates(query keyapi.UserStateQuery) error {
	descriptor, _ := r.partition.GetDescriptor()
	for query.Users = descriptor.Range; ; {
		page, err := r.fetchUserStatePage(r.ctx, query)
		if err == nil {
			err = r.commitUserStates(page)
		}
		if query.Users.Start = page.Next; err != nil || page.Next == (wire.StorageID{}) {
			return err
		}
	}
}

func (r *replica) fetchUserStatePage(ctx context.Context, query keyapi.UserStateQuery) (keyapi.UserStatePage, error) {
	ctx, cancel := context.WithTimeout(ctx, userStateTimeout)
	defer cancel()
	return r.server.config.UserStates.ListUserStates(ctx, query)
}

// commitUserStates commits those states of page that the replica lacks. That fails on a follower.
func (r *replica) commitUserStates(page keyapi.UserStatePage) error {
	var commands []storageapi.Command
	descriptor, _ := r.partition.GetDescriptor()
	addMissing := func(users keyapi.StorageIDs, kind storageapi.CommandKind, sequence uint64) {
		for _, user := range users {
			if !descriptor.Range.Contains(user) {
				continue
			}
			state := r.partition.GetUser(user)
			if !state.IsFenced() && (kind == storageapi.CommandFence || state.IsHeld() != (kind == storageapi.CommandSetHold)) {
				commands = append(commands, storageapi.Command{Kind: kind, Commit: storageapi.Commit{User: user}, Argument: sequence})
			}
		}
	}
	addMissing(page.Fenced, storageapi.CommandFence, 0)
	addMissing(page.Held, storageapi.CommandSetHold, page.Sequence)
	addMissing(page.Released, storageapi.CommandReleaseHold, page.Sequence)
	for batch := range slices.Chunk(commands, storageapi.MaxBatchCommands) {
		if err := r.commitCommands(batch); err != nil {
			return fmt.Errorf("commit %d fences and holds: %w", len(commands), err)
		}
	}
	return nil
}

// reapplyFences reads the erased users of each partition whose leader may have lost an acknowledged fence.
func (s *Server) reapplyFences(now time.Time) {
	for _, r := range s.listRunningReplicas() {
		if !r.isLeader.Load() || !r.userStates.getProgress().mayLackConfirmedFences || !s.canListUserStates() {
			continue
		}
		if r.fetchUserStates(keyapi.UserStateQuery{ListsAllFences: true}) == nil { // The next period repeats a failed fetch.
			r.userStates.recordFenceScan(now)
		}
	}
}
