package topology

import (
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// hostConflictCost makes sharing a host worse than any sharing of zones.
	hostConflictCost = ReplicaCount + 1
	// toleranceDivisor sets the tolerated imbalance to an eighth of the mean load.
	toleranceDivisor = 8
)

// Health is what the controller leader observes about a storage node. A node that
// is neither up nor dead is left alone.
type Health struct {
	IsUp bool
	// IsDead means down for longer than the repair delay.
	IsDead     bool
	IsDiskFull bool
	// IsDiskExhausted means that the node is about to refuse data. It implies IsDiskFull.
	IsDiskExhausted bool
	// IsUnreachable means that the node is up, but accepts no connection from other storage nodes.
	// It keeps its voters, and gets no new replica.
	IsUnreachable bool
	// IsSlow is the verdict of the node's peerhealth.Monitor. It causes no move, but a replacement prefers another node.
	IsSlow bool
}

// candidate is a node in the planner's model of the cluster.
type candidate struct {
	Health
	id         wire.NodeID
	zone, host string
	// isUsable means that the node may receive replicas.
	isUsable   bool
	isDraining bool
	// isSurplus means that the node could hold partitions, but enough others do.
	isSurplus bool
	// replicaWeight and leaderWeight sum the weights of the node's groups, and the load of those that it leads.
	replicaWeight Weight
	leaderWeight  int
	incomingCount int
	outgoingCount int
	// peers counts the partitions shared with each other node.
	peers map[*candidate]int
	// groups lists the node's partitions as of the start of the planning pass.
	groups []*group
	// copyset is nil unless the node is part of the Layout.
	copyset *copyset
}

// group is a partition in the planner's model.
type group struct {
	record  *Partition
	members []*candidate
	leader  *candidate
	weight  Weight
	// copyset is where the group belongs, or nil without a Layout.
	copyset *copyset
	// isPinned means that a move would interrupt a backup or a migration.
	isPinned  bool
	hasQuorum bool
	isPlanned bool
}

// model is the placement that results from the moves planned so far.
type model struct {
	candidates map[wire.NodeID]*candidate
	// recordNodes are chosen to hold the partitions, and usable are those of them that are up.
	// Both are sorted by ID.
	recordNodes, usable []*candidate
	// surplus takes replicas only for a repair that no usable node has room for.
	surplus []*candidate
	groups  []*group
	// tolerance is the difference in replicaWeight that is left unbalanced.
	tolerance int
	moves     []Move
}

func newModel(records *Records, health map[wire.NodeID]Health) *model {
	m := &model{candidates: make(map[wire.NodeID]*candidate, len(records.Nodes))}
	var eligible []*candidate
	for _, id := range slices.Sorted(maps.Keys(records.Nodes)) {
		if node := m.getCandidate(id, records, health); records.Nodes[id].CanHoldReplicas() && !node.IsDead {
			eligible = append(eligible, node)
		}
	}
	if slices.ContainsFunc(eligible, func(node *candidate) bool { return node.IsUnreachable }) {
		replicaCounts := records.countReplicasByNode()
		eligible = slices.DeleteFunc(eligible, func(node *candidate) bool { return node.IsUnreachable && replicaCounts[node.id] == 0 })
	}
	markSurplus(records, eligible)
	for _, node := range eligible {
		if !node.isSurplus {
			m.recordNodes = append(m.recordNodes, node)
		}
		if node.isUsable && node.isSurplus {
			m.surplus = append(m.surplus, node)
		} else if node.isUsable {
			m.usable = append(m.usable, node)
		}
	}
	m.tolerance = len(records.Partitions) * meanWeight * ReplicaCount / max(len(m.usable), 1) / toleranceDivisor
	return m
}

func (m *model) getCandidate(id wire.NodeID, records *Records, health map[wire.NodeID]Health) *candidate {
	if node := m.candidates[id]; node != nil {
		return node
	}
	record := records.Nodes[id]
	node := &candidate{
		Health: health[id], id: id, zone: record.Zone, host: record.Host,
		isDraining: record.IsDraining, peers: map[*candidate]int{},
	}
	if record.IsRemoved {
		node.Health = Health{IsDead: true}
	}
	node.isUsable = node.IsUp && !node.IsUnreachable && record.CanHoldReplicas()
	m.candidates[id] = node
	return node
}

// loadPartitions adds the current placement to the model.
func (m *model) loadPartitions(records *Records, health map[wire.NodeID]Health, demand Demand) {
	for _, record := range records.Partitions {
		if !record.IsPlaced() {
			continue
		}
		upCount, upVoterCount := 0, 0
		for replica := range record.Replicas() {
			if m.getCandidate(replica.Node(), records, health).IsUp {
				upCount++
				if slices.Contains(record.Voters, replica) {
					upVoterCount++
				}
			}
		}
		// Without a majority of its voters a group copies nothing, so it must not occupy the move slots of its nodes.
		canCopy := upVoterCount >= record.GetMajority()
		g := &group{record: record, leader: m.candidates[record.PreferredLeader], hasQuorum: upCount >= record.GetMajority()}
		g.weight, g.isPinned = demand.getWeight(record, len(records.Partitions)), demand.Pinned[record.Partition]
		for _, replica := range record.Target {
			member := m.candidates[replica.Node()]
			g.members, member.groups = append(g.members, member), append(member.groups, g)
			if canCopy && !slices.Contains(record.Voters, replica) {
				member.incomingCount++
			}
		}
		for _, replica := range record.Outgoing {
			if canCopy {
				m.candidates[replica.Node()].outgoingCount++
			}
		}
		g.updateCounts(1)
		m.groups = append(m.groups, g)
	}
}

// updateCounts adds the group to its members' counts, or with delta -1 removes it.
func (g *group) updateCounts(delta int) {
	g.leader.leaderWeight += delta * g.weight.Load
	for _, member := range g.members {
		member.replicaWeight = member.replicaWeight.add(g.weight, delta)
		for _, peer := range g.members {
			if peer == member {
				continue
			}
			if member.peers[peer] += delta; member.peers[peer] == 0 {
				delete(member.peers, peer)
			}
		}
	}
}

// isStable reports whether the group can move without adding to a risk.
func (g *group) isStable() bool {
	isDown := func(member *candidate) bool { return !member.IsUp || member.IsUnreachable }
	return !g.isPlanned && !g.record.IsChanging && !g.record.IsIncomplete() && g.record.Split == nil && !slices.ContainsFunc(g.members, isDown)
}

// isIncoming reports whether the replica of member is not known to be a voter.
func (g *group) isIncoming(member *candidate) bool {
	return !slices.Contains(g.record.Voters, g.record.FindReplica(member.id))
}

// listMembersExcept returns the group's members without excluded.
func (g *group) listMembersExcept(excluded *candidate) []*candidate {
	return slices.DeleteFunc(slices.Clone(g.members), func(member *candidate) bool { return member == excluded })
}

// moveReplica plans to replace source, unless it is nil, with destination,
// unless that is nil.
func (m *model) moveReplica(g *group, source, destination *candidate) {
	g.updateCounts(-1)
	g.members = g.listMembersExcept(source)
	if g.leader == source {
		g.leader = destination
		if len(g.members) > 0 {
			g.leader = findLeastLeading(g.members)
		}
	}
	if destination != nil {
		g.members = append(g.members, destination)
		destination.incomingCount++
	}
	g.updateCounts(1)
	m.recordMove(g)
}

func (m *model) recordMove(g *group) {
	move := Move{Partition: g.record.Partition, BaseIndex: g.record.ModifiedIndex, Leader: g.leader.id}
	for _, member := range g.members {
		move.Nodes = append(move.Nodes, member.id)
	}
	g.isPlanned, m.moves = true, append(m.moves, move)
}

func findLeastLeading(members []*candidate) *candidate {
	return slices.MinFunc(members, func(a, b *candidate) int { return a.leaderWeight - b.leaderWeight })
}

// computeConflictCost measures the failure domains that c shares with the
// members other than itself and excluded.
func (c *candidate) computeConflictCost(members []*candidate, excluded *candidate) int {
	cost := 0
	for _, member := range members {
		if member == c || member == excluded {
			continue
		}
		if c.host != "" && member.host == c.host {
			cost += hostConflictCost
		}
		if member.zone == c.zone {
			cost++
		}
	}
	return cost
}

// countNewPeers returns how many of the members other than excluded share no
// partition with c yet.
func (c *candidate) countNewPeers(members []*candidate, excluded *candidate) int {
	count := 0
	for _, member := range members {
		if member != excluded && c.peers[member] == 0 {
			count++
		}
	}
	return count
}

// rank orders choices lexicographically; the lowest wins.
type rank [5]int

func (r rank) isBetter(other rank) bool { return slices.Compare(r[:], other[:]) < 0 }

// chooseCandidate returns the best of nodes outside members, or nil.
func chooseCandidate(nodes, members []*candidate, computeRank func(*candidate) rank) *candidate {
	var best *candidate
	var bestRank rank
	for _, node := range nodes {
		if slices.Contains(members, node) {
			continue
		}
		if nodeRank := computeRank(node); best == nil || nodeRank.isBetter(bestRank) {
			best, bestRank = node, nodeRank
		}
	}
	return best
}
