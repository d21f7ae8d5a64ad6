package volumes

import "time"

// Rebalancing leaves alone a ratio of utilizations up to balanceTolerance, and volumes
// under 1/minMovedDivisor of the size at which they are sealed.
const (
	balanceTolerance  = 1.04
	minMovedDivisor   = 64
	maxSourcesPerPass = 256
	// balancedInterval is the time after a search that found no move before the next one.
	balancedInterval = time.Second
)

// planRebalancing uses half of each disk's moves to spread replicas over failure domains, then bytes
// over disks, and then to reduce the number of copysets.
func (p *planner) planRebalancing() {
	if p.now.Sub(p.tracker.balancedAt) < balancedInterval {
		return
	}
	maxMoveCount, changeCount := max(p.MaxMovesPerDisk/2, 1), len(p.command.Changes)
	p.searchBudget = maxFailedSearches
	for offset, start := 0, p.tracker.random.IntN(len(p.volumes)+1); offset < len(p.volumes) && p.searchBudget > 0; offset++ {
		if v := p.volumes[(start+offset)%len(p.volumes)]; p.isStable(v) {
			if slot, destination := p.findBetterPlacement(v); destination != nil && !p.startMove(v, slot, destination, maxMoveCount) {
				p.searchBudget--
			}
		}
	}
	p.balanceBytes(maxMoveCount)
	p.mergeCopysets(maxMoveCount)
	if len(p.command.Changes) == changeCount {
		p.tracker.balancedAt = p.now
	}
}

func (p *planner) isStable(v *volumeModel) bool {
	return v.isMovable() && v.current.Count() >= p.replicaCount && v.Complete == v.current && len(v.unassignedReplicas) == 0
}

// drawMovableVolume draws one volume of source, and returns nil unless moving it is worthwhile.
func (p *planner) drawMovableVolume(source *diskModel) (v *volumeModel) {
	idle := source.track.idleVolumes
	if len(idle)+len(source.volumes) == 0 {
		return nil
	}
	if index := p.tracker.random.IntN(len(idle) + len(source.volumes)); index < len(idle) {
		v = p.loadIdleVolume(idle[index])
	} else {
		v = source.volumes[index-len(idle)]
	}
	if !p.isStable(v) || !v.IsAssignedTo(source.ID) || v.bytes < p.volumeBytes/minMovedDivisor {
		return nil
	}
	return v
}

// balanceBytes first starts the moves that add no copyset, so that they get the destinations.
func (p *planner) balanceBytes(maxMoveCount int) {
	type candidate struct {
		*volumeModel
		slot int
	}
	var remaining []candidate
	for _, source := range p.listOverloadedDisks() {
		const attemptCount = 4
		for range attemptCount {
			v := p.drawMovableVolume(source)
			if v == nil || v.areSourcesBusy(maxMoveCount) {
				continue
			}
			slot := v.FindSlot(source.ID)
			destination := p.chooseEmptierDisk(p.listCopysetDisks(v.listMembersExcept(slot), 1), v, slot, maxMoveCount, balanceTolerance)
			if destination != nil && p.isBelowMean(destination, source) {
				p.startMove(v, slot, destination, maxMoveCount)
			} else {
				remaining = append(remaining, candidate{v, slot})
			}
		}
	}
	for _, c := range remaining {
		source, destination := c.members[c.slot], p.chooseEmptierDisk(p.writable, c.volumeModel, c.slot, maxMoveCount, balanceTolerance)
		if destination != nil && !c.isPlanned && p.isBelowMean(destination, source) && p.mayAddCopyset(source, destination) {
			p.startMove(c.volumeModel, c.slot, destination, maxMoveCount)
		}
	}
}

// chooseEmptierDisk returns one of candidates that is as well placed as the member in slot, and whose
// utilization is lower by more than minRatio. It returns nil if a sample has none.
func (p *planner) chooseEmptierDisk(candidates []*diskModel, v *volumeModel, slot, maxMoveCount int, minRatio float64) *diskModel {
	source, staying := v.members[slot], v.listMembersExcept(slot)
	destination := p.chooseDisk(candidates, staying, func(disk *diskModel) (float64, bool) {
		hasRoom := disk.availableBytes > 2*v.bytes+minAvailableBytes
		return disk.getUtilization(v.bytes), disk != source && disk.incomingCount < maxMoveCount && hasRoom && p.isReliableDestination(disk)
	})
	if destination == nil || destination.computeConflictCost(staying) > source.computeConflictCost(staying) ||
		source.getUtilization(-v.bytes/2) <= destination.getUtilization(v.bytes/2)*minRatio {
		return nil
	}
	return destination
}

// listOverloadedDisks returns a sample of the disks that are fuller than the mean of their zone or of the cluster.
func (p *planner) listOverloadedDisks() (overloaded []*diskModel) {
	p.zones = map[string]*diskModel{}
	for _, disk := range p.sortedDisks {
		if disk.isLive && !disk.isDraining() {
			for _, sum := range [...]*diskModel{&p.allZones, getOrCreate(p.zones, disk.node.Zone)} {
				sum.assignedBytes, sum.capacityBytes = sum.assignedBytes+disk.assignedBytes, sum.capacityBytes+disk.capacityBytes
			}
		}
	}
	for _, disk := range p.sortedDisks {
		if disk.isLive && !disk.isDraining() && disk.getUtilization(0) > min(p.allZones.getUtilization(0), p.zones[disk.node.Zone].getUtilization(0)) {
			overloaded = append(overloaded, disk)
		}
	}
	p.tracker.random.Shuffle(len(overloaded), func(a, b int) { overloaded[a], overloaded[b] = overloaded[b], overloaded[a] })
	return overloaded[:min(len(overloaded), maxSourcesPerPass)]
}

// isBelowMean keeps bytes from moving to a disk that would have to pass them on.
func (p *planner) isBelowMean(destination, source *diskModel) bool {
	pool := &p.allZones
	if destination.node.Zone == source.node.Zone {
		pool = p.zones[source.node.Zone]
	}
	return destination.getUtilization(0) < pool.getUtilization(0)
}
