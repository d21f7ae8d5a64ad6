package topology

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// A node that must give up load splits its partitions until it holds about minReplicasPerNode.
	// Moving one then changes its share by less than the planner's tolerance.
	minReplicasPerNode = 16
	// Nodes are unbalanced if one differs from the mean by more than these fractions.
	maxByteImbalance, maxLoadImbalance = 0.08, 0.18
)

// nodeShares holds the fraction of all bytes and of all load that each node carries.
type nodeShares map[wire.NodeID]struct{ bytes, load float64 }

func (s nodeShares) addPartition(partition *Partition, usage Usage, byteShare, loadShare float64) {
	readShare := loadShare * usage.ReadsPerSecond / max(usage.getNodeLoad(), 1)
	for _, replica := range partition.Target {
		share := s[replica.Node()]
		share.bytes += byteShare / ReplicaCount
		share.load += (loadShare - readShare) / ReplicaCount
		if replica.Node() == partition.PreferredLeader {
			share.load += readShare
		}
		s[replica.Node()] = share
	}
}

// findSplitSources returns the nodes whose partitions should split if they exceed maxWeight, which is
// too coarse to balance over nodeCount nodes. Splits elsewhere would only make batches smaller.
func (s nodeShares) findSplitSources(records *Records, nodeCount int) (maxWeight int, sources map[wire.NodeID]bool) {
	if nodeCount <= ReplicaCount {
		return math.MaxInt, nil
	}
	const slack = 1.25
	maxWeight = int(math.Ceil(slack * float64(len(records.Partitions)*meanWeight*ReplicaCount) / float64(nodeCount*minReplicasPerNode)))
	sources = map[wire.NodeID]bool{}
	switch {
	case len(s)+ReplicaCount <= nodeCount:
		// A new copyset takes a little from every other.
		for node := range s {
			sources[node] = true
		}
	case slices.ContainsFunc(records.Partitions, func(partition *Partition) bool { return partition.IsChanging }):
		// The moves in progress may restore the balance.
	default:
		for _, nodes := range s.groupComparableNodes(records) {
			markHeaviestIfUnbalanced(sources, nodes, maxByteImbalance, func(node wire.NodeID) float64 { return s[node].bytes })
			markHeaviestIfUnbalanced(sources, nodes, maxLoadImbalance, func(node wire.NodeID) float64 { return s[node].load })
		}
	}
	return maxWeight, sources
}

// groupComparableNodes returns the sets of nodes between which replicas can move. With ReplicaCount
// zones each holds one replica of everything, so no split evens out zones of different sizes.
func (s nodeShares) groupComparableNodes(records *Records) [][]wire.NodeID {
	nodes, byZone := slices.Sorted(maps.Keys(s)), map[string][]wire.NodeID{}
	for _, node := range nodes {
		zone := records.Nodes[node].Zone
		byZone[zone] = append(byZone[zone], node)
	}
	if len(byZone) == ReplicaCount || len(nodes) == 0 {
		return slices.Collect(maps.Values(byZone))
	}
	return [][]wire.NodeID{nodes}
}

// markHeaviestIfUnbalanced marks each node that is too far above the mean, and the heaviest if one is too far below.
func markHeaviestIfUnbalanced(marked map[wire.NodeID]bool, nodes []wire.NodeID, maxImbalance float64, getShare func(wire.NodeID) float64) {
	meanShare := 0.0
	for _, node := range nodes {
		meanShare += getShare(node) / float64(len(nodes))
	}
	if slices.ContainsFunc(nodes, func(node wire.NodeID) bool { return math.Abs(getShare(node)-meanShare) > maxImbalance*meanShare }) {
		marked[slices.MaxFunc(nodes, func(a, b wire.NodeID) int { return cmp.Compare(getShare(a), getShare(b)) })] = true
	}
	for _, node := range nodes {
		if getShare(node) > (1+maxImbalance)*meanShare {
			marked[node] = true
		}
	}
}
