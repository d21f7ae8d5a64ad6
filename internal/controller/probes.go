package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	nodeProbeRetryDelay = 250 * time.Millisecond
	// With 600 storage nodes and 48 gateways, these limits allow one stop check in 3 s. See journal/stop-checks-at-full-size.md.
	probesPerSecond, maxProbeBurstCount = 10_000, 60_000
)

// waitForProbeBudget paces the checks for stopping nodes of roles, because each calls all storage nodes, and may have every gateway do so.
func (l *leader) waitForProbeBudget(ctx context.Context, roles wire.Role) error {
	storageCount, callerCount := 0, 1
	for _, node := range l.machine.takeSnapshot().Records.Nodes {
		switch {
		case node.IsRemoved:
		case node.Role == wire.RoleStorage:
			storageCount++
		case node.Role == wire.RoleGateway && roles&wire.RoleStorage != 0:
			callerCount++
		}
	}
	if l.probeLimiter.WaitN(ctx, min(storageCount*callerCount, l.probeLimiter.Burst())) != nil {
		return fmt.Errorf("earlier checks have used the limit of %d probes per second: %w", probesPerSecond, wire.ErrOverloaded)
	}
	return nil
}

// observeWithProbes is observeFresh for a decision to do without a node. Meanwhile it calls each
// storage node, which calls its peers and writes to its blob disks.
func (l *leader) observeWithProbes(ctx context.Context) (*observation, error) {
	probeCtx, cancel := context.WithTimeout(ctx, diskprobe.Timeout)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	replicaProbes, diskProbes := nodeProbes[placement.ReplicaProbeResult]{}, nodeProbes[[]blobapi.DiskID]{}
	for id, node := range l.machine.takeSnapshot().Records.Nodes {
		if node.Session != 0 {
			replicaProbes.startProbe(probeCtx, &calls, l.config.Endpoint, id, placement.MethodProbeReplicas)
		}
	}
	state, _ := l.GetVolumeState()
	for _, disk := range state.Disks {
		diskProbes.startProbe(probeCtx, &calls, l.config.Endpoint, disk.Node, blobapi.MethodProbeDisks)
	}
	o, err := l.observeFresh(ctx)
	o.replicaProbes, o.probedDisks = replicaProbes.collectResults(o), diskProbes.collectResults(o)
	for _, result := range o.replicaProbes {
		o.markStale(result.StaleReplicas)
	}
	return o, err
}

// nodeProbes holds the pending result of one call to each node.
type nodeProbes[Result any] map[wire.NodeID]chan Result

// startProbe repeats the call until it succeeds or ctx ends, unless node has a probe already.
func (p nodeProbes[Result]) startProbe(ctx context.Context, calls *sync.WaitGroup, endpoint *transport.Endpoint, node wire.NodeID, method wire.Method) {
	if p[node] != nil {
		return
	}
	results := make(chan Result, 1)
	p[node] = results
	calls.Go(func() {
		defer close(results)
		for ctx.Err() == nil {
			if result, err := transport.CallJSON[Result](ctx, endpoint.To(node), transport.LaneControl, method, struct{}{}); err == nil {
				results <- result
				return
			}
			_ = wait.Sleep(ctx, nodeProbeRetryDelay)
		}
	})
}

// collectResults waits for the nodes that are up. One that does not answer gets the zero Result.
func (p nodeProbes[Result]) collectResults(o *observation) map[wire.NodeID]Result {
	collected := map[wire.NodeID]Result{}
	for node, results := range p {
		if _, isUp := o.heartbeats[node]; isUp {
			collected[node] = <-results
		}
	}
	return collected
}

// countConnectedNodes returns the most of nodes that any one of them reaches, itself included.
func (o *observation) countConnectedNodes(nodes []wire.NodeID) (maxCount int) {
	for _, candidate := range nodes {
		count := 0
		for _, peer := range nodes {
			if peer == candidate || !o.hasFailedToReach(candidate, peer) && !o.hasFailedToReach(peer, candidate) {
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}

func (o *observation) hasFailedToReach(source, destination wire.NodeID) bool {
	result, isProbed := o.replicaProbes[source]
	return isProbed && !slices.Contains(result.ReachablePeers, destination)
}
