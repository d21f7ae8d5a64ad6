package storageclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// A request stays with the partition that it was first sent to until that has
// answered it, so the partition's sessions recognize every retry, also across a
// split. Only wire.ErrWrongRange, after which nothing has changed, moves it on.

func (c *Client) getUserRoute(user wire.StorageID) *route {
	return c.getRoute(c.placement.GetMap().FindPartitionID(user))
}

func (c *Client) getRoute(partition wire.PartitionID) *route {
	stored, exists := c.routes.Load(partition)
	if !exists {
		stored, _ = c.routes.LoadOrStore(partition, newRoute(c, partition))
	}
	return stored.(*route)
}

// findSuccessor returns the route to use for user, whom r's partition no longer holds.
func (r *route) findSuccessor(ctx context.Context, user wire.StorageID) (*route, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	r.client.placement.RequestRefresh()
	var successor wire.PartitionID
	_, err := r.client.placement.WaitForMap(ctx, func(current *placement.Map) (exists bool) {
		successor, exists = current.FindSuccessor(r.partition, user)
		return exists
	})
	if err != nil {
		return nil, fmt.Errorf("partition %d has split, and its child is %w: %w", r.partition, wire.ErrUnavailable, err)
	}
	return r.client.getRoute(successor), nil
}

// readUser sends a request that is not batched, and may have a large reply, to the partition of user.
func (c *Client) readUser(ctx context.Context, user wire.StorageID, method wire.Method, body []byte) (leaderReply, error) {
	return c.readUserOnLane(ctx, transport.LaneBulk, user, method, body)
}

func (c *Client) readUserOnLane(ctx context.Context, lane transport.Lane, user wire.StorageID, method wire.Method, body []byte) (leaderReply, error) {
	for r := c.getUserRoute(user); ; {
		reply, err := r.read(ctx, lane, method, body)
		if !errors.Is(err, wire.ErrWrongRange) {
			return reply, err
		}
		if r, err = r.findSuccessor(ctx, user); err != nil {
			return leaderReply{}, err
		}
	}
}

// ListPartitions returns the known partitions in the order of their ranges. The caller
// must not modify the result.
func (c *Client) ListPartitions() []*placement.Partition {
	return c.placement.GetMap().ListPartitions()
}

// GetIncarnationOrder returns that of user's partition, or zero if that is unknown.
func (c *Client) GetIncarnationOrder(user wire.StorageID) uint64 {
	if partition := c.placement.GetMap().FindPartition(user); partition != nil {
		return partition.GetIncarnationOrder()
	}
	return 0
}

// HasEarlierReplicas reports whether replicas of an earlier incarnation of user's partition have returned, or still may.
func (c *Client) HasEarlierReplicas(user wire.StorageID) bool {
	partition := c.placement.GetMap().FindPartition(user)
	return partition == nil || partition.HasMissingReplicas || partition.HasReturnedReplicas
}
