package volumes

import (
	"cmp"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
)

const (
	// sampleSize is the number of well-placed disks that a search compares.
	sampleSize = 32
	// maxFailedSearches bounds the work of each part of a pass on a cluster that has no room.
	maxFailedSearches = 256
	// hostConflictCost makes sharing a host worse than any sharing of zones.
	hostConflictCost = blobapi.ReplicaCount + 1
	// stuckTimeout is how long a member on a working disk may fail to catch up before it is replaced.
	stuckTimeout = 30 * time.Minute
)

func (d *diskModel) sharesNodeWith(other *diskModel) bool { return d.Node == other.Node }

// computeConflictCost measures the failure domains that d shares with members.
func (d *diskModel) computeConflictCost(members []*diskModel) (cost int) {
	for _, member := range members {
		if d.node.Host != "" && member.node.Host == d.node.Host {
			cost += hostConflictCost
		}
		if member.node.Zone == d.node.Zone {
			cost++
		}
	}
	return cost
}

// chooseDisk returns, among the eligible disks on other nodes than members that share the fewest
// failure domains with them, the one of a sample with the lowest score. It returns nil if there is none.
func (p *planner) chooseDisk(members []*diskModel, computeScore func(*diskModel) (score float64, isEligible bool)) (best *diskModel) {
	var bestCost, comparedCount int
	var bestScore float64
	start := p.tracker.random.IntN(len(p.writable) + 1)
	for offset := 0; offset < len(p.writable) && comparedCount < sampleSize; offset++ {
		disk := p.writable[(start+offset)%len(p.writable)]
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

// chooseDestination prefers a disk that already holds the volume, then an idle one, then an empty one.
func (p *planner) chooseDestination(v *volumeModel, slot int) *diskModel {
	staying := v.listMembersExcept(slot)
	hasRoom := func(disk *diskModel) bool {
		return disk != v.members[slot] && disk.availableBytes-minAvailableBytes >= v.bytes-v.getHeldBytes(disk.ID)
	}
	best := p.chooseDisk(staying, func(disk *diskModel) (float64, bool) {
		return float64(disk.incomingCount) + disk.getUtilization(v.bytes), hasRoom(disk)
	})
	for _, stray := range v.strays {
		disk := p.disks[stray.Disk]
		isEligible := disk.isWritable() && hasRoom(disk) && !slices.ContainsFunc(staying, disk.sharesNodeWith)
		if isEligible && (best == nil || disk.computeConflictCost(staying) <= best.computeConflictCost(staying)) {
			return disk
		}
	}
	return best
}

// findBetterPlacement returns a move after which the members share fewer failure domains, or a nil disk.
func (p *planner) findBetterPlacement(v *volumeModel) (slot int, destination *diskModel) {
	if v.live.Count() < blobapi.ReplicaCount || p.searchBudget <= 0 {
		return 0, nil
	}
	for slot, member := range v.members {
		staying := [...]*diskModel{v.members[(slot+1)%blobapi.ReplicaCount], v.members[(slot+2)%blobapi.ReplicaCount]}
		if cost := member.computeConflictCost(staying[:]); cost > 0 {
			if destination := p.chooseDestination(v, slot); destination != nil && destination.computeConflictCost(staying[:]) < cost {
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
	p.accountMove(v, slot, destination)
	return p.changeVolume(v, next)
}

func (v *volumeModel) areSourcesBusy(maxMoveCount int) bool {
	idle := v.selectSlots(func(member *diskModel, _ *holder) bool { return member.outgoingCount < 2*maxMoveCount })
	return v.live != 0 && v.live&idle == 0
}

func (v *volumeModel) isMovable() bool {
	return v.State == blobapi.VolumeSealed && v.Incoming == 0 && !v.isPlanned
}

// findSlotToReplace returns -1 if every member may stay.
func (p *planner) findSlotToReplace(v *volumeModel) int {
	// The missing holders of a relearned volume get the time that a member would.
	mayFillVacancy := !v.IsRecovered || len(v.strays) > 0 || p.now.Sub(v.track.changedAt) > p.RepairDelay
	selected := -1
	for slot, member := range v.members {
		switch {
		case member == nil && (!mayFillVacancy || v.GetOccupiedSlots().Count() >= p.replicaCount):
		case member == nil || member.isDead:
			return slot
		case member.node.IsDraining:
			selected = slot
		case member.isLive && !v.current.Has(slot) && v.current != 0:
			laggingTime := min(p.now.Sub(v.replicas[slot].confirmedAt), p.now.Sub(member.track.liveSince))
			if laggingTime > stuckTimeout || (member.isFull() && laggingTime > p.RepairDelay) {
				selected = slot
			}
		}
	}
	return selected
}

// planRepairs replaces members, in the volumes with the fewest live ones first. It
// returns whether any repair is waiting for a busy disk.
func (p *planner) planRepairs() (hasBacklog bool) {
	type repair struct {
		*volumeModel
		slot int
	}
	var repairs []repair
	for _, v := range p.volumes {
		if v.isMovable() && (v.live != 0 || len(v.strays) > 0) {
			if slot := p.findSlotToReplace(v); slot >= 0 {
				repairs = append(repairs, repair{v, slot})
			}
		}
	}
	p.tracker.random.Shuffle(len(repairs), func(a, b int) { repairs[a], repairs[b] = repairs[b], repairs[a] })
	slices.SortStableFunc(repairs, func(a, b repair) int { return cmp.Compare(a.live.Count(), b.live.Count()) })
	p.searchBudget = maxFailedSearches
	for _, r := range repairs {
		if p.searchBudget <= 0 {
			break
		}
		// A volume with one copy left need not wait for the moves that are running.
		maxMoveCount := p.MaxMovesPerDisk * max(blobapi.ReplicaCount-r.live.Count(), 1)
		if r.areSourcesBusy(maxMoveCount) {
			hasBacklog = true
		} else if destination := p.chooseDestination(r.volumeModel, r.slot); destination == nil || !p.startMove(r.volumeModel, r.slot, destination, maxMoveCount) {
			hasBacklog, p.searchBudget = hasBacklog || destination != nil, p.searchBudget-1
		}
	}
	return hasBacklog
}
