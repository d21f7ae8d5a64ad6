package keyservice

import (
	"cmp"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// userIndexTimeout is how long a call waits for the user index. The leader continues to extend it afterwards.
const userIndexTimeout = 5 * time.Second

const (
	// From defaultMinIndexedUserCount users on, the leader builds the user index unasked. A smaller one takes less than userIndexTimeout.
	defaultMinIndexedUserCount = 200_000
	// It checks for unindexed users after each userIndexIdleInterval, and pauses for userIndexStepInterval between two steps.
	userIndexIdleInterval, userIndexStepInterval = 5 * time.Second, 200 * time.Millisecond
)

// maintainUserIndex indexes the users that a large cluster created below wire.ClusterVersion6, so that no request waits long for them.
func (t *term) maintainUserIndex() {
	for delay := userIndexIdleInterval; wait.Sleep(t.ctx, delay) == nil; {
		delay = userIndexIdleInterval
		view := t.state.View()
		isLarge := view.UserCount >= cmp.Or(t.minIndexedUserCount, defaultMinIndexedUserCount)
		if !isLarge || view.Version < wire.ClusterVersion6 || view.CountIndexedChunks() == view.ListingChunkCount || t.logic.CheckHistory() != nil {
			continue
		}
		// One step covers many chunks. After an error, the next attempt or a request repeats it.
		if t.proposeIndexSteps(view.CountIndexedChunks()+1) == nil {
			delay = userIndexStepInterval
		}
	}
}

// findUserIDs answers keyclient.Client.FindUserIDs.
func (c leaderCall) findUserIDs(storageIDs keyapi.StorageIDs) ([]string, error) {
	if len(storageIDs) > keyapi.MaxBatchUserCount {
		return nil, fmt.Errorf("%d storage IDs exceed the limit of %d: %w", len(storageIDs), keyapi.MaxBatchUserCount, wire.ErrInvalid)
	}
	// A key service that may be rolled back would take a live user for an erased one.
	if err := c.logic.CheckHistory(); err != nil {
		return nil, err
	}
	view := c.state.View()
	userIDs, err := c.unlocked.FindUserIDs(storageIDs)
	isComplete := len(storageIDs) > 0 && len(userIDs) == len(storageIDs)
	if err != nil || isComplete || view.CountIndexedChunks() == view.ListingChunkCount {
		return userIDs, err
	}
	if err := c.waitForUserIndex(view.ListingChunkCount); err != nil {
		return nil, err
	}
	return c.unlocked.FindUserIDs(storageIDs)
}

// waitForUserIndex returns nil once the user index covers chunkCount chunks of the listing.
func (c leaderCall) waitForUserIndex(chunkCount uint64) error {
	timeout := time.NewTimer(userIndexTimeout)
	defer timeout.Stop()
	for c.state.View().CountIndexedChunks() < chunkCount {
		select {
		case result := <-c.extendUserIndex(chunkCount):
			if result.Err != nil {
				return result.Err
			}
		case <-timeout.C:
			percentage := 100 * c.state.View().CountIndexedChunks() / chunkCount
			return fmt.Errorf("the user index is %d%% built, and until it is complete the feed is %w", percentage, wire.ErrUnavailable)
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
	}
	return nil
}

// extendUserIndex joins the running extension, or starts one up to chunkCount that outlasts the call.
func (t *term) extendUserIndex(chunkCount uint64) <-chan singleflight.Result {
	return t.userIndexBuilder.DoChan("", func() (any, error) {
		result := make(chan error, 1)
		// The term keeps its keys until the task has ended.
		t.logic.Go(func() { result <- t.proposeIndexSteps(chunkCount) })
		select {
		case err := <-result:
			return nil, err
		case <-t.ctx.Done():
			return nil, t.ctx.Err()
		}
	})
}

func (t *term) proposeIndexSteps(chunkCount uint64) error {
	if version := t.state.View().Version; version < wire.ClusterVersion5 {
		return fmt.Errorf("the key service is at cluster version %d, so the user index is %w", version, wire.ErrUnavailable)
	}
	for t.state.View().CountIndexedChunks() < chunkCount {
		step, err := t.unlocked.BuildIndexStep()
		if err != nil || step == nil {
			return err
		}
		if _, err := t.logic.Propose(t.ctx, step); err != nil {
			return err
		}
	}
	return nil
}
