package storageclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/transport"
	"github.com/harbornote/shredstore/internal/wire"
)

const (
	// Beyond maxLaggingChunks, PutChunk waits up to maxLagWait for the slowest
	// replica, because fetching a chunk later costs more than writing it now.
	maxLaggingChunks = 32
	maxLagWait       = 250 * time.Millisecond
	// replicationTimePerChunk extends the timeout for copying a whole blob.
	replicationTimePerChunk = 100 * time.Millisecond
)

var chunkPayloadPool = sync.Pool{New: func() any { return new([]byte) }}

// Upload is a blob that is being written. It expires if no chunk or commit
// arrives within the storage nodes' upload timeout.
type Upload struct {
	route    *route
	user     wire.StorageID
	isClosed atomic.Bool

	mutex      sync.Mutex
	blob       BlobRef
	holderSets [][]wire.ReplicaID
}

// BeginUpload starts a blob of user, at the cost of one Raft round.
func (c *Client) BeginUpload(ctx context.Context, user wire.StorageID, id BlobID) (*Upload, error) {
	handle, _, err := c.enqueueCommand(&Command{Kind: CommandBeginUpload, Commit: Commit{User: user}}, len(user)).wait(ctx)
	if err != nil {
		return nil, err
	}
	return &Upload{route: c.getUserRoute(user), user: user, blob: BlobRef{ID: id, Handle: handle}}, nil
}

// PutChunk returns once a majority of replicas has synced chunk index. Calls may
// run concurrently, and a repeated call must carry the same data, which PutChunk
// does not retain.
func (u *Upload) PutChunk(ctx context.Context, index uint32, data []byte) error {
	if len(data) > MaxChunkBytes {
		return newLimitError("chunk size", len(data), MaxChunkBytes)
	}
	if index >= MaxChunkCount {
		return newLimitError("chunk index", int(index), MaxChunkCount-1)
	}
	request := ChunkRequest{ChunkID: ChunkID{User: u.user, Blob: u.Finish(), Index: index}}
	holders, err := u.route.callMajority(ctx, requestTimeout, MethodPutChunk, request, data)
	if err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.blob.ChunkCount = max(u.blob.ChunkCount, index+1)
	if !slices.ContainsFunc(u.holderSets, func(set []wire.ReplicaID) bool { return slices.Equal(set, holders) }) {
		u.holderSets = append(u.holderSets, holders)
	}
	return nil
}

// Finish returns the reference to commit, after PutChunk has succeeded for every
// index from zero up. The commit must list u in Uploads.
func (u *Upload) Finish() BlobRef {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.blob
}

// Abort releases the chunks in the background. It has no effect on a blob that
// has been committed, so it is safe to defer.
func (u *Upload) Abort() {
	if !u.isClosed.Swap(true) {
		command := Command{Kind: CommandAbortUpload, Commit: Commit{User: u.user}, AbortedHandle: u.Finish().Handle}
		u.route.client.enqueueCommand(&command, len(u.user))
	}
}

func (u *Upload) describeHolders() FinishedUpload {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return FinishedUpload{Handle: u.blob.Handle, HolderSets: u.holderSets}
}

// replicate has a majority of the current voters fetch the whole blob.
func (u *Upload) replicate(ctx context.Context) error {
	request := ChunkRequest{ChunkID: ChunkID{User: u.user, Blob: u.Finish()}}
	timeout := requestTimeout + time.Duration(request.Blob.ChunkCount)*replicationTimePerChunk
	holders, err := u.route.callMajority(ctx, timeout, MethodReplicateBlob, request, nil)
	if err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.holderSets = [][]wire.ReplicaID{holders}
	return nil
}

// holderSet collects the confirmations of one request.
type holderSet struct {
	replicas []wire.ReplicaID
	// newest is the confirmation with the latest membership.
	newest Holder
}

func (s *holderSet) add(holder Holder) {
	s.replicas = append(s.replicas, holder.Replica)
	if holder.MembershipIndex >= s.newest.MembershipIndex {
		s.newest = holder
	}
}

func (s *holderSet) includesNode(node wire.NodeID) bool {
	return slices.ContainsFunc(s.replicas, func(replica wire.ReplicaID) bool { return replica.Node() == node })
}

func (s *holderSet) isMajority() bool { return IncludesMajority(s.replicas, s.newest.Voters) }

type holderResult struct {
	holder Holder
	err    error
}

// callMajority sends a request to every replica until a majority of the voters
// has confirmed it, and returns the confirming replicas in order.
func (r *route) callMajority(ctx context.Context, timeout time.Duration, method wire.Method, request ChunkRequest, data []byte) ([]wire.ReplicaID, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var holders holderSet
	for attempt := 0; ; attempt++ {
		nodes := slices.DeleteFunc(slices.Clone(r.listNodes()), holders.includesNode)
		payload := chunkPayloadPool.Get().(*[]byte)
		*payload = append(request.Append(AppendPartition((*payload)[:0], r.partition)), data...)
		err := r.client.collectHolders(ctx, r.client.broadcast(timeout, nodes, method, payload), len(nodes), &holders)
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

// broadcast starts one call per node, and releases payload after the last. The
// calls outlive the caller's context, so that the slowest replica is written too.
func (c *Client) broadcast(timeout time.Duration, nodes []wire.NodeID, method wire.Method, payload *[]byte) <-chan holderResult {
	results := make(chan holderResult, len(nodes))
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		var calls sync.WaitGroup
		for _, node := range nodes {
			calls.Go(func() {
				var result holderResult
				var reply []byte
				if reply, result.err = c.endpoint.Call(ctx, node, transport.LaneBulk, method, *payload); result.err == nil {
					result.holder, result.err = decodeHolder(reply)
				}
				results <- result
			})
		}
		calls.Wait()
		chunkPayloadPool.Put(payload)
		close(results)
	}()
	return results
}

// collectHolders adds results to holders until they are a majority. Otherwise it
// returns the errors.
func (c *Client) collectHolders(ctx context.Context, results <-chan holderResult, resultCount int, holders *holderSet) error {
	var errs error
	for ; resultCount > 0 && !holders.isMajority(); resultCount-- {
		select {
		case result := <-results:
			if errs = errors.Join(errs, result.err); result.err == nil {
				holders.add(result.holder)
			}
		case <-ctx.Done():
			return errs
		}
	}
	if resultCount > 0 {
		c.limitLag(results)
	}
	return errs
}

// limitLag leaves the remaining calls of a broadcast in the background, and
// delays the caller if too many are there already.
func (c *Client) limitLag(results <-chan holderResult) {
	laggingChunkCount := c.laggingChunkCount.Add(1)
	finished := make(chan struct{})
	go func() {
		for isOpen := true; isOpen; {
			_, isOpen = <-results
		}
		c.laggingChunkCount.Add(-1)
		close(finished)
	}()
	if laggingChunkCount > maxLaggingChunks {
		select {
		case <-finished:
		case <-time.After(maxLagWait):
		}
	}
}
