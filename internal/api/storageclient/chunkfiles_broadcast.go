package storageclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
)

// Beyond maxLaggingChunks, PutChunk waits up to maxLagWait for the slowest replica,
// because fetching a chunk later costs more than writing it now.
const (
	maxLaggingChunks = 16
	maxLagWait       = 250 * time.Millisecond
)

// holderSet collects the confirmations of one request.
type holderSet struct {
	replicas []wire.ReplicaID
	// newest is the confirmation with the latest membership.
	newest storageapi.Holder
}

func (s *holderSet) add(holder storageapi.Holder) {
	s.replicas = append(s.replicas, holder.Replica)
	if holder.MembershipIndex >= s.newest.MembershipIndex {
		s.newest = holder
	}
}

func (s *holderSet) includesNode(node wire.NodeID) bool {
	return slices.ContainsFunc(s.replicas, func(replica wire.ReplicaID) bool { return replica.Node() == node })
}

func (s *holderSet) isMajority() bool {
	return storageapi.IncludesMajority(s.replicas, s.newest.Voters)
}

type holderResult struct {
	holder storageapi.Holder
	err    error
}

// callMajority sends a request to every replica until a majority of the voters
// has confirmed it, and returns the confirming replicas in order.
func (r *route) callMajority(ctx context.Context, timeout time.Duration, method wire.Method, request storageapi.ChunkRequest, data []byte) ([]wire.ReplicaID, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	header := request.Append(storageapi.AppendPartition(nil, r.partition))
	var holders holderSet
	for attempt := 0; ; attempt++ {
		nodes := slices.DeleteFunc(slices.Clone(r.listNodes()), holders.includesNode)
		payload := append(append(bufferpool.Get(len(header) + len(data))[:0], header...), data...)
		calls := r.client.startBroadcast(timeout, nodes, method, payload)
		err := calls.collectHolders(ctx, &holders)
		r.client.limitLag(calls)
		switch {
		case holders.isMajority():
			slices.Sort(holders.replicas)
			return holders.replicas, nil
		case errors.Is(err, wire.ErrErased):
			return nil, wire.ErrErased
		case errors.Is(err, wire.ErrOverloaded):
			return nil, fmt.Errorf("chunk queues of partition %d are full: %w", r.partition, wire.ErrOverloaded)
		case !r.refreshAndWait(ctx, attempt):
			return nil, fmt.Errorf("a majority of partition %d is %w: %s", r.partition, wire.ErrUnavailable, errors.Join(ctx.Err(), err).Error())
		}
	}
}

// broadcast is one request in flight to several replicas.
type broadcast struct {
	results chan holderResult
	// ctx ends after the last call.
	ctx    context.Context
	cancel context.CancelFunc
}

// startBroadcast starts one call per node, and releases payload after the last. The
// calls outlive the caller's context, so that the slowest replica is written too.
func (c *Client) startBroadcast(timeout time.Duration, nodes []wire.NodeID, method wire.Method, payload []byte) *broadcast {
	b := &broadcast{results: make(chan holderResult, len(nodes))}
	b.ctx, b.cancel = context.WithTimeout(context.Background(), timeout)
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			var result holderResult
			var reply []byte
			if reply, result.err = c.endpoint.Call(b.ctx, node, transport.LaneBulk, method, payload); result.err == nil {
				result.holder, result.err = storageapi.DecodeHolder(reply)
			}
			b.results <- result
		})
	}
	go func() {
		calls.Wait()
		bufferpool.Put(payload)
		b.cancel()
	}()
	return b
}

// collectHolders adds results to holders until they are a majority. Otherwise it
// returns the errors.
func (b *broadcast) collectHolders(ctx context.Context, holders *holderSet) (errs error) {
	for remainingCount := cap(b.results); remainingCount > 0 && !holders.isMajority(); remainingCount-- {
		select {
		case result := <-b.results:
			if errs = errors.Join(errs, result.err); result.err == nil {
				holders.add(result.holder)
			}
		case <-ctx.Done():
			b.cancel()
			return errs
		}
	}
	return errs
}

// limitLag leaves the remaining calls in the background. If too many are there
// already, it waits for these and then abandons them, which bounds their memory.
func (c *Client) limitLag(calls *broadcast) {
	laggingChunkCount := c.laggingChunkCount.Add(1)
	context.AfterFunc(calls.ctx, func() { c.laggingChunkCount.Add(-1) })
	if laggingChunkCount > maxLaggingChunks {
		select {
		case <-calls.ctx.Done():
		case <-time.After(maxLagWait):
			calls.cancel()
		}
	}
}
