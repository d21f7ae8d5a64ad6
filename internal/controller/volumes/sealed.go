package volumes

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
)

// cancelDelay is how long an incoming disk may be down before its move is cancelled.
const cancelDelay = 10 * time.Second

// advanceSealedVolume records what the replicas have proved. It starts no move.
func (p *planner) advanceSealedVolume(v *volumeModel) {
	next := *v.Record
	for slot, replica := range v.replicas {
		if v.live.Has(slot) && !v.Complete.Has(slot) && replica.SyncedGeneration == v.Generation && v.coversAcknowledgedChunks(replica.SyncedMembers) {
			next.Complete = next.Complete.With(slot)
			next.IsRecovered = next.IsRecovered || !v.IntersectsEveryMajority(replica.SyncedMembers)
		}
	}
	if len(v.Unmerged) > 0 {
		next.Unmerged = slices.DeleteFunc(slices.Clone(v.Unmerged), func(disk blobapi.DiskID) bool { return p.isMerged(v, disk) })
	}
	if v.Incoming != 0 {
		p.advanceMove(v, &next)
	} else if p.canRetire(v) {
		next = v.BuildRetirement()
	}
	// One missing member holds nothing acknowledged that the others lack.
	if len(next.Unmerged) < 2 {
		next.Unmerged = nil
	}
	if next.Volume != v.Volume || next.Complete != v.Complete || len(next.Unmerged) != len(v.Unmerged) {
		p.changeVolume(v, next)
	}
}

// coversAcknowledgedChunks reports whether sources, listed at a sealed generation, together held every acknowledged chunk.
func (v *volumeModel) coversAcknowledgedChunks(sources blobapi.MemberSet) bool {
	return v.IntersectsEveryMajority(sources) || sources&v.Complete != 0
}

// matchesUnreachableMember reports whether replica has the contents of a complete member that it cannot list.
func (v *volumeModel) matchesUnreachableMember(replica *reportedReplica) bool {
	return v.Complete&v.live&v.selectSlots(func(member *diskModel, other *reportedReplica) bool {
		return member.isUnreachable && other.DamagedCount == 0 && other.Digest == replica.Digest
	}) != 0
}

// getAbsentSlots returns the members for which a move that has copied sources does not wait. An
// unreachable one counts only if the move replaces a dead member with the copy of a working one.
func (v *volumeModel) getAbsentSlots(sources blobapi.MemberSet) blobapi.MemberSet {
	dead := v.getDeadSlots()
	if sources == 0 || !dead.Has(int(v.IncomingSlot)) {
		return dead
	}
	return dead | v.selectSlots(func(member *diskModel, _ *reportedReplica) bool { return member.isUnreachable })
}

// isEmpty reports whether every chunk that the members have held is known to be deleted.
func (v *volumeModel) isEmpty() bool {
	occupied := v.GetOccupiedSlots()
	if v.Complete != occupied || v.live != occupied || slices.ContainsFunc(v.unassignedReplicas, (*reportedReplica).mayHaveChunks) {
		return false
	}
	return v.getSlotsWithChunks() == 0 && !v.isLost()
}

func (v *volumeModel) getSlotsWithChunks() blobapi.MemberSet {
	return v.selectSlots(func(_ *diskModel, replica *reportedReplica) bool { return replica.hasChunks() })
}

func (m *model) canRetire(v *volumeModel) bool { return !v.IsRecovered && v.isEmpty() }

// isHeldChunksOutdated waits for a majority, because a chunk on fewer members may never have been acknowledged.
// An empty volume loses the flag, because the members to which it moves get no chunks file.
func (m *model) isHeldChunksOutdated(v *volumeModel) bool {
	if v.HasHeldChunks {
		return v.isEmpty()
	}
	return v.getSlotsWithChunks().Count() >= v.GetMajority()
}

// updateHeldChunks maintains Record.HasHeldChunks.
func (p *planner) updateHeldChunks() {
	for _, v := range p.volumes {
		if !v.isPlanned && p.isHeldChunksOutdated(v) {
			next := *v.Record
			next.HasHeldChunks = !v.HasHeldChunks
			p.changeVolume(v, next)
		}
	}
}

// isMerged reports whether the members have all that disk held.
func (p *planner) isMerged(v *volumeModel, disk blobapi.DiskID) bool {
	if slot := v.FindSlot(disk); slot >= 0 {
		return v.live.Has(slot) && v.isAgreed && v.live.Count() > 1
	}
	return p.getDisk(disk).isLive && !slices.ContainsFunc(v.track.reportedReplicas, func(replica *reportedReplica) bool { return replica.Disk == disk })
}

// advanceMove makes the incoming replica a member once it holds every acknowledged chunk or, if the
// members that it could not copy are all absent, as much as there is. It cancels a move that cannot finish
// or is no longer needed.
func (p *planner) advanceMove(v *volumeModel, next *Record) {
	disk, replica := p.disks[v.Incoming], v.track.getReportedReplica(v.Incoming)
	sources := replica.SyncedMembers
	isComplete, unlisted := v.coversAcknowledgedChunks(sources) || v.matchesUnreachableMember(replica), v.GetOccupiedSlots()&^sources
	if disk.isLive && replica.SyncedGeneration == v.Generation && (isComplete || unlisted&^v.getAbsentSlots(sources) == 0) {
		next.Volume, next.Complete = v.FinishMove(), next.Complete&^blobapi.MemberSet(0).With(int(v.IncomingSlot))
		// A listing omits damaged chunks, of which the outgoing member may have the only copy.
		next.IsRecovered = next.IsRecovered || !v.IntersectsEveryMajority(sources) || v.getDamagedSlots() != 0
		if isComplete {
			next.Complete = next.Complete.With(int(v.IncomingSlot))
			return
		}
		for slot, member := range v.Members {
			if unlisted.Has(slot) && !slices.Contains(next.Unmerged, member) {
				next.Unmerged = append(slices.Clone(next.Unmerged), member)
			}
		}
		return
	}
	isAbsent := disk.isDead || disk.isUnreachable || (disk.isDown && p.now.Sub(disk.track.liveUntil) > cancelDelay)
	hasMemberReturned := v.track.repairGeneration == v.Generation && v.current.Has(int(v.IncomingSlot))
	if isAbsent || disk.isFull() || disk.isDraining() || hasMemberReturned || p.detectStall(v, disk, replica) {
		next.Incoming, next.IncomingSlot, next.Generation = 0, 0, v.Generation+1
	}
}
