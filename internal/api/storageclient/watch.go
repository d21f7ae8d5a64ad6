package storageclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// failedWatchDelay keeps a node that is not the leader from being asked in a tight loop.
const failedWatchDelay = 50 * time.Millisecond

// watch is one call of storageapi.MethodWatchUser. It lasts until its first waiter's deadline, or until its last waiter leaves.
type watch struct {
	since  storageapi.Stamp
	cancel context.CancelFunc
	// waiterCount requires the mutex of the watchTable.
	waiterCount int
	// ended is closed when the call has returned. refusal is then nil or wire.ErrOverloaded.
	ended   chan struct{}
	refusal error
}

// watchTable holds at most one watch for each user, however many requests wait for that user.
type watchTable struct {
	mutex  sync.Mutex
	byUser map[wire.StorageID]*watch
}

// WatchUser returns nil once user may have a change after since, the Position of a page. It also does after a change
// of the partition's leader, after most errors, and within storageapi.WatchLifetime. It fails when ctx ends, and
// with wire.ErrOverloaded if the leader has too many watches.
func (c *Client) WatchUser(ctx context.Context, user wire.StorageID, since storageapi.Stamp) error {
	joined := c.joinWatch(ctx, user, since)
	if joined == nil {
		return nil
	}
	defer c.watches.leaveWatch(user, joined)
	select {
	case <-joined.ended:
		return joined.refusal
	case <-ctx.Done():
		return ctx.Err()
	}
}

// joinWatch returns nil if the running watch would miss a change after since. The caller's next scan passes that change.
func (c *Client) joinWatch(ctx context.Context, user wire.StorageID, since storageapi.Stamp) *watch {
	table := &c.watches
	table.mutex.Lock()
	defer table.mutex.Unlock()
	joined := table.byUser[user]
	if joined == nil || joined.since.Incarnation != since.Incarnation {
		lifetime := storageapi.WatchLifetime
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			lifetime = min(lifetime, time.Until(deadline))
		}
		callContext, cancel := context.WithTimeout(context.Background(), lifetime)
		if joined = (&watch{since: since, cancel: cancel, ended: make(chan struct{})}); table.byUser == nil {
			table.byUser = make(map[wire.StorageID]*watch)
		}
		table.byUser[user] = joined
		go c.runWatch(callContext, user, joined)
	} else if joined.since.Compare(since) > 0 {
		return nil
	}
	joined.waiterCount++
	return joined
}

func (t *watchTable) leaveWatch(user wire.StorageID, left *watch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if left.waiterCount--; left.waiterCount == 0 {
		left.cancel()
		t.removeWatchLocked(user, left)
	}
}

func (t *watchTable) removeWatchLocked(user wire.StorageID, removed *watch) {
	if t.byUser[user] == removed {
		delete(t.byUser, user)
	}
}

// runWatch does not look for the leader, because the scan that follows a failure does.
func (c *Client) runWatch(ctx context.Context, user wire.StorageID, running *watch) {
	r, scan := c.getUserRoute(user), storageapi.ChangeScan{User: user, Since: running.since}
	node, request := r.selectNode(), scan.Append(storageapi.AppendPartition(nil, r.partition))
	_, err := c.endpoint.Call(ctx, node, transport.LaneDefault, storageapi.MethodWatchUser, request)
	deadline, _ := ctx.Deadline()
	switch {
	case err == nil:
	case errors.Is(err, wire.ErrOverloaded):
		running.refusal = err
	case ctx.Err() == nil:
		_ = wait.Sleep(ctx, failedWatchDelay) // Without a waiter, nobody asks again.
	case time.Until(deadline) > failedWatchDelay && c.endpoint.GetClusterVersion() >= wire.ClusterVersion6:
		_ = c.endpoint.Send(node, transport.LaneDefault, storageapi.MethodWatchUser, request) // Otherwise the watch lasts until deadline.
	}
	c.watches.mutex.Lock()
	defer c.watches.mutex.Unlock()
	c.watches.removeWatchLocked(user, running)
	close(running.ended)
}
