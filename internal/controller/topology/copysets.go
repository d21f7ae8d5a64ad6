package topology

import (
	"math/rand/v2"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// copysetsPerNode gives each node 18 peers, and leaves room for a repair.
const copysetsPerNode = 9

// PlanCreation places the given partitions evenly on the usable nodes that are
// up. It returns nothing if there are fewer than minNodeCount of them.
func PlanCreation(records *Records, health map[wire.NodeID]Health, partitions []*Partition, minNodeCount int) []Move {
	m := newModel(records, health)
	if len(m.usable) == 0 || len(m.usable)+len(m.surplus) < minNodeCount {
		return nil
	}
	// Each copyset takes the least loaded nodes, so any prefix of the list is
	// balanced and partitions can be dealt in rotation.
	copysets := make([][]*candidate, min(len(m.usable)*copysetsPerNode/ReplicaCount, len(partitions)))
	tieBreaker := rand.NewPCG(uint64(len(m.usable)), uint64(len(partitions)))
	for index := range copysets {
		copysets[index] = m.chooseCopyset(tieBreaker)
	}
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
