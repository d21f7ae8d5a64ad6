package storageclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// ScanChanges returns one page of objects, whose Position is zero only if it has expired. It needs wire.ClusterVersion5.
// To follow a user's changes, give the Position of the first page of a pass as Since on every page of the next pass.
func (c *Client) ScanChanges(ctx context.Context, scan storageapi.ChangeScan, record *stages.Record) (_ storageapi.ChangePage, err error) {
	c.pacer.pendingCount.Add(1)
	defer c.pacer.pendingCount.Add(-1)
	ticket, err := c.getUserRoute(scan.User).admitRequest(ctx, classFeed, scan.User, 0, record)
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
