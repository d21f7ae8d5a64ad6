package volumes

import (
	"cmp"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
)

// stuckTimeout is how long a member on a working disk may fail to catch up before it is replaced.
const stuckTimeout = 30 * time.Minute

// An outage of at least minLargeOutageNodeCount nodes and 1/largeOutageDivisor of all is probably one of power or
// of the network, after which the disks return. Volumes with two replicas left then wait largeOutageDelayFactor repair delays.
const (
	minLargeOutageNodeCount = 3
	largeOutageDivisor      = 10
	largeOutageDelayFactor  = 60
)

// isRepairDeferred reports whether the volume waits for the end of a large outage.
func (m *model) isRepairDeferred(v *volumeModel) bool {
	if m.downNodeCount < max(minLargeOutageNodeCount, m.nodeCount/largeOutageDivisor) || v.live.Count() < blobapi.ReplicaCount-1 {
		return false
	}
	return v.selectSlots(func(member *diskModel, _ *reportedReplica) bool {
		return member.isDead && member.isStaying() && member.downTime/largeOutageDelayFactor < m.RepairDelay
	}) != 0
}

// awaitsHolders reports whether the vacancies of a relearned volume wait for disks that have not reported to
// the rebuilt controller. Those get the time that a silent member would, however often the record changes.
func (m *model) awaitsHolders(v *volumeModel) bool {
	isWithinDelay := m.now.Sub(m.ListeningSince)-downTimeout <= m.RepairDelay
	return m.MayLackDisks && isWithinDelay && v.IsRecovered && len(v.unassignedReplicas) == 0
}

// findSlotToReplace returns -1 if every member may stay.
func (p *planner) findSlotToReplace(v *volumeModel) int {
	selected := -1
	for slot, member := range v.members {
		switch {
		case member == nil && (p.awaitsHolders(v) || v.GetOccupiedSlots().Count() >= p.replicaCount):
		case member == nil || member.isDead:
			return slot
		case member.isDraining():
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
		if v.isMovable() && (v.live != 0 || len(v.unassignedReplicas) > 0) && !p.isRepairDeferred(v) {
			if slot := p.findSlotToReplace(v); slot >= 0 {
				repairs = append(repairs, repair{v, slot})
				continue
			}
		}
		v.track.lacksDestination = false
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
			continue
		}
		destination := p.chooseDestination(r.volumeModel, r.slot, p.isReliableDestination)
		if destination == nil {
			// The cause of a stall may have been its source.
			destination = p.chooseDestination(r.volumeModel, r.slot, func(*diskModel) bool { return true })
		}
		r.track.lacksDestination = destination == nil
		if destination == nil || !p.startMove(r.volumeModel, r.slot, destination, maxMoveCount) {
			hasBacklog, p.searchBudget = hasBacklog || destination != nil, p.searchBudget-1
		} else if r.getDeadSlots().Has(r.slot) {
			r.track.repairGeneration = r.Generation + 1
		}
	}
	return hasBacklog
}
