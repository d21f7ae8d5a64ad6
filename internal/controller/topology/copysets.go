package topology

import (
	"math/rand/v2"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxCopysetsPerNode gives each node at most 18 peers.
const maxCopysetsPerNode = 9

// PlanCreation places the given partitions evenly on the usable nodes that are
// up. It returns nothing if there are fewer than minNodeCount of them.
func PlanCreation(records *Records, health map[wire.NodeID]Health, partitions []*Partition, minNodeCount int) []Move {
	m := newModel(records, health)
	if len(m.usable) == 0 || len(m.usable)+len(m.surplus) < minNodeCount {
		return nil
	}
	copysets := m.chooseCopysets(len(partitions))
	for _, node := range m.usable {
		node.leaderWeight = 0
	}
	for index, partition := range partitions {
		members := copysets[index%len(copysets)]
		g := &group{record: partition, members: members, leader: findLeastLeading(members)}
		g.leader.leaderWeight++
		m.recordMove(g)
	}
	return m.moves
}

// chooseCopysets returns the fewest copysets that give every node an equal share. Each
// peer costs a busy node its own packets in every round (journal/many-nodes.md).
// Each copyset takes the least loaded nodes, so partitions can be dealt in rotation.
func (m *model) chooseCopysets(partitionCount int) (copysets [][]*candidate) {
	tieBreaker := rand.NewPCG(uint64(len(m.usable)), uint64(partitionCount))
	hasOtherShare := func(node *candidate) bool { return node.replicaWeight != m.usable[0].replicaWeight }
	for range min(len(m.usable)*maxCopysetsPerNode/ReplicaCount, partitionCount) {
		copysets = append(copysets, m.chooseCopyset(tieBreaker))
		if !slices.ContainsFunc(m.usable, hasOtherShare) {
			break
		}
	}
	return copysets
}

// chooseCopyset picks nodes that are not yet peers where it can, which spreads
// the rebuilding of a node over as many others as possible.
func (m *model) chooseCopyset(tieBreaker rand.Source) []*candidate {
	var members []*candidate
	for range min(ReplicaCount, len(m.usable)) {
		members = append(members, chooseCandidate(m.usable, members, func(node *candidate) rank {
			return rank{node.computeConflictCost(members, nil), node.replicaWeight.getMean(), -node.countNewPeers(members, nil), int(tieBreaker.Uint64())}
		}))
	}
	(&group{members: members, leader: members[0], weight: Weight{Bytes: 1, Load: 1}}).updateCounts(1)
	return members
}
