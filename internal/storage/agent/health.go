package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// staleReplicaDelay is how long a replica must stay stale, or a peer silent, to be reported.
	// It exceeds an election and a leadership transfer.
	staleReplicaDelay  = 1500 * time.Millisecond
	healthPollInterval = 100 * time.Millisecond
)

// staleReplicaTimers holds the time since which each replica has been stale in every sample.
type staleReplicaTimers map[placement.PartitionReplica]time.Time

// recordSample returns those of stale that have been stale for staleReplicaDelay.
func (t *staleReplicaTimers) recordSample(stale []placement.PartitionReplica, now time.Time) (overdue []placement.PartitionReplica) {
	next := make(staleReplicaTimers, len(stale))
	for _, replica := range stale {
		since, exists := (*t)[replica]
		if !exists {
			since = now
		}
		next[replica] = since
		if now.Sub(since) >= staleReplicaDelay {
			overdue = append(overdue, replica)
		}
	}
	*t = next
	return overdue
}

// listStaleReplicas returns this node's assigned replicas that do not run or know no leader,
// and the lagging members of the partitions that it leads.
func (s *openStore) listStaleReplicas() (stale []placement.PartitionReplica) {
	for _, placed := range s.Placement.GetMap().ListPartitions() {
		assigned := placed.FindReplica(s.Endpoint.ID())
		if assigned == 0 {
			continue
		}
		members := []wire.ReplicaID{assigned}
		if group := s.server.GetGroup(placed.Partition); group != nil {
			if status := group.GetStatus(); status.Replica == assigned && status.Leader != 0 {
				members = status.Lagging
			}
		}
		for _, member := range members {
			stale = append(stale, placement.PartitionReplica{Partition: placed.Partition, Replica: member})
		}
	}
	return stale
}

// probeReplicas serves placement.MethodProbeReplicas. It calls the peers because an idle
// group takes several seconds to detect a failed link.
func (s *openStore) probeReplicas(ctx context.Context, _ transport.Peer, _ struct{}) (result placement.ReplicaProbeResult, _ error) {
	ctx, cancel := context.WithTimeout(ctx, staleReplicaDelay)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, peer := range s.replicas.health.listPeers() {
		calls.Go(func() {
			for !s.Endpoint.GetMonitor().IsStoreReachable(ctx, peer) {
				if wait.Sleep(ctx, healthPollInterval) != nil {
					return
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			result.ReachablePeers = append(result.ReachablePeers, peer)
		})
	}
	stale := s.listStaleReplicas()
	for len(stale) > 0 && wait.Sleep(ctx, healthPollInterval) == nil {
		latest := s.listStaleReplicas()
		stale = slices.DeleteFunc(stale, func(replica placement.PartitionReplica) bool { return !slices.Contains(latest, replica) })
	}
	calls.Wait()
	result.StaleReplicas = stale
	return result, nil
}
