package storageclient

import (
	"context"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// failedWatchDelay keeps a leader that refuses watches from being asked in a tight loop.
const failedWatchDelay = 50 * time.Millisecond

// ScanChanges returns one page of objects, whose Position is zero only if it has expired. It needs wire.ClusterVersion5.
// To follow a user's changes, give the Position of the first page of a pass as Since on every page of the next pass.
func (c *Client) ScanChanges(ctx context.Context, scan storageapi.ChangeScan, record *stages.Record) (_ storageapi.ChangePage, err error) {
	ticket, err := c.getUserRoute(scan.User).admitRequest(ctx, classScan, scan.User, 0, record)
	if err != nil {
		return storageapi.ChangePage{}, err
	}
	defer func() { ticket.Release(err) }()
	// Most scans for changes have a small reply, which can share the packets of other requests.
	lane := transport.LaneDefault
	if scan.Since.IsZero() || len(scan.After) > 0 {
		lane = transport.LaneBulk
	}
	for {
		record.EndStage(stages.Gateway)
		reply, err := c.readUserOnLane(ctx, lane, scan.User, storageapi.MethodScanChanges, scan.Append(nil))
		if err != nil {
			c.getUserRoute(scan.User).recordFailedWait(record, err)
			return storageapi.ChangePage{}, err
		}
		record.EndCall(c.getUserRoute(scan.User).partition, &reply.call)
		page, err := storageapi.DecodeChangePage(reply.body)
		if err != nil || page.IsExpired || !page.Position.IsZero() {
			return page, err
		}
		// The partition has had no write since it was created or upgraded. An empty commit gives it a position.
		if _, err := c.Commit(ctx, &storageapi.Commit{User: scan.User, IgnoreConfig: true, IsInternal: true}); err != nil {
			return storageapi.ChangePage{}, err
		}
	}
}

// watch is one call of storageapi.MethodWatchUser. ended is closed when it has returned.
type watch struct {
	since storageapi.Stamp
	ended chan struct{}
}

// watchTable holds at most one watch for each user, however many requests wait for that user.
type watchTable struct {
	mutex  sync.Mutex
	byUser map[wire.StorageID]*watch
}

// WatchUser returns a channel that is closed once user may have a change after since, the Position of a page. It
// is also closed after a change of the partition's leader, after an error, and within storageapi.WatchLifetime.
func (c *Client) WatchUser(user wire.StorageID, since storageapi.Stamp) <-chan struct{} {
	table := &c.watches
	table.mutex.Lock()
	defer table.mutex.Unlock()
	running := table.byUser[user]
	if running != nil && running.since.Compare(since) <= 0 && running.since.Incarnation == since.Incarnation {
		return running.ended
	}
	added := &watch{since: since, ended: make(chan struct{})}
	if running != nil && running.since.Incarnation == since.Incarnation {
		close(added.ended) // The running watch would miss a change between the two positions. The caller's next scan passes it.
		return added.ended
	}
	if table.byUser == nil {
		table.byUser = make(map[wire.StorageID]*watch)
	}
	table.byUser[user] = added
	go c.runWatch(user, added)
	return added.ended
}

// runWatch does not look for the leader, because the scan that follows a failure does.
func (c *Client) runWatch(user wire.StorageID, running *watch) {
	ctx, cancel := context.WithTimeout(context.Background(), storageapi.WatchLifetime)
	defer cancel()
	r, scan := c.getUserRoute(user), storageapi.ChangeScan{User: user, Since: running.since}
	request := scan.Append(storageapi.AppendPartition(nil, r.partition))
	if _, err := c.endpoint.Call(ctx, r.selectNode(), transport.LaneDefault, storageapi.MethodWatchUser, request); err != nil {
		time.Sleep(failedWatchDelay)
	}
	c.watches.mutex.Lock()
	defer c.watches.mutex.Unlock()
	if c.watches.byUser[user] == running {
		delete(c.watches.byUser, user)
	}
	close(running.ended)
}
