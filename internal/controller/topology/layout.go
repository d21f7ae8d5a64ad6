package topology

import (
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Layout divides the record nodes into disjoint copysets, so that each node has two peers
// (journal/many-nodes.md). It is the planner's only state between passes: a partition changes its
// copyset one replica at a time, and the records do not show in which direction. The zero value
// is ready for use. It is derived from the placement, so losing it costs at most some copies.
type Layout struct {
	copysets [][ReplicaCount]wire.NodeID
	// destinations holds the index in copysets of each partition that is between two of them.
	destinations map[wire.PartitionID]int
}

// copyset is a set of nodes that hold the same partitions once the planned moves have ended.
type copyset struct {
	index   int
	members []*candidate
	groups  []*group
	weight  Weight
}

// resolveCopysets returns the copysets of m.recordNodes, or nil if those cannot be divided evenly.
func (l *Layout) resolveCopysets(m *model) []*copyset {
	if !l.coversNodes(m.recordNodes) {
		*l = Layout{copysets: m.divideRecordNodes(), destinations: map[wire.PartitionID]int{}}
	}
	// A full disk would keep the two other nodes of its copyset from taking their share.
	if slices.ContainsFunc(m.recordNodes, func(node *candidate) bool { return node.IsDiskFull }) {
		*l = Layout{}
	}
	var copysets []*copyset
	for index, ids := range l.copysets {
		set := &copyset{index: index}
		for _, id := range ids {
			set.members = append(set.members, m.candidates[id])
			m.candidates[id].copyset = set
		}
		copysets = append(copysets, set)
	}
	return copysets
}

// coversNodes reports whether the copysets consist of nodes, which is sorted by ID,
// and still span the failure domains.
func (l *Layout) coversNodes(nodes []*candidate) bool {
	available := countDomains(nodes)
	for _, ids := range l.copysets {
		var members []*candidate
		for _, id := range ids {
			index, exists := slices.BinarySearchFunc(nodes, id, func(node *candidate, id wire.NodeID) int { return cmp.Compare(node.id, id) })
			if !exists {
				return false
			}
			members = append(members, nodes[index])
		}
		if countDomains(members) != available {
			return false
		}
	}
	return len(l.copysets)*ReplicaCount == len(nodes)
}

func listSortedIDs(members []*candidate) (ids [ReplicaCount]wire.NodeID) {
	for index, member := range members {
		ids[index] = member.id
	}
	slices.Sort(ids[:])
	return ids
}

// divideRecordNodes keeps the heaviest existing copysets, and forms new ones of the remaining
// nodes. It returns nil unless each spans as many failure domains as the nodes allow.
func (m *model) divideRecordNodes() (copysets [][ReplicaCount]wire.NodeID) {
	available := countDomains(m.recordNodes)
	// Two zones usually mean that the third has failed, and its return would undo every move.
	if len(m.recordNodes)%ReplicaCount != 0 || available.zones == 2 {
		return nil
	}
	isRemaining, zoneSizes := map[*candidate]bool{}, map[string]int{}
	for _, node := range m.recordNodes {
		isRemaining[node] = true
		zoneSizes[node.zone]++
	}
	isTaken := func(node *candidate) bool { return !isRemaining[node] }
	addCopyset := func(members []*candidate) {
		copysets = append(copysets, listSortedIDs(members))
		for _, member := range members {
			delete(isRemaining, member)
			zoneSizes[member.zone]--
		}
	}
	for _, existing := range m.listExistingCopysets() {
		if !slices.ContainsFunc(existing.members, isTaken) && countDomains(existing.members) == available {
			addCopyset(existing.members)
		}
	}
	for remaining := slices.Clone(m.recordNodes); len(isRemaining) > 0; {
		remaining = slices.DeleteFunc(remaining, isTaken)
		var members []*candidate
		for range ReplicaCount {
			members = append(members, chooseCandidate(remaining, members, func(node *candidate) rank {
				return rank{node.computeConflictCost(members, nil), node.countNewPeers(members, nil), -zoneSizes[node.zone], rankByWeight(node, members)}
			}))
		}
		if countDomains(members) != available {
			return nil
		}
		addCopyset(members)
	}
	return copysets
}

// rankByWeight starts a copyset with the heaviest node and completes it with the lightest,
// so that the survivors of a copyset get an empty node.
func rankByWeight(node *candidate, members []*candidate) int {
	if len(members) == 0 {
		return -node.replicaWeight.getMean()
	}
	return node.replicaWeight.getMean()
}

// listExistingCopysets returns the distinct targets of the partitions, heaviest first.
func (m *model) listExistingCopysets() (copysets []*copyset) {
	byIDs := map[[ReplicaCount]wire.NodeID]*copyset{}
	for _, g := range m.groups {
		if len(g.members) != ReplicaCount {
			continue
		}
		ids := listSortedIDs(g.members)
		if byIDs[ids] == nil {
			byIDs[ids] = &copyset{members: g.members}
			copysets = append(copysets, byIDs[ids])
		}
		byIDs[ids].weight = byIDs[ids].weight.add(g.weight, 1)
	}
	slices.SortStableFunc(copysets, func(a, b *copyset) int { return compareCopysetWeights(b, a) })
	return copysets
}

func compareCopysetWeights(a, b *copyset) int { return a.weight.getMean() - b.weight.getMean() }

// countMissingReplicas returns how many copies it takes to bring g to the copyset.
func (c *copyset) countMissingReplicas(g *group) int {
	count := ReplicaCount
	for _, member := range g.members {
		if member.copyset == c {
			count--
		}
	}
	return count
}

func (c *copyset) addGroup(g *group) {
	if previous := g.copyset; previous != nil {
		previous.weight = previous.weight.add(g.weight, -1)
		previous.groups = slices.DeleteFunc(previous.groups, func(other *group) bool { return other == g })
	}
	g.copyset, c.groups, c.weight = c, append(c.groups, g), c.weight.add(g.weight, 1)
}

// assignGroups gives each group its destination, or else the lightest of the copysets that hold most of it.
func (l *Layout) assignGroups(groups []*group, copysets []*copyset) {
	var scattered []*group
	for _, g := range groups {
		if index, isMoving := l.destinations[g.record.Partition]; isMoving {
			copysets[index].addGroup(g)
		} else if set := g.members[0].copyset; set != nil && set.countMissingReplicas(g) == 0 {
			set.addGroup(g)
		} else {
			scattered = append(scattered, g)
		}
	}
	for _, g := range scattered {
		slices.MinFunc(copysets, func(a, b *copyset) int {
			return cmp.Or(a.countMissingReplicas(g)-b.countMissingReplicas(g), compareCopysetWeights(a, b))
		}).addGroup(g)
	}
}

// saveDestinations remembers the copysets of the groups that have not reached them.
func (l *Layout) saveDestinations(groups []*group) {
	clear(l.destinations)
	for _, g := range groups {
		if g.copyset.countMissingReplicas(g) > 0 {
			l.destinations[g.record.Partition] = g.copyset.index
		}
	}
}
