package keyclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/receipt"
)

// GetSalts returns for each user ID its salt if it has a tombstone, or nil.
func (c *Client) GetSalts(ctx context.Context, userIDs []string) ([]*receipt.Hash, error) {
	return transport.CallJSON[[]*receipt.Hash](ctx, c.leader, transport.LaneBulk, keyapi.MethodGetSalts, userIDs)
}

// ReadLog returns at most count receipt log entries from index start.
func (c *Client) ReadLog(ctx context.Context, start, count uint64) (keyapi.LogPage, error) {
	return transport.CallJSON[keyapi.LogPage](ctx, c.leader, transport.LaneBulk, keyapi.MethodReadLog, keyapi.ReadLogRequest{Start: start, Count: count})
}

// ListCheckpoints returns the next checkpoints that a majority has cosigned and
// whose size exceeds afterSize.
func (c *Client) ListCheckpoints(ctx context.Context, afterSize uint64) (adminapi.CheckpointsResponse, error) {
	return transport.CallJSON[adminapi.CheckpointsResponse](ctx, c.leader, transport.LaneBulk, keyapi.MethodListCheckpoints, afterSize)
}

// GetPublication returns what a witness that has seen oldSize entries needs.
func (c *Client) GetPublication(ctx context.Context, oldSize uint64) (adminapi.Publication, error) {
	return transport.CallJSON[adminapi.Publication](ctx, c.leader, transport.LaneBulk, keyapi.MethodGetPublication, oldSize)
}
