package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// retryDelayDivisor makes each delay a fraction of the time already spent,
	// so that a failover is noticed quickly and a long outage is polled slowly.
	retryDelayDivisor = 32
)

// LeaderClient calls the leader of one Raft group that runs on the key nodes.
// It is safe for concurrent use.
type LeaderClient struct {
	endpoint *Endpoint
	leader   atomic.Uint64
}

// NewLeaderClient returns a client that searches endpoint's key nodes.
func NewLeaderClient(endpoint *Endpoint) *LeaderClient { return &LeaderClient{endpoint: endpoint} }

// Call retries on wire.ErrNotLeader and wire.ErrUnavailable until ctx ends, and then returns
// wire.ErrUnavailable. An abandoned attempt can arrive after Call has returned, so a request must
// commute with later ones, or be sent through ForwardRequestIdentity.
func (c *LeaderClient) Call(ctx context.Context, lane Lane, method wire.Method, payload []byte) ([]byte, error) {
	var firstFailure time.Time
	var lastError error
	for {
		node := wire.NodeID(c.leader.Load())
		reply, err := c.endpoint.Call(ctx, node, lane, method, payload)
		if !errors.Is(err, wire.ErrNotLeader) && !errors.Is(err, wire.ErrUnavailable) {
			return reply, err
		}
		if ctx.Err() == nil {
			c.leader.CompareAndSwap(uint64(node), uint64(c.chooseNextNode(node, err)))
		}
		// Report the leader's own error, instead of a later redirection or the end of ctx.
		if lastError == nil || (ctx.Err() == nil && !errors.Is(err, wire.ErrNotLeader)) {
			lastError = err
		}
		if firstFailure.IsZero() {
			firstFailure = time.Now()
		}
		delay := min(minRetryDelay+time.Since(firstFailure)/retryDelayDivisor, maxRetryDelay)
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("key node leader is %w (%w); last error: %s", wire.ErrUnavailable, ctx.Err(), lastError.Error())
		case <-time.After(delay/2 + rand.N(delay)):
		}
	}
}

// chooseNextNode follows the redirection in err, or else picks at random, since
// a fixed order could cycle between a dead leader and a node that names it.
func (c *LeaderClient) chooseNextNode(failed wire.NodeID, err error) wire.NodeID {
	if hint := wire.GetLeaderHint(err); hint != 0 && hint != failed {
		return hint
	}
	peers := c.endpoint.ListPeers(wire.RoleKey)
	if len(peers) == 0 {
		return 0
	}
	index := rand.N(len(peers))
	if peers[index].ID == failed {
		index = (index + 1) % len(peers)
	}
	return peers[index].ID
}
