package blobclient

import (
	"context"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// ListUnreachableNodes serves blobapi.MethodListUnreachableNodes. It returns within placement.DialTimeout.
func (c *Client) ListUnreachableNodes(ctx context.Context, _ transport.Peer, nodes []wire.NodeID) ([]wire.NodeID, error) {
	ctx, cancel := context.WithTimeout(ctx, placement.DialTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			if c.waitForAnswer(ctx, node) {
				nodes[index] = 0
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(nodes, func(node wire.NodeID) bool { return node == 0 }), nil
}

// waitForAnswer reports whether node answers on the lane of chunks before ctx ends. A refusal is an answer.
func (c *Client) waitForAnswer(ctx context.Context, node wire.NodeID) bool {
	for {
		if _, err := c.endpoint.Call(ctx, node, transport.LaneBulk, transport.MethodProbe, nil); err == nil || wire.IsRemoteError(err) {
			return true
		}
		if wait.Sleep(ctx, refreshInterval) != nil {
			return false
		}
	}
}
