package topology

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// While nodes are unbalanced, partitions split until each node holds minReplicasPerNode.
	// Moving one then changes its share by less than the planner's tolerance.
	minReplicasPerNode = 16
	maxReplicasPerNode = 256
	// partitionsPerNodeSize relates the bytes of a node to those of a partition.
	partitionsPerNodeSize = 64
	// Nodes are unbalanced if one differs from the mean by more than these fractions.
	maxByteImbalance, maxLoadImbalance = 0.08, 0.18
)

// Usage is what has been measured of one partition.
type Usage struct {
	SizeBytes, WritesPerSecond, ReadsPerSecond float64
	// HasSize is false between a split and the next reclamation pass.
	HasSize bool
	// IsLoadSustained means that the rates cover enough time to act on them.
	IsLoadSustained bool
	IsPinned        bool
}

// getNodeLoad returns the requests per second that the partition causes on all its
// nodes together: each replica applies a write, and only the leader serves a read.
func (u Usage) getNodeLoad() float64 { return ReplicaCount*u.WritesPerSecond + u.ReadsPerSecond }

// Limits say when a partition splits, and when partitions need more nodes.
type Limits struct {
	PartitionBytes, PartitionRequestsPerSecond float64
	// NodeDiskBytes and NodeRequestsPerSecond are what a node should carry at most.
	NodeDiskBytes, NodeRequestsPerSecond float64
}

// Demand is what the partitions ask of the nodes. The zero value weighs each partition
// by the width of its range.
type Demand struct {
	Weights map[wire.PartitionID]Weight
	Pinned  map[wire.PartitionID]bool
	// NodeCount is how many nodes the bytes and the sustained load need.
	NodeCount int
	// Splits lists the partitions that should split, heaviest first.
	Splits []SplitCandidate
	// PreferredZone, unless empty, is where the partitions' leaders should be.
	PreferredZone string
}

// SplitCandidate is a partition that is too large, too busy, or too coarse to balance.
type SplitCandidate struct {
	Partition wire.PartitionID
	IsByLoad  bool
}

// getWidth returns the fraction of all storage IDs that users holds. Storage IDs are
// random, so that is also its expected share of the bytes and the load.
func getWidth(users wire.Range) float64 {
	return math.Ldexp(float64(binary.BigEndian.Uint64(users.End[:])-1-binary.BigEndian.Uint64(users.Start[:]))+1, -64)
}

func (d Demand) getWeight(partition *Partition, partitionCount int) Weight {
	if weight, isMeasured := d.Weights[partition.Partition]; isMeasured {
		return weight
	}
	weight := convertShare(getWidth(partition.Range), partitionCount)
	return Weight{Bytes: weight, Load: weight}
}

// estimateUsage completes usages, in the order of records.Partitions, by giving the
// unmeasured partitions the mean bytes and load of a range of their width.
func estimateUsage(records *Records, usages map[wire.PartitionID]Usage) (sizes, loads []float64) {
	var sizedWidth, totalBytes, loadedWidth, totalLoad float64
	for _, partition := range records.Partitions {
		usage, isMeasured := usages[partition.Partition]
		if usage.HasSize {
			sizedWidth, totalBytes = sizedWidth+getWidth(partition.Range), totalBytes+usage.SizeBytes
		}
		if isMeasured {
			loadedWidth, totalLoad = loadedWidth+getWidth(partition.Range), totalLoad+usage.getNodeLoad()
		}
	}
	for _, partition := range records.Partitions {
		usage, isMeasured := usages[partition.Partition]
		size, load := usage.SizeBytes, usage.getNodeLoad()
		// A leader omits a partition that never split while it is empty and idle.
		if !usage.HasSize && sizedWidth > 0 && (isMeasured || partition.Generation > 0) {
			size = totalBytes / sizedWidth * getWidth(partition.Range)
		}
		if !isMeasured && loadedWidth > 0 && partition.Generation > 0 {
			load = totalLoad / loadedWidth * getWidth(partition.Range)
		}
		sizes, loads = append(sizes, size), append(loads, load)
	}
	return sizes, loads
}

// AssessDemand derives the weights, the node count and the splits from usages.
func AssessDemand(records *Records, usages map[wire.PartitionID]Usage, limits Limits) Demand {
	sizes, loads := estimateUsage(records, usages)
	var totalBytes, totalLoad, sustainedLoad float64
	for index, partition := range records.Partitions {
		totalBytes, totalLoad = totalBytes+sizes[index], totalLoad+loads[index]
		if usages[partition.Partition].IsLoadSustained {
			sustainedLoad += loads[index]
		}
	}
	partitionCount := len(records.Partitions)
	nodeBytes := min(partitionsPerNodeSize*limits.PartitionBytes, limits.NodeDiskBytes)
	// With three zones each holds one replica of everything, so nodes come in threes.
	copysetCount := math.Ceil(max(totalBytes/nodeBytes, sustainedLoad/ReplicaCount/limits.NodeRequestsPerSecond, float64(partitionCount)/maxReplicasPerNode))
	demand := Demand{Weights: map[wire.PartitionID]Weight{}, Pinned: map[wire.PartitionID]bool{}, NodeCount: ReplicaCount * int(copysetCount)}
	// Each measurement starts from an assumed amount that is spread evenly, so it counts
	// only once it is large enough to matter.
	assumedBytes := limits.PartitionBytes / 4 * max(float64(len(records.countReplicasByNode()))/ReplicaCount, 1)
	assumedLoad := limits.NodeRequestsPerSecond / 2
	shares := nodeShares{}
	for index, partition := range records.Partitions {
		id, usage := partition.Partition, usages[partition.Partition]
		byteShare := (sizes[index] + assumedBytes*getWidth(partition.Range)) / (totalBytes + assumedBytes)
		loadShare := removeFluctuation((loads[index]+assumedLoad*byteShare)/(totalLoad+assumedLoad), byteShare)
		weight := Weight{Bytes: convertShare(byteShare, partitionCount), Load: convertShare(loadShare, partitionCount)}
		if demand.Weights[id] = weight; usage.IsPinned {
			demand.Pinned[id] = true
		}
		shares.addPartition(partition, usage, byteShare, loadShare)
	}
	maxWeight := getMaxWeight(records, demand.NodeCount, shares)
	for _, partition := range records.Partitions {
		id := partition.Partition
		switch usage, weight := usages[id], demand.Weights[id]; {
		case usage.HasSize && usage.SizeBytes > limits.PartitionBytes:
			demand.Splits = append(demand.Splits, SplitCandidate{Partition: id})
		case usage.IsLoadSustained && usage.WritesPerSecond+usage.ReadsPerSecond > limits.PartitionRequestsPerSecond:
			demand.Splits = append(demand.Splits, SplitCandidate{Partition: id, IsByLoad: true})
		case usage.IsLoadSustained && max(weight.Bytes, weight.Load/2) > maxWeight:
			demand.Splits = append(demand.Splits, SplitCandidate{Partition: id, IsByLoad: !usage.HasSize || weight.Load/2 > weight.Bytes})
		}
	}
	slices.SortStableFunc(demand.Splits, func(a, b SplitCandidate) int {
		return demand.Weights[b.Partition].getMean() - demand.Weights[a.Partition].getMean()
	})
	return demand
}

// removeFluctuation moves loadShare toward byteShare by a fraction of byteShare. Sessions cause
// such differences for a minute or so, whereas a move gives two nodes new peers for good.
func removeFluctuation(loadShare, byteShare float64) float64 {
	const ignoredFraction = 0.3
	return loadShare - min(max(loadShare-byteShare, -ignoredFraction*byteShare), ignoredFraction*byteShare)
}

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

func (s nodeShares) isBalanced() bool {
	nodeCount := float64(len(s))
	for _, share := range s {
		if math.Abs(share.bytes*nodeCount-1) > maxByteImbalance || math.Abs(share.load*nodeCount-1) > maxLoadImbalance {
			return false
		}
	}
	return true
}

// getMaxWeight returns the weight above which a partition is too coarse to balance over
// the nodes that neededCount and the cluster allow. Balanced nodes need no more
// partitions, which would only make their batches smaller.
func getMaxWeight(records *Records, neededCount int, shares nodeShares) int {
	nodeCount := min(neededCount, records.CountUsableNodes())
	if nodeCount <= ReplicaCount || len(shares) >= nodeCount && shares.isBalanced() {
		return math.MaxInt
	}
	const slack = 1.25
	return int(math.Ceil(slack * float64(len(records.Partitions)*meanWeight*ReplicaCount) / float64(nodeCount*minReplicasPerNode)))
}
