package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	demandInterval = time.Second
	// maxConcurrentSplits bounds the index scans that choose split keys at one time.
	maxConcurrentSplits = 8
	splitKeyTimeout     = time.Minute
	// indivisibleRetryDelay follows an attempt that one dominant user has prevented.
	indivisibleRetryDelay = 5 * time.Minute

	defaultPartitionBytes             = 4 << 30
	defaultPartitionRequestsPerSecond = 20_000
	// requestsPerCore keeps a small node's records near a quarter of its CPU time.
	requestsPerCore = 5000
	// recordDiskDivisor leaves the rest of a node's disk to garbage, the log and blobs.
	recordDiskDivisor = 4
)

// splitState belongs to the goroutine of followDemand, except for demand.
type splitState struct {
	demand  atomic.Pointer[topology.Demand]
	sizer   topology.RecordNodeSizer
	retryAt map[wire.PartitionID]time.Time
}

// addSplitDefaults completes a policy that an earlier release has stored.
func addSplitDefaults(policy *adminapi.Policy) {
	policy.PartitionBytes = cmp.Or(policy.PartitionBytes, defaultPartitionBytes)
	policy.PartitionRequestsPerSecond = cmp.Or(policy.PartitionRequestsPerSecond, defaultPartitionRequestsPerSecond)
}

// getLimits takes the capacity of a node from the median of those that hold partitions.
func (o *observation) getLimits() topology.Limits {
	policy := o.Policy
	addSplitDefaults(&policy)
	limits := topology.Limits{
		PartitionBytes: float64(policy.PartitionBytes), PartitionRequestsPerSecond: float64(policy.PartitionRequestsPerSecond),
		NodeDiskBytes: math.Inf(1), NodeRequestsPerSecond: float64(policy.PartitionRequestsPerSecond),
	}
	for id, node := range o.Records.Nodes {
		if _, isUp := o.heartbeats[id]; node.CanHoldReplicas() && !isUp {
			limits.DownNodeCount++
		}
	}
	var diskSizes, cpuCounts []float64
	for node, latest := range o.heartbeats {
		if o.replicaCounts[node] > 0 && latest.DiskBytes > 0 && latest.CPUCount > 0 {
			diskSizes, cpuCounts = append(diskSizes, float64(latest.DiskBytes)), append(cpuCounts, float64(latest.CPUCount))
		}
	}
	if middle := len(diskSizes) / 2; len(diskSizes) > 0 {
		slices.Sort(diskSizes)
		slices.Sort(cpuCounts)
		limits.NodeDiskBytes = diskSizes[middle] / recordDiskDivisor
		limits.NodeRequestsPerSecond = min(limits.NodeRequestsPerSecond, requestsPerCore*cpuCounts[middle])
	}
	return limits
}

// followDemand publishes the partitions' weights, sizes the set of nodes that hold
// them, and begins the splits that are due.
func (l *leader) followDemand(ctx context.Context) error {
	if err := wait.Sleep(ctx, demandInterval); err != nil {
		return err
	}
	now := time.Now()
	o, usages := l.observe(now.Add(-downTimeout)), map[wire.PartitionID]topology.Usage{}
	for id, history := range l.usage.listHistories(o.Records, now) {
		usages[id] = history.getUsage()
	}
	demand := topology.AssessDemand(o.Records, usages, o.getLimits())
	if previous := l.splits.demand.Load(); !maps.Equal(previous.Weights, demand.Weights) || !maps.Equal(previous.Pinned, demand.Pinned) {
		l.splits.demand.Store(&demand)
	}
	if count := l.splits.sizer.ChooseCount(o.Records, demand.NodeCount, now); count > 0 {
		l.config.Logger.Info("changing the number of nodes that hold partitions", "node_count", count)
		return l.changeTopology(ctx, topology.Command{RecordNodeCount: count})
	}
	return l.beginDueSplits(ctx, o, demand.Splits)
}

func (l *leader) beginDueSplits(ctx context.Context, o *observation, candidates []topology.SplitCandidate) error {
	maps.DeleteFunc(l.splits.retryAt, func(_ wire.PartitionID, retryAt time.Time) bool { return time.Now().After(retryAt) })
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(candidate topology.SplitCandidate) bool {
		_, isPostponed := l.splits.retryAt[candidate.Partition]
		return isPostponed || o.checkSplittable(o.Records.GetPartition(candidate.Partition)) != nil
	})
	candidates = candidates[:min(len(candidates), maxConcurrentSplits, topology.MaxPendingSplitCount-o.Records.CountPendingSplits())]
	errs := make([]error, len(candidates))
	var attempts sync.WaitGroup
	for index, candidate := range candidates {
		attempts.Go(func() {
			errs[index] = l.beginSplit(ctx, o.Records.GetPartition(candidate.Partition), placement.SplitKeyRequest{IsByLoad: candidate.IsByLoad})
		})
	}
	attempts.Wait()
	for index, err := range errs {
		if id := candidates[index].Partition; errors.Is(err, wire.ErrConflict) {
			l.config.Logger.Info("a partition cannot split", "partition", id, "error", err)
			l.splits.retryAt[id] = time.Now().Add(indivisibleRetryDelay)
		} else if err != nil {
			l.splits.retryAt[id] = time.Now().Add(downTimeout)
		}
	}
	return nil
}

// checkSplittable requires all replicas, so that each gets the child without a snapshot.
func (o *observation) checkSplittable(partition *topology.Partition) error {
	if !partition.CanSplit() || o.countHealthyVoters(partition) < len(partition.Target) {
		return fmt.Errorf("it is %s, and only a healthy partition splits: %w", o.describePartition(partition, usageHistory{}).State, wire.ErrStale)
	}
	return nil
}

// beginSplit asks the partition's leader for a key, and commits the pending split.
func (l *leader) beginSplit(ctx context.Context, partition *topology.Partition, request placement.SplitKeyRequest) error {
	ctx, cancel := context.WithTimeout(ctx, splitKeyTimeout)
	defer cancel()
	request.Partition, request.Generation = partition.Partition, partition.Generation
	var key wire.StorageID
	var err error
	for _, replica := range partition.Target {
		key, err = transport.CallJSON[wire.StorageID](ctx, l.config.Endpoint.To(replica.Node()), transport.LaneControl, placement.MethodChooseSplitKey, request)
		if !wire.IsTransient(err) {
			break
		}
	}
	if errors.Is(err, wire.ErrNotLeader) {
		// The caller would take this for a redirection to another controller.
		return fmt.Errorf("it has no leader: %w", wire.ErrStale)
	} else if err != nil {
		return err
	}
	l.config.Logger.Info("splitting a partition", "partition", partition.Partition, "by_load", request.IsByLoad)
	return l.changeTopology(ctx, topology.Command{Splits: []topology.SplitRequest{{Partition: partition.Partition, BaseIndex: partition.ModifiedIndex, Key: key}}})
}

// splitPartition returns once the partition is past request.Generation or its split is
// pending. It waits briefly for a move or an election to end.
func (l *leader) splitPartition(ctx context.Context, request adminapi.SplitRequest) (status adminapi.PartitionStatus, err error) {
	for deadline := time.Now().Add(downTimeout); ; {
		o, observeErr := l.observeRecent(ctx)
		if observeErr != nil {
			return status, observeErr
		}
		partition := o.Records.GetPartition(wire.PartitionID(request.ID))
		switch {
		case partition == nil:
			return status, fmt.Errorf("partition %d: %w", request.ID, wire.ErrNotFound)
		case partition.Generation < request.Generation:
			return status, fmt.Errorf("partition %d is at generation %d, not %d: %w", request.ID, partition.Generation, request.Generation, wire.ErrInvalid)
		case partition.Generation > request.Generation || partition.Split != nil:
			return o.describePartition(partition, usageHistory{}), nil
		case time.Now().After(deadline) || errors.Is(err, wire.ErrConflict):
			reason := cmp.Or(err, errors.New("too many splits are pending, or some partition has not been found since the key service was recovered"))
			return status, fmt.Errorf("partition %d cannot split now: %s: %w", request.ID, reason.Error(), wire.ErrConflict)
		}
		if err = o.checkSplittable(partition); err == nil {
			err = l.beginSplit(ctx, partition, placement.SplitKeyRequest{IsForced: true})
		}
		if sleepErr := wait.Sleep(ctx, tickInterval); sleepErr != nil {
			return status, sleepErr
		}
	}
}
