package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// voterQueryTimeout is short because the node that waits for the verdict sends no heartbeat meanwhile.
const voterQueryTimeout = time.Second

// assessCopies is the check that precedes every deletion of a replica. It confirms
// leadership, and asks the voters themselves for their log positions.
func (l *leader) assessCopies(ctx context.Context, _ transport.Peer, copies []placement.ReplicaCopy) ([]placement.CopyVerdict, error) {
	if _, err := l.group.ReadIndexAndWait(ctx); err != nil {
		return nil, err
	}
	if !l.adoptionMutex.TryRLock() {
		return nil, fmt.Errorf("an adoption of stopped replicas is in progress: %w", wire.ErrUnavailable)
	}
	defer l.adoptionMutex.RUnlock()
	records := l.machine.takeSnapshot().Records
	var partitions []*topology.Partition
	for _, stored := range copies {
		partitions = append(partitions, records.ListOverlapping(stored.Range)...)
	}
	states := l.describeVoters(ctx, partitions)
	verdicts := make([]placement.CopyVerdict, len(copies))
	for index, stored := range copies {
		verdicts[index] = assessCopy(records, stored, states)
	}
	return verdicts, nil
}

// describeVoters returns the states of those voters of partitions that answer in time.
func (l *leader) describeVoters(ctx context.Context, partitions []*topology.Partition) (states []placement.ReplicaState) {
	requests := map[wire.NodeID][]wire.PartitionID{}
	for _, partition := range partitions {
		for _, voter := range partition.Voters {
			if node := voter.Node(); partition.FindReplica(node) == voter && l.heartbeats.isUp(node) && !slices.Contains(requests[node], partition.Partition) {
				requests[node] = append(requests[node], partition.Partition)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, voterQueryTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for node, ids := range requests {
		calls.Go(func() {
			described := l.fetchReplicaStates(ctx, node, ids)
			mutex.Lock()
			defer mutex.Unlock()
			states = append(states, described...)
		})
	}
	calls.Wait()
	return states
}

// fetchReplicaStates returns states that node has read during the call, or none if it fails.
func (l *leader) fetchReplicaStates(ctx context.Context, node wire.NodeID, partitions []wire.PartitionID) []placement.ReplicaState {
	if l.reachability.getEntry(node).controllerFailureCount > 0 {
		return l.heartbeats.stateQueries.queryNode(ctx, node, partitions)
	}
	states, _ := transport.CallJSON[[]placement.ReplicaState](ctx, l.config.Endpoint.To(node), transport.LaneControl, placement.MethodDescribeReplicas, partitions)
	return states
}

// assessCopy compares stored with the running replicas in states.
func assessCopy(records *topology.Records, stored placement.ReplicaCopy, states []placement.ReplicaState) placement.CopyVerdict {
	verdict := placement.CopyRedundant
	if slices.ContainsFunc(records.ListGaps(), stored.Range.Overlaps) {
		verdict = placement.CopyUndecided
	}
	for _, partition := range records.ListOverlapping(stored.Range) {
		if partition.IsPlaced() && (partition.Supersedes(stored) || records.IsLost(partition)) {
			return placement.CopyUnique
		}
		currentCount := 0
		for _, state := range states {
			// The child of a split starts with every entry that its parent had committed.
			hasEntries := state.Partition != stored.Partition ||
				cmp.Or(cmp.Compare(state.LastTerm, stored.LastTerm), cmp.Compare(state.LastIndex, stored.LastIndex)) >= 0
			if state.Partition == partition.Partition && slices.Contains(partition.Voters, state.Replica) && hasEntries {
				if currentCount++; stored.WasAbsent && state.MayHaveLostValues {
					return placement.CopyUnique
				}
			}
		}
		if currentCount < partition.GetMajority() {
			verdict = placement.CopyUndecided
		}
	}
	return verdict
}

// assessStores is the check that precedes every deletion of a store, and every return to a retired one.
func (l *leader) assessStores(ctx context.Context, peer transport.Peer, query placement.StoreQuery) (placement.StoreVerdict, error) {
	o, err := l.observeFresh(ctx)
	if err == nil {
		_, err = l.group.ReadIndexAndWait(ctx)
	}
	if err != nil {
		return placement.StoreVerdict{}, err
	}
	verdict := o.assessStores(peer.ID, query)
	verdict.LostValuePeers = o.listLostValuePeers(peer.ID)
	isAdoptable, err := l.hasAdoptableReplicas(ctx, query.Stopped)
	verdict.IsCurrentDispensable = verdict.IsCurrentDispensable && !isAdoptable
	return verdict, err
}

// listLostValuePeers implements placement.StoreVerdict.LostValuePeers.
func (o *observation) listLostValuePeers(caller wire.NodeID) (peers []wire.NodeID) {
	mayHaveLostValues := func(voter wire.ReplicaID) bool {
		latest := o.heartbeats[voter.Node()]
		return latest.DamagedRecordCount > 0 || latest.HasSentLostValue
	}
	for _, partition := range o.Records.Partitions {
		if !slices.ContainsFunc(partition.Voters, mayHaveLostValues) {
			continue
		}
		for _, replica := range partition.Target {
			if replica.Node() != caller && !slices.Contains(peers, replica.Node()) {
				peers = append(peers, replica.Node())
			}
		}
	}
	return peers
}

func (o *observation) assessStores(node wire.NodeID, query placement.StoreQuery) placement.StoreVerdict {
	hasGaps := len(o.Records.ListGaps()) > 0
	verdict := placement.StoreVerdict{IsRedundant: !hasGaps, IsNeeded: hasGaps, IsCurrentDispensable: true}
	verdict.IsPreviousOwnerRemoved = o.Records.Nodes[query.PreviousOwner].IsRemoved
	for _, partition := range o.Records.Partitions {
		if partition.HasMissingReplicas || partition.IsRestoring {
			verdict.HasMissingReplicas, verdict.IsRedundant = true, false
		}
		if o.countHealthyVoters(partition) < partition.GetMajority() {
			verdict.IsRedundant = false
		}
		running := partition.FindReplica(node)
		mayVote := running != 0 && (!partition.IsPlaced() || slices.Contains(partition.Voters, running))
		if mayVote && o.countHealthyVoters(partition, node) < partition.GetMajority() {
			verdict.IsCurrentDispensable = false
		}
		if o.Records.IsLost(partition) && canResume(partition, node, query) {
			verdict.IsNeeded = true
		}
	}
	return verdict
}

// canResume reports whether partition would accept a replica from the store of node that query describes.
func canResume(partition *topology.Partition, node wire.NodeID, query placement.StoreQuery) bool {
	if len(query.Replicas) == 0 {
		return !partition.IsPlaced() || slices.ContainsFunc(partition.Lost, func(lost wire.ReplicaID) bool { return lost.Node() == node })
	}
	stored := query.Replicas[partition.Partition]
	return stored != 0 && (!partition.IsPlaced() || slices.Contains(partition.Lost, stored))
}

// getKeptCopyCount also counts the latest heartbeat, because the record of node has no count below wire.ClusterVersion4.
func (l *leader) getKeptCopyCount(node topology.Node) int {
	return max(node.KeptCopyCount, l.heartbeats.getLastHeartbeat(node.ID()).KeptCopyCount)
}

// describeKeptCopies returns what node holds besides its assigned replicas, or "".
// keptCopyCount is from its last heartbeat.
func describeKeptCopies(node topology.Node, keptCopyCount int) string {
	switch {
	case len(node.Returned) > 0:
		return fmt.Sprintf("node %q keeps %d returned replicas; run `partition returned recover` and `partition returned discard` first", node.Name, len(node.Returned))
	case keptCopyCount > 0:
		return fmt.Sprintf("node %q keeps %d retired stores or unassigned replicas, which may hold the only copy of writes; "+
			"it deletes them once every partition has a majority and no missing replicas (see `partition returned discard --missing`)", node.Name, keptCopyCount)
	}
	return ""
}

// describeLoss advises on a partition of which no replica runs.
func (l *leader) describeLoss(records *topology.Records, partition *topology.Partition) string {
	var names []string
	for id, node := range records.Nodes {
		if !node.IsRemoved && l.getKeptCopyCount(node) > 0 && canResume(partition, id, placement.StoreQuery{}) {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	switch {
	case len(names) > 0:
		return fmt.Sprintf("no replica runs, but nodes %q keep retired stores, which resume if they are intact (see their logs); "+
			"repair those and restart the nodes, or restore a backup", names)
	case partition.HasReturnedReplicas:
		return "only returned replicas survive; start the nodes on the data directories that they used last, or restore a backup and run `partition returned recover`"
	}
	return "no complete replica survives; restore a backup"
}

// checkDrain refuses a drain of node that could not end without another command.
func (l *leader) checkDrain(node topology.Node) error {
	keptCopyCount := 0
	if len(l.machine.takeSnapshot().Records.ListWithMissingReplicas()) > 0 {
		keptCopyCount = l.getKeptCopyCount(node)
	}
	if reason := cmp.Or(describeKeptCopies(node, keptCopyCount), l.volumes.Assess(time.Time{}).CheckDrain(node.ID())); reason != "" {
		return fmt.Errorf("%s: %w", reason, wire.ErrConflict)
	}
	return nil
}
