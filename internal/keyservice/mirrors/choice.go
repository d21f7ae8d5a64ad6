package mirrors

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// ChooseNodes returns the nodes that should hold the mirrors. They are the voters of one partition, which
// the controller has spread over zones and hosts. The current nodes stay until a partition has more nodes that work,
// since each new mirror needs a base. A node that has no replica left, as after a drain, no longer counts as working.
func ChooseNodes(current []wire.NodeID, partitions []*placement.Partition, hasFailed func(wire.NodeID) bool) []wire.NodeID {
	hasReplica, isComplete := map[wire.NodeID]bool{}, len(partitions) > 0
	for _, partition := range partitions {
		isComplete = isComplete && len(partition.Target) > 0
		for _, replica := range partition.Target {
			hasReplica[replica.Node()] = true
		}
	}
	working := slices.DeleteFunc(slices.Clone(current), func(node wire.NodeID) bool {
		return hasFailed(node) || (isComplete && !hasReplica[node])
	})
	chosen, chosenCount, chosenOverlap := current, len(working), len(working)
	for _, partition := range partitions {
		var nodes []wire.NodeID
		workingCount, overlap := 0, 0
		for _, replica := range partition.Target {
			if nodes = append(nodes, replica.Node()); !hasFailed(replica.Node()) {
				workingCount++
			}
			if slices.Contains(working, replica.Node()) {
				overlap++
			}
		}
		if workingCount > chosenCount || (workingCount == chosenCount && overlap > chosenOverlap) {
			chosen, chosenCount, chosenOverlap = slices.Sorted(slices.Values(nodes)), workingCount, overlap
		}
	}
	return chosen
}

// SpreadNodes returns the working voters of a partition that spans more zones than current, or else current. After the outage
// of a zone the controller spreads the partitions again, and the mirrors follow with as few new bases as possible.
func SpreadNodes(current []wire.NodeID, partitions []*placement.Partition, hasFailed func(wire.NodeID) bool, zones map[wire.NodeID]string) []wire.NodeID {
	countZones := func(nodes []wire.NodeID) int {
		distinct := map[string]bool{}
		for _, node := range nodes {
			distinct[zones[node]] = true
		}
		return len(distinct)
	}
	chosen, chosenZoneCount, chosenOverlap := current, countZones(current), len(current)
	for _, partition := range partitions {
		var nodes []wire.NodeID
		overlap := 0
		for _, replica := range partition.Target {
			if nodes = append(nodes, replica.Node()); slices.Contains(current, replica.Node()) {
				overlap++
			}
		}
		zoneCount := countZones(nodes)
		isBetter := zoneCount > chosenZoneCount || (zoneCount == chosenZoneCount && overlap > chosenOverlap)
		if isBetter && len(nodes) >= len(current) && !slices.ContainsFunc(nodes, hasFailed) {
			chosen, chosenZoneCount, chosenOverlap = slices.Sorted(slices.Values(nodes)), zoneCount, overlap
		}
	}
	return chosen
}
