package volumes

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
)

const (
	// sampleSize is the number of well-placed disks that a search compares.
	sampleSize = 32
	// maxFailedSearches bounds the work of each part of a pass on a cluster that has no room.
	maxFailedSearches = 256
	// hostConflictCost makes sharing a host worse than any sharing of zones.
	hostConflictCost = blobapi.ReplicaCount + 1
	// nodeConflictCost makes sharing a node, which follows the takeover of a disk, worse than any sharing of hosts.
	nodeConflictCost = blobapi.ReplicaCount * hostConflictCost
)

// A move leaves 1/divisor of its destination's capacity to uploads. The less it gains, the more it leaves.
const (
	lastReplicaReserveDivisor = 50
	repairReserveDivisor      = 10
	// sharedZoneReserveDivisor is for a replica that goes to the zone of another because its own is down or full.
	sharedZoneReserveDivisor = 5
)

func (d *diskModel) sharesNodeWith(other *diskModel) bool { return d.Node == other.Node }

func (d *diskModel) sharesZoneWith(other *diskModel) bool { return d.node.Zone == other.node.Zone }

func (d *diskModel) sharesHostWith(other *diskModel) bool {
	return d.sharesNodeWith(other) || (d.node.Host != "" && d.node.Host == other.node.Host)
}

// countDomains returns the number of zones or hosts that disks span, up to blobapi.ReplicaCount.
func countDomains(disks []*diskModel, sharesDomain func(a, b *diskModel) bool) int {
	distinct := make([]*diskModel, 0, blobapi.ReplicaCount)
	for _, disk := range disks {
		isShared := func(other *diskModel) bool { return sharesDomain(disk, other) }
		if disk != nil && len(distinct) < blobapi.ReplicaCount && !slices.ContainsFunc(distinct, isShared) {
			distinct = append(distinct, disk)
		}
	}
	return len(distinct)
}

func (m *model) spansEnoughZones(v *volumeModel) bool {
	return countDomains(v.members[:], (*diskModel).sharesZoneWith) >= min(m.zoneCount, v.GetOccupiedSlots().Count())
}

func (v *volumeModel) hasSharedNode() bool {
	return countDomains(v.members[:], (*diskModel).sharesNodeWith) < v.GetOccupiedSlots().Count()
}

func (m *model) isWellPlaced(v *volumeModel) bool {
	return !v.hasSharedNode() && m.spansEnoughZones(v) && countDomains(v.members[:], (*diskModel).sharesHostWith) >= min(m.hostCount, v.GetOccupiedSlots().Count())
}

// computeConflictCost measures the failure domains that d shares with members.
func (d *diskModel) computeConflictCost(members []*diskModel) (cost int) {
	for _, member := range members {
		if d.sharesNodeWith(member) {
			cost += nodeConflictCost
		}
		if d.sharesHostWith(member) {
			cost += hostConflictCost
		}
		if d.sharesZoneWith(member) {
			cost++
		}
	}
	return cost
}

// chooseDisk returns, among the eligible candidates on other nodes than members that share the fewest
// failure domains with them, the one of a sample with the lowest score. It returns nil if there is none.
func (p *planner) chooseDisk(candidates, members []*diskModel, computeScore func(*diskModel) (score float64, isEligible bool)) (best *diskModel) {
	var bestCost, comparedCount int
	var bestScore float64
	start := p.tracker.random.IntN(len(candidates) + 1)
	for offset := 0; offset < len(candidates) && comparedCount < sampleSize; offset++ {
		disk := candidates[(start+offset)%len(candidates)]
		cost := disk.computeConflictCost(members)
		if (best != nil && cost > bestCost) || slices.ContainsFunc(members, disk.sharesNodeWith) {
			continue
		}
		score, isEligible := computeScore(disk)
		if isEligible && (best == nil || cost < bestCost || score < bestScore) {
			best, bestCost, bestScore = disk, cost, score
		}
		if isEligible && cost == 0 {
			comparedCount++
		}
	}
	return best
}

// listMembersExcept returns the members that stay if slot is replaced.
func (v *volumeModel) listMembersExcept(slot int) (members []*diskModel) {
	for other, member := range v.members {
		if other != slot && member != nil {
			members = append(members, member)
		}
	}
	return members
}

// hasRoom reports whether disk can join staying, the other members of v, without taking the space of uploads.
func (p *planner) hasRoom(disk *diskModel, v *volumeModel, staying []*diskModel) bool {
	divisor := int64(repairReserveDivisor)
	if v.live.Count() <= 1 {
		divisor = lastReplicaReserveDivisor
	} else if p.zoneCount == blobapi.ReplicaCount && slices.ContainsFunc(staying, disk.sharesZoneWith) {
		divisor = sharedZoneReserveDivisor
	}
	neededBytes := v.bytes - v.getHeldBytes(disk.ID)
	return neededBytes <= 0 || disk.availableBytes-neededBytes >= max(disk.capacityBytes/divisor, minAvailableBytes)
}

// chooseDestination prefers a disk that already holds the volume, then one that adds no copyset unless it is
// busy, then an idle one, then an empty one.
func (p *planner) chooseDestination(v *volumeModel, slot int, isAllowed func(*diskModel) bool) *diskModel {
	staying := v.listMembersExcept(slot)
	isEligible := func(disk *diskModel) bool {
		return disk != v.members[slot] && isAllowed(disk) && p.hasRoom(disk, v, staying)
	}
	computeScore := func(disk *diskModel) (float64, bool) {
		return float64(disk.incomingCount) + disk.getUtilization(v.bytes), isEligible(disk)
	}
	best := p.chooseDisk(p.writable, staying, computeScore)
	isWellPlaced := func(disk *diskModel) bool {
		return best == nil || disk.computeConflictCost(staying) <= best.computeConflictCost(staying)
	}
	for _, unassignedReplica := range v.unassignedReplicas {
		disk := p.disks[unassignedReplica.Disk]
		if disk.isWritable() && isEligible(disk) && !slices.ContainsFunc(staying, disk.sharesNodeWith) && isWellPlaced(disk) {
			return disk
		}
	}
	if best == nil {
		return nil
	}
	inCopyset := p.chooseDisk(p.listCopysetDisks(staying, 1), staying, computeScore)
	if inCopyset != nil && isWellPlaced(inCopyset) && inCopyset.incomingCount < max(p.MaxMovesPerDisk/2, best.incomingCount+1) {
		return inCopyset
	}
	return best
}

// findBetterPlacement returns a move after which the members share fewer failure domains, or a nil disk.
func (p *planner) findBetterPlacement(v *volumeModel) (slot int, destination *diskModel) {
	if v.live.Count() < blobapi.ReplicaCount || p.searchBudget <= 0 || p.isWellPlaced(v) {
		return 0, nil
	}
	for slot, member := range v.members {
		staying := [...]*diskModel{v.members[(slot+1)%blobapi.ReplicaCount], v.members[(slot+2)%blobapi.ReplicaCount]}
		if cost := member.computeConflictCost(staying[:]); cost > 0 {
			if destination := p.chooseDestination(v, slot, p.isReliableDestination); destination != nil && destination.computeConflictCost(staying[:]) < cost {
				return slot, destination
			}
			p.searchBudget--
		}
	}
	return 0, nil
}

// startMove returns false if a disk already has its limit of moves, of which a source serves half of each,
// or if the destination is busy with a volume in greater danger.
func (p *planner) startMove(v *volumeModel, slot int, destination *diskModel, maxMoveCount int) bool {
	if destination.incomingCount >= maxMoveCount || v.areSourcesBusy(maxMoveCount) || (destination.hasUrgentMove && !v.isEndangered()) {
		return false
	}
	next := *v.Record
	next.Incoming, next.IncomingSlot, next.Generation = destination.ID, uint8(slot), v.Generation+1
	if !p.changeVolume(v, next) {
		return false
	}
	p.accountMove(v, slot, destination)
	return true
}

func (v *volumeModel) areSourcesBusy(maxMoveCount int) bool {
	idle := v.selectSlots(func(member *diskModel, _ *reportedReplica) bool { return member.outgoingCount < 2*maxMoveCount })
	return v.live != 0 && v.live&idle == 0
}

func (v *volumeModel) isMovable() bool {
	return v.State == blobapi.VolumeSealed && v.Incoming == 0 && v.GetOccupiedSlots() != 0 && !v.isPlanned
}
