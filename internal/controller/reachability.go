package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// reachabilityInterval is the time between two checks of the same node.
	reachabilityInterval = 10 * time.Second
	// A failure counts once minFailedCheckCount successive checks have seen it.
	minFailedCheckCount = 2
	// A prober is a storage node that dials another for the controller. A check calls up to
	// maxProberCount of them, and fails if the dials of minFailedProberCount do.
	maxProberCount       = 3
	minFailedProberCount = 2
)

// reachability counts the successive checks in which a node that sends heartbeats
// accepted no connection from the controller, and from the probers.
type reachability struct{ controllerFailureCount, proberFailureCount int }

// isUnreachableFromPeers is the input of the planners. A fault of the controller's own links never sets it.
func (r reachability) isUnreachableFromPeers() bool {
	return r.proberFailureCount >= minFailedCheckCount
}

func (r reachability) isUnreachableFromController() bool {
	return r.controllerFailureCount >= minFailedCheckCount
}

// reachabilityTable is safe for concurrent use. The zero value is empty.
type reachabilityTable struct{ entries sync.Map }

func (t *reachabilityTable) getEntry(node wire.NodeID) reachability {
	value, _ := t.entries.Load(node)
	entry, _ := value.(reachability)
	return entry
}

// checkReachability checks each storage node once, spread over reachabilityInterval.
func (l *leader) checkReachability(ctx context.Context) error {
	var nodes []placement.Node
	records := l.DescribeCluster().Nodes
	for _, id := range slices.Sorted(maps.Keys(records)) {
		if !records[id].IsRemoved {
			nodes = append(nodes, records[id].Node)
		}
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	for index, node := range nodes {
		checks.Go(func() { l.reachability.entries.Store(node.ID(), l.measureReachability(ctx, nodes, index)) })
		if err := wait.Sleep(ctx, reachabilityInterval/time.Duration(len(nodes))); err != nil {
			return err
		}
	}
	return nil
}

// measureReachability returns the next entry of nodes[index]. It calls probers only if the controller's dial
// fails, the node reports stale replicas or runs no store that could, or the probers failed in the previous check.
func (l *leader) measureReachability(ctx context.Context, nodes []placement.Node, index int) (next reachability) {
	node := nodes[index]
	previous, latest := l.reachability.getEntry(node.ID()), l.heartbeats.getLastHeartbeat(node.ID())
	if !latest.isUp(time.Now()) {
		return next
	}
	if !placement.DialStorageNode(ctx, l.config.Endpoint, node) {
		next.controllerFailureCount = previous.controllerFailureCount + 1
	}
	isSuspected := next.controllerFailureCount > 0 || len(latest.StaleReplicas) > 0 || latest.Session == 0 || previous.proberFailureCount > 0
	if isSuspected {
		probers := chooseProbers(slices.DeleteFunc(slices.Concat(nodes[index+1:], nodes[:index]), l.isIneligibleProber))
		if l.countFailedProbers(ctx, probers, node) >= minFailedProberCount {
			next.proberFailureCount = previous.proberFailureCount + 1
		}
	}
	return next
}

func (l *leader) isIneligibleProber(node placement.Node) bool {
	entry, latest := l.reachability.getEntry(node.ID()), l.heartbeats.getLastHeartbeat(node.ID())
	return !latest.isUp(time.Now()) || entry.controllerFailureCount > 0 || entry.isUnreachableFromPeers()
}

// chooseProbers takes the zones of candidates in turn, so that an isolated zone cannot outvote the others.
func chooseProbers(candidates []placement.Node) (probers []placement.Node) {
	zoneCounts := map[string]int{}
	for range min(maxProberCount, len(candidates)) {
		chosen := slices.MinFunc(candidates, func(a, b placement.Node) int { return cmp.Compare(zoneCounts[a.Zone], zoneCounts[b.Zone]) })
		zoneCounts[chosen.Zone]++
		probers = append(probers, chosen)
		candidates = slices.DeleteFunc(candidates, func(node placement.Node) bool { return node.Name == chosen.Name })
	}
	return probers
}

// countFailedProbers returns how many of probers answer that their dial of node failed.
func (l *leader) countFailedProbers(ctx context.Context, probers []placement.Node, node placement.Node) int {
	ctx, cancel := context.WithTimeout(ctx, 2*placement.DialTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var failedCount atomic.Int32
	for _, prober := range probers {
		calls.Go(func() {
			isReachable, err := transport.CallJSON[bool](ctx, l.config.Endpoint.To(prober.ID()), transport.LaneControl, placement.MethodDialNode, node)
			if err == nil && !isReachable {
				failedCount.Add(1)
			}
		})
	}
	calls.Wait()
	return int(failedCount.Load())
}
