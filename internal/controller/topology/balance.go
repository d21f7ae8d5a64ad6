package topology

import "slices"

// balanceCopysets reassigns groups from heavy copysets to light ones. Every reassignment
// lowers the sum of the squares of the copysets' weights, so balancing ends.
func (p *planner) balanceCopysets() {
	byLoad := slices.Clone(p.copysets)
	for range maxPlannedMoveCount {
		slices.SortStableFunc(byLoad, compareCopysetWeights)
		g, destination := p.chooseReassignment(byLoad)
		if g == nil {
			return
		}
		destination.addGroup(g)
	}
}

// chooseReassignment finds the lightest copyset that should take a group. Of the heaviest
// copyset that has one to give, it returns the group that needs the fewest additional copies.
func (p *planner) chooseReassignment(byLoad []*copyset) (*group, *copyset) {
	// Copysets offer fewer moves than nodes do, so the same balance needs a lower tolerance.
	tolerance, failureCount := p.tolerance*3/4, 0
	for _, destination := range byLoad {
		if slices.ContainsFunc(destination.members, func(member *candidate) bool { return !member.isUsable }) {
			continue
		}
		for _, source := range slices.Backward(byLoad) {
			var best *group
			var bestRank rank
			for _, g := range source.groups {
				excess, ownWeight := source.weight.add(destination.weight, -1).project(g.weight), g.weight.project(g.weight)
				if excess <= max(tolerance, ownWeight) || !g.isStable() || g.isPinned {
					continue
				}
				groupRank := rank{destination.countMissingReplicas(g) - source.countMissingReplicas(g), -excess}
				if best == nil || groupRank.isBetter(bestRank) {
					best, bestRank = g, groupRank
				}
			}
			if best != nil {
				return best, destination
			}
		}
		if failureCount++; failureCount == maxFailuresPerZone {
			break
		}
	}
	return nil, nil
}

// moveTowardCopyset replaces one replica that is outside the group's copyset, the leader's last.
// No step makes the group share more failure domains.
func (p *planner) moveTowardCopyset(g *group) {
	if !g.isStable() || g.isPinned || g.copyset.countMissingReplicas(g) == 0 {
		return
	}
	var bestSource, bestDestination *candidate
	var bestRank rank
	for _, source := range g.members {
		for _, destination := range g.copyset.members {
			if source.copyset == g.copyset || !destination.isUsable || slices.Contains(g.members, destination) ||
				destination.computeConflictCost(g.members, source) > source.computeConflictCost(g.members, nil) {
				continue
			}
			moveRank := rank{0, destination.incomingCount}
			if source == g.leader {
				moveRank[0] = 1
			}
			if bestSource == nil || moveRank.isBetter(bestRank) {
				bestSource, bestDestination, bestRank = source, destination, moveRank
			}
		}
	}
	if bestSource != nil && bestDestination.incomingCount < p.maxMovesPerNode {
		p.moveReplica(g, bestSource, bestDestination)
	}
}

// balanceReplicas moves single replicas between nodes that have no Layout.
func (p *planner) balanceReplicas() {
	byLoad := slices.Clone(p.usable)
	slices.SortStableFunc(byLoad, func(a, b *candidate) int { return a.replicaWeight.getMean() - b.replicaWeight.getMean() })
	failureCounts := map[string]int{}
	for _, destination := range byLoad {
		for !destination.IsDiskFull && destination.incomingCount < p.maxMovesPerNode &&
			failureCounts[destination.zone] < maxFailuresPerZone && len(p.moves) < maxPlannedMoveCount {
			choice := p.chooseReplicaFor(destination, byLoad)
			if choice.group == nil {
				failureCounts[destination.zone]++
				break
			}
			p.moveReplica(choice.group, choice.source, destination)
		}
	}
}

// replicaChoice is the best replica found so far for destination to take.
type replicaChoice struct {
	destination *candidate
	tolerance   int
	group       *group
	source      *candidate
	rank        rank
}

// evaluateReplica reports whether the replica of g on source may move. Every such move
// lowers the sum of the squares of the nodes' weights, so balancing ends.
func (c *replicaChoice) evaluateReplica(g *group, source *candidate) bool {
	excess := source.replicaWeight.add(c.destination.replicaWeight, -1).project(g.weight)
	if excess <= max(c.tolerance, g.weight.project(g.weight)) || !g.isStable() || g.isPinned ||
		slices.Contains(g.members, c.destination) ||
		c.destination.computeConflictCost(g.members, source) > source.computeConflictCost(g.members, nil) {
		return false
	}
	load := max(c.tolerance, meanWeight)*c.destination.countNewPeers(g.members, source) - (ReplicaCount-1)*excess
	if moveRank := (rank{load, int(g.record.Partition), int(source.id)}); c.group == nil || moveRank.isBetter(c.rank) {
		c.group, c.source, c.rank = g, source, moveRank
	}
	return true
}

// chooseReplicaFor searches the partitions of destination's peers, and of the
// most loaded nodes.
func (p *planner) chooseReplicaFor(destination *candidate, byLoad []*candidate) replicaChoice {
	choice := replicaChoice{destination: destination, tolerance: p.tolerance}
	for peer := range destination.peers {
		for _, g := range peer.groups {
			for _, source := range g.members {
				choice.evaluateReplica(g, source)
			}
		}
	}
	sourceCount := 0
	for _, source := range slices.Backward(byLoad) {
		isMovable := false
		for _, g := range source.groups {
			isMovable = choice.evaluateReplica(g, source) || isMovable
		}
		if isMovable {
			sourceCount++
		}
		if source == destination || sourceCount == maxSourceCount {
			break
		}
	}
	return choice
}

// balanceLeader chooses among the members in preferredZone, or among all if it has none.
func (p *planner) balanceLeader(g *group, preferredZone string) {
	eligible := g.members
	if preferredZone != "" {
		isIneligible := func(member *candidate) bool { return member.zone != preferredZone || member.isDraining }
		if inZone := slices.DeleteFunc(slices.Clone(g.members), isIneligible); len(inZone) > 0 {
			eligible = inZone
		}
	}
	leader := findLeastLeading(eligible)
	isUnbalanced := g.leader.leaderWeight-leader.leaderWeight > max(g.weight.Load, p.tolerance/ReplicaCount)
	if g.isStable() && !leader.isDraining && (isUnbalanced || !slices.Contains(eligible, g.leader)) {
		g.leader.leaderWeight -= g.weight.Load
		g.leader = leader
		leader.leaderWeight += g.weight.Load
		p.recordMove(g)
	}
}
