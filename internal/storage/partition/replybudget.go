package partition

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

const (
	// A scan reserves a reply from minReservedReplyBytes on, from before it reads the records until it has been written.
	minReservedReplyBytes = 128 << 10
	// maxPeerReplyBytes takes 130 ms at 1 Gbit/s, so a slow link delays only the large scans of its own peer.
	maxPeerReplyBytes = 16 << 20
	maxNodeReplyBytes = 512 << 20
	// maxReplyWait bounds the wait for a reservation, unless a refusal would waste the earlier pages of a scan.
	maxReplyWait = time.Second
)

var (
	errRepliesQueued = fmt.Errorf("the large replies that await the network are at their limit: %w", wire.ErrOverloaded)
	errCallerLeft    = fmt.Errorf("the caller no longer waits: %w", wire.ErrUnavailable)
)

// replyBudget bounds the bytes of the large replies that are being computed or await the network.
type replyBudget struct {
	node *semaphore.Weighted
	// byPeer holds the *semaphore.Weighted of each wire.NodeID.
	byPeer sync.Map
}

// reserveBytes waits until ctx ends. release may be called repeatedly.
func (b *replyBudget) reserveBytes(ctx context.Context, peer wire.NodeID, sizeBytes int64) (release func(), _ error) {
	stored, _ := b.byPeer.LoadOrStore(peer, semaphore.NewWeighted(maxPeerReplyBytes))
	peerBudget, peerBytes := stored.(*semaphore.Weighted), min(sizeBytes, maxPeerReplyBytes)
	if peerBudget.Acquire(ctx, peerBytes) != nil {
		return nil, errRepliesQueued
	}
	if b.node.Acquire(ctx, sizeBytes) != nil {
		peerBudget.Release(peerBytes)
		return nil, errRepliesQueued
	}
	return sync.OnceFunc(func() {
		b.node.Release(sizeBytes)
		peerBudget.Release(peerBytes)
	}), nil
}

// hasCallerLeft reports whether nobody would read the reply.
func (c *call) hasCallerLeft() bool {
	timeout := c.request.GetTimeout()
	return timeout != 0 && time.Since(c.admittedAt) > timeout || c.request.GetConnectionContext().Err() != nil
}

// reserveReply precedes the reading of items. The call must be running, and does not count as that while it waits.
func (c *call) reserveReply(items []engine.Item, includesValues, isLaterPage bool) error {
	sizeBytes := 0
	for index := range items {
		sizeBytes += items[index].GetSizeBytes(includesValues)
	}
	if sizeBytes < minReservedReplyBytes || c.releaseReply != nil {
		return nil
	}
	maxWait, connection := maxReplyWait, c.request.GetConnectionContext()
	if isLaterPage {
		maxWait = max(maxWait, c.request.GetTimeout()-time.Since(c.admittedAt))
	}
	ctx, cancel := context.WithTimeout(connection, maxWait)
	defer cancel()
	defer context.AfterFunc(c.replica.ctx, cancel)()
	<-c.handler.limit.running
	release, err := c.replica.server.limits.replies.reserveBytes(ctx, c.request.Peer.ID, int64(sizeBytes))
	c.handler.limit.running <- struct{}{}
	if err != nil {
		c.replica.server.metrics.refusedCalls.WithLabelValues(c.handler.limit.name).Inc()
		return err
	}
	stop := context.AfterFunc(connection, release) // The transport releases no reply that it loses.
	c.releaseReply = func() {
		stop()
		release()
	}
	return nil
}

// discardReply returns the buffer and the reservation of the last computeReply.
func (c *call) discardReply() {
	if c.buffer != nil {
		replyPool.Put(c.buffer)
	}
	if c.releaseReply != nil {
		c.releaseReply()
	}
	c.buffer, c.releaseReply = nil, nil
}
