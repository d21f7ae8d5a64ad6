package topology

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	maxReplicasPerNode = 256
	// partitionsPerNodeSize relates the bytes of a node to those of a partition.
	partitionsPerNodeSize = 64
	// loadFluctuation is the fraction by which sessions change a partition's load for a minute
	// or so. A move would take about as long.
	loadFluctuation = 0.3
)

// Usage is what has been measured of one partition.
type Usage struct {
	SizeBytes, WritesPerSecond, ReadsPerSecond float64
	// RecentGrowthBytes is by how much SizeBytes rose in the last few minutes.
	RecentGrowthBytes float64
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
	// DownNodeCount is how many of the nodes that can hold replicas are not up.
	DownNodeCount int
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
	var totalBytes, totalLoad, sustainedLoad, growthBytes float64
	for index, partition := range records.Partitions {
		totalBytes, totalLoad = totalBytes+sizes[index], totalLoad+loads[index]
		growthBytes += usages[partition.Partition].RecentGrowthBytes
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
		// Sizes are measured at different times, so differences within the recent growth mean nothing.
		width := getWidth(partition.Range)
		sizeBytes := moveToward(sizes[index], totalBytes*width, growthBytes*width)
		byteShare := (sizeBytes + assumedBytes*width) / (totalBytes + assumedBytes)
		loadShare := moveToward((loads[index]+assumedLoad*byteShare)/(totalLoad+assumedLoad), byteShare, loadFluctuation*byteShare)
		weight := Weight{Bytes: convertShare(byteShare, partitionCount), Load: convertShare(loadShare, partitionCount)}
		if demand.Weights[id] = weight; usage.IsPinned {
			demand.Pinned[id] = true
		}
		shares.addPartition(partition, usage, byteShare, loadShare)
	}
	maxWeight, sources := shares.findSplitSources(records, min(demand.NodeCount, records.CountUsableNodes()-limits.DownNodeCount))
	isOnSource := func(replica wire.ReplicaID) bool { return sources[replica.Node()] }
	for _, partition := range records.Partitions {
		id := partition.Partition
		switch usage, weight := usages[id], demand.Weights[id]; {
		case usage.HasSize && usage.SizeBytes > limits.PartitionBytes:
			demand.Splits = append(demand.Splits, SplitCandidate{Partition: id})
		case usage.IsLoadSustained && usage.WritesPerSecond+usage.ReadsPerSecond > limits.PartitionRequestsPerSecond:
			demand.Splits = append(demand.Splits, SplitCandidate{Partition: id, IsByLoad: true})
		case usage.IsLoadSustained && max(weight.Bytes, weight.Load/2) > maxWeight && slices.ContainsFunc(partition.Target, isOnSource):
			demand.Splits = append(demand.Splits, SplitCandidate{Partition: id, IsByLoad: !usage.HasSize || weight.Load/2 > weight.Bytes})
		}
	}
	slices.SortStableFunc(demand.Splits, func(a, b SplitCandidate) int {
		return demand.Weights[b.Partition].getMean() - demand.Weights[a.Partition].getMean()
	})
	return demand
}

// moveToward returns value moved toward expected by at most maxDistance.
func moveToward(value, expected, maxDistance float64) float64 {
	return value - min(max(value-expected, -maxDistance), maxDistance)
}
