package volumes

// Rebalancing leaves alone a ratio of utilizations up to balanceTolerance, and volumes
// under 1/minMovedDivisor of the size at which they are sealed.
const (
	balanceTolerance = 1.04
	minMovedDivisor  = 64
)

// planRebalancing uses half of each disk's moves to spread replicas over failure domains, and then bytes over disks.
func (p *planner) planRebalancing() {
	maxMoveCount := max(p.MaxMovesPerDisk/2, 1)
	isStable := func(v *volumeModel) bool {
		return v.isMovable() && v.current.Count() >= p.replicaCount && v.Complete == v.current && len(v.strays) == 0
	}
	p.searchBudget = maxFailedSearches
	for offset, start := 0, p.tracker.random.IntN(len(p.volumes)+1); offset < len(p.volumes) && p.searchBudget > 0; offset++ {
		if v := p.volumes[(start+offset)%len(p.volumes)]; isStable(v) {
			if slot, destination := p.findBetterPlacement(v); destination != nil && !p.startMove(v, slot, destination, maxMoveCount) {
				p.searchBudget--
			}
		}
	}
	for _, source := range p.listOverloadedDisks() {
		const attemptCount = 4
		for range attemptCount {
			v := source.volumes[p.tracker.random.IntN(len(source.volumes))]
			if !isStable(v) || v.bytes < p.volumeBytes/minMovedDivisor || v.areSourcesBusy(maxMoveCount) {
				continue
			}
			slot := v.FindSlot(source.ID)
			staying := v.listMembersExcept(slot)
			destination := p.chooseDisk(staying, func(disk *diskModel) (float64, bool) {
				return disk.getUtilization(v.bytes), disk.incomingCount < maxMoveCount && disk.availableBytes > 2*v.bytes+minAvailableBytes
			})
			if destination != nil && destination.computeConflictCost(staying) <= source.computeConflictCost(staying) &&
				source.getUtilization(-v.bytes/2) > destination.getUtilization(v.bytes/2)*balanceTolerance && p.isBelowMean(destination, source) {
				p.startMove(v, slot, destination, maxMoveCount)
			}
		}
	}
}

// listOverloadedDisks returns a sample of the disks that are fuller than the mean of their zone or of the cluster.
func (p *planner) listOverloadedDisks() (overloaded []*diskModel) {
	p.zones = map[string]*diskModel{}
	for _, disk := range p.sortedDisks {
		if disk.isLive && !disk.node.IsDraining {
			for _, sum := range [...]*diskModel{&p.total, getOrCreate(p.zones, disk.node.Zone)} {
				sum.assignedBytes, sum.capacityBytes = sum.assignedBytes+disk.assignedBytes, sum.capacityBytes+disk.capacityBytes
			}
		}
	}
	for _, disk := range p.sortedDisks {
		if disk.isLive && !disk.node.IsDraining && len(disk.volumes) > 0 && disk.getUtilization(0) > min(p.total.getUtilization(0), p.zones[disk.node.Zone].getUtilization(0)) {
			overloaded = append(overloaded, disk)
		}
	}
	p.tracker.random.Shuffle(len(overloaded), func(a, b int) { overloaded[a], overloaded[b] = overloaded[b], overloaded[a] })
	return overloaded[:min(len(overloaded), maxChangesPerCommand)]
}

// isBelowMean keeps bytes from moving to a disk that would have to pass them on.
func (p *planner) isBelowMean(destination, source *diskModel) bool {
	pool := &p.total
	if destination.node.Zone == source.node.Zone {
		pool = p.zones[source.node.Zone]
	}
	return destination.getUtilization(0) < pool.getUtilization(0)
}
