package topology

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// These limits bound the work of one planning pass.
const (
	maxPlannedMoveCount = 512
	// maxSourceCount is how many of the most loaded nodes with a movable replica
	// are compared for one destination.
	maxSourceCount = 8
	// maxFailuresPerZone is how many of a zone's least loaded nodes may find no
	// replica to take before the rest of the zone is skipped.
	maxFailuresPerZone = 4
)

type planner struct {
	*model
	maxMovesPerNode int
	copysets        []*copyset
}

// PlanMoves returns the next moves, most urgent first: repair, drain, spreading
// over failure domains, leaving surplus nodes, and balancing of replicas and leaders
// by the weights of demand. No node gets more
// than maxMovesPerNode incoming replicas at a time. Planning again after each
// result has been carried out ends with no moves.
func (l *Layout) PlanMoves(records *Records, health map[wire.NodeID]Health, demand Demand, maxMovesPerNode int) []Move {
	p := planner{model: newModel(records, health), maxMovesPerNode: maxMovesPerNode}
	p.loadPartitions(records, health, demand)
	// Rebuilt records do not show the existing copysets until every partition is found.
	if records.RecordNodeCount != UnknownRecordNodes {
		p.copysets = l.resolveCopysets(p.model)
	}
	if p.copysets != nil {
		l.assignGroups(p.groups, p.copysets)
		defer l.saveDestinations(p.groups)
	}
	p.planEachGroup(p.cancelMove)
	p.planEachGroup(p.repairGroup)
	p.planEachGroup(p.drainGroup)
	p.planEachGroup(p.evacuateExhaustedDisk)
	available := countDomains(p.usable)
	p.planEachGroup(func(g *group) { p.spreadGroup(g, available) })
	if records.RecordNodeCount != UnknownRecordNodes {
		p.planEachGroup(p.leaveSurplusNode)
		if p.copysets == nil {
			p.balanceReplicas()
		} else {
			p.balanceCopysets()
			p.planEachGroup(p.moveTowardCopyset)
		}
	}
	p.planEachGroup(func(g *group) { p.balanceLeader(g, demand.PreferredZone) })
	return p.moves
}

func (p *planner) planEachGroup(plan func(*group)) {
	for _, g := range p.groups {
		if len(p.moves) < maxPlannedMoveCount && g.hasQuorum && !g.isPlanned {
			plan(g)
		}
	}
}

// cancelMove replaces an incoming replica whose node is unreachable or draining: with the outgoing
// voter if that can stay, and otherwise with a replica on another node.
func (p *planner) cancelMove(g *group) {
	index := slices.IndexFunc(g.members, func(member *candidate) bool {
		return (member.IsUnreachable || member.isDraining) && g.isIncoming(member)
	})
	if index < 0 || len(g.members) > ReplicaCount {
		return
	}
	incoming := g.members[index]
	for _, replica := range g.record.Outgoing {
		if node := p.candidates[replica.Node()]; node.isUsable && !node.IsDiskExhausted && !g.isIncoming(node) && !slices.Contains(g.members, node) {
			p.moveReplica(g, incoming, node)
			return
		}
	}
	if destination := p.chooseReplacement(g, incoming); destination != nil {
		p.moveIfIdle(g, incoming, destination)
	}
}

func (p *planner) repairGroup(g *group) {
	var dead *candidate
	if index := slices.IndexFunc(g.members, func(member *candidate) bool { return member.IsDead }); index >= 0 {
		dead = g.members[index]
	}
	switch {
	case g.record.RecoveredReplica != 0 && g.record.IsChanging && len(g.members) == 1:
		// The other replicas of the old incarnation must be gone before their nodes join.
	case len(g.members) > ReplicaCount && dead != nil:
		p.moveReplica(g, dead, nil)
	case len(g.members) > ReplicaCount && g.isStable():
		p.moveReplica(g, findWorstMember(g), nil)
	case dead != nil || len(g.members) < ReplicaCount:
		p.moveIfIdle(g, dead, p.chooseReplacement(g, dead))
	case g.record.IsChanging:
		p.redirectRebuild(g)
	}
}

// redirectRebuild gives the replacement of a lost or dead voter another node if its
// disk has become full, because the rebuild may never finish there.
func (p *planner) redirectRebuild(g *group) {
	isMissing := func(voter wire.ReplicaID) bool {
		node := p.candidates[voter.Node()]
		return node == nil || node.IsDead || slices.Contains(g.record.Lost, voter)
	}
	index := slices.IndexFunc(g.members, func(member *candidate) bool {
		return member.IsDiskFull && g.isIncoming(member)
	})
	if index < 0 || !slices.ContainsFunc(g.record.Voters, isMissing) {
		return
	}
	if destination := p.chooseReplacement(g, g.members[index]); destination != nil && !destination.IsDiskFull {
		p.moveIfIdle(g, g.members[index], destination)
	}
}

func (p *planner) drainGroup(g *group) {
	index := slices.IndexFunc(g.members, func(member *candidate) bool { return member.isDraining })
	if index >= 0 && !g.record.IsChanging {
		p.moveIfIdle(g, g.members[index], p.chooseReplacement(g, g.members[index]))
	}
}

// evacuateExhaustedDisk moves one replica at a time off a node without free space.
func (p *planner) evacuateExhaustedDisk(g *group) {
	index := slices.IndexFunc(g.members, func(member *candidate) bool { return member.IsDiskExhausted && member.outgoingCount == 0 })
	if index < 0 || !g.isStable() {
		return
	}
	source := g.members[index]
	if destination := p.chooseReplacement(g, source); destination != nil && !destination.IsDiskFull {
		source.outgoingCount++
		p.moveIfIdle(g, source, destination)
	}
}

// chooseReplacement prefers the group's copyset, and then the peers of the remaining
// members, unless they are more loaded than the tolerance.
func (p *planner) chooseReplacement(g *group, source *candidate) *candidate {
	computeRank := func(node *candidate) rank {
		fullness := 0
		if node.IsDiskFull {
			fullness = 1
		}
		load := (ReplicaCount-1)*node.replicaWeight.project(g.weight) + max(p.tolerance, meanWeight)*node.countNewPeers(g.members, source)
		if g.copyset != nil && node.copyset == g.copyset {
			load = -1
		}
		slowness := 0
		if node.IsSlow {
			slowness = 1
		}
		return rank{fullness, node.computeConflictCost(g.members, source), slowness, load, len(node.peers)}
	}
	best := chooseCandidate(p.usable, g.members, computeRank)
	if best == nil || best.IsDiskFull {
		if spare := chooseCandidate(p.surplus, g.members, computeRank); spare != nil && !spare.IsDiskFull {
			return spare
		}
	}
	return best
}

// leaveSurplusNode moves a replica to the nodes that are chosen to hold partitions.
func (p *planner) leaveSurplusNode(g *group) {
	index := slices.IndexFunc(g.members, func(member *candidate) bool { return member.isSurplus })
	if index < 0 || !g.isStable() || g.isPinned {
		return
	}
	source := g.members[index]
	if destination := p.chooseReplacement(g, source); destination != nil && !destination.isSurplus && !destination.IsDiskFull &&
		destination.computeConflictCost(g.members, source) <= source.computeConflictCost(g.members, nil) {
		p.moveIfIdle(g, source, destination)
	}
}

// moveIfIdle waits for a busy destination, since settling for another would add
// peers for good. The group's whole copyset waits, which saves searching again.
func (p *planner) moveIfIdle(g *group, source, destination *candidate) {
	if destination != nil && destination.incomingCount < p.maxMovesPerNode {
		p.moveReplica(g, source, destination)
		return
	}
	for _, other := range g.members[0].groups {
		other.isPlanned = other.isPlanned || slices.Equal(other.members, g.members)
	}
}

// domainCounts holds numbers of distinct failure domains, up to ReplicaCount.
type domainCounts struct{ zones, hosts int }

func countDomains(nodes []*candidate) domainCounts {
	zones, hosts := make([]string, 0, ReplicaCount), make([]string, 0, ReplicaCount)
	for _, node := range nodes {
		if len(zones) < ReplicaCount && !slices.Contains(zones, node.zone) {
			zones = append(zones, node.zone)
		}
		if len(hosts) < ReplicaCount && (node.host == "" || !slices.Contains(hosts, node.host)) {
			hosts = append(hosts, node.host)
		}
	}
	return domainCounts{zones: len(zones), hosts: len(hosts)}
}

func (p *planner) spreadGroup(g *group, available domainCounts) {
	if used := countDomains(g.members); !g.isStable() || (used.zones >= available.zones && used.hosts >= available.hosts) {
		return
	}
	source := findWorstMember(g)
	destination := p.chooseReplacement(g, source)
	if destination != nil && !destination.IsDiskFull &&
		destination.computeConflictCost(g.members, source) < source.computeConflictCost(g.members, nil) {
		p.moveIfIdle(g, source, destination)
	}
}

// findWorstMember returns the most loaded of the members that share the most
// failure domains.
func findWorstMember(g *group) *candidate {
	return slices.MaxFunc(g.members, func(a, b *candidate) int {
		if difference := a.computeConflictCost(g.members, nil) - b.computeConflictCost(g.members, nil); difference != 0 {
			return difference
		}
		return a.replicaWeight.getMean() - b.replicaWeight.getMean()
	})
}
