package volumes

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
)

// volumeModel is a volume in the model.
type volumeModel struct {
	*Record
	track *volumeTrack
	// members and replicas are nil in a vacant slot.
	members  [blobapi.ReplicaCount]*diskModel
	replicas [blobapi.ReplicaCount]*reportedReplica
	// unassignedReplicas are the replicas on live disks to which the volume is not assigned.
	unassignedReplicas []*reportedReplica
	// live members are on live disks and loaded. current ones also agree with the others.
	live, current     blobapi.MemberSet
	bytes, chunkCount int64
	isAgreed          bool
	isPlanned         bool
}

// pruneReportedReplicas forgets the replicas that their disks no longer report, and returns those
// on live disks to which volume is not assigned.
func (m *model) pruneReportedReplicas(track *volumeTrack, volume blobapi.Volume) (unassignedReplicas []*reportedReplica) {
	track.reportedReplicas = slices.DeleteFunc(track.reportedReplicas, func(replica *reportedReplica) bool {
		disk := m.getDisk(replica.Disk)
		isReported := replica.fullReportCount != 0 && replica.fullReportCount == disk.track.fullReportCount
		if !isReported {
			replica.ReplicaReport = blobapi.ReplicaReport{Disk: replica.Disk}
		}
		if volume.IsAssignedTo(replica.Disk) {
			return false
		}
		if isReported && disk.isLive {
			unassignedReplicas = append(unassignedReplicas, replica)
		}
		return !isReported
	})
	return unassignedReplicas
}

// loadVolume changes no count of a disk.
func (m *model) loadVolume(track *volumeTrack) *volumeModel {
	v := &volumeModel{Record: track.record, track: track, unassignedReplicas: m.pruneReportedReplicas(track, track.record.Volume)}
	for _, replica := range track.reportedReplicas {
		// The last report of an unassigned replica that is down predates the deletions since.
		if v.IsAssignedTo(replica.Disk) || slices.Contains(v.unassignedReplicas, replica) {
			v.bytes, v.chunkCount = max(v.bytes, int64(replica.StoredBytes)), max(v.chunkCount, int64(replica.ChunkCount))
		}
	}
	for slot, id := range v.Members {
		if id == 0 {
			continue
		}
		v.members[slot], v.replicas[slot] = m.getDisk(id), track.getReportedReplica(id)
		if v.members[slot].isLive && !v.replicas[slot].IsLoading {
			v.live = v.live.With(slot)
		}
	}
	m.confirmReplicas(v)
	return v
}

// accountVolume adds an active volume to the model, and to the counts of its disks.
func (m *model) accountVolume(v *volumeModel) {
	m.volumes = append(m.volumes, v)
	m.total.add(1, v.bytes)
	for _, unassignedReplica := range v.unassignedReplicas {
		m.disks[unassignedReplica.Disk].unassignedCount++
	}
	for _, disk := range v.members {
		if disk != nil {
			disk.volumes, disk.isReferenced = append(disk.volumes, v), true
			disk.assignedBytes += v.bytes
		}
	}
	if v.State == blobapi.VolumeOpen {
		v.countOpen(1)
	}
	if v.Incoming != 0 {
		m.accountMove(v, int(v.IncomingSlot), m.getDisk(v.Incoming))
	} else {
		m.tracker.copysets.setMembers(v.track, v.members)
	}
}

// accountMove adds a move of slot to the counts of the disks that it involves.
func (m *model) accountMove(v *volumeModel, slot int, destination *diskModel) {
	destination.incomingCount, destination.isReferenced = destination.incomingCount+1, true
	destination.hasUrgentMove = destination.hasUrgentMove || v.isEndangered()
	destination.assignedBytes += v.bytes
	destination.availableBytes -= v.bytes - v.getHeldBytes(destination.ID)
	if source := v.members[slot]; source != nil {
		source.assignedBytes -= v.bytes
	}
	for slot, member := range v.members {
		if v.live.Has(slot) {
			member.outgoingCount++
		}
	}
	members := v.members
	members[slot] = destination
	m.tracker.copysets.setMembers(v.track, members)
}

func (v *volumeModel) isEndangered() bool { return v.live.Count() < v.GetMajority() }

func (v *volumeModel) getHeldBytes(disk blobapi.DiskID) int64 {
	for _, replica := range v.track.reportedReplicas {
		if replica.Disk == disk {
			return int64(replica.StoredBytes)
		}
	}
	return 0
}

// hasSyncedWithLive reports whether replica's last synchronization covered every live member.
func (v *volumeModel) hasSyncedWithLive(replica *reportedReplica) bool {
	return replica.SyncedGeneration == v.Generation && v.live&^replica.SyncedMembers == 0
}

func (m *model) confirmReplicas(v *volumeModel) {
	var first *reportedReplica
	v.isAgreed = true
	for slot, replica := range v.replicas {
		if v.live.Has(slot) && first == nil {
			first = replica
		} else if v.live.Has(slot) && replica.Digest != first.Digest {
			v.isAgreed = false
		}
	}
	for slot, replica := range v.replicas {
		if !v.live.Has(slot) {
			continue
		}
		if v.isAgreed && v.IntersectsEveryMajority(v.live) {
			replica.confirmedAt = m.now
		} else if v.hasSyncedWithLive(replica) && replica.syncedAt.After(replica.confirmedAt) {
			replica.confirmedAt = replica.syncedAt
		}
		if !replica.confirmedAt.Before(v.members[slot].track.liveSince) && m.now.Sub(replica.confirmedAt) < confirmationTimeout {
			v.current = v.current.With(slot)
		}
	}
}

// selectSlots returns the occupied slots whose member satisfies isSelected.
func (v *volumeModel) selectSlots(isSelected func(*diskModel, *reportedReplica) bool) (slots blobapi.MemberSet) {
	for slot, member := range v.members {
		if member != nil && isSelected(member, v.replicas[slot]) {
			slots = slots.With(slot)
		}
	}
	return slots
}

func (v *volumeModel) getDeadSlots() blobapi.MemberSet {
	return v.selectSlots(func(member *diskModel, _ *reportedReplica) bool { return member.isDead })
}

func (v *volumeModel) getDamagedSlots() blobapi.MemberSet {
	return v.selectSlots(func(_ *diskModel, replica *reportedReplica) bool { return replica.DamagedCount > 0 })
}

// getSlotsWithoutFiles returns the live members that show no trace of the chunks that the volume has held.
func (v *volumeModel) getSlotsWithoutFiles() blobapi.MemberSet {
	withoutFiles := v.live & v.selectSlots(func(_ *diskModel, replica *reportedReplica) bool {
		return !replica.HasChunkFile && !replica.hasChunks()
	})
	// Files can vanish before a heartbeat has reported their first chunk, so the disks record them too.
	reported := withoutFiles & v.selectSlots(func(_ *diskModel, replica *reportedReplica) bool { return replica.HasLostChunkFile })
	switch {
	case v.HasHeldChunks || reported.Count() >= v.GetMajority():
		return withoutFiles
	case v.IsWritable():
		return reported // These members refuse uploads.
	}
	return 0
}

// isLost reports whether every member is gone or has lost its files, and no working disk has any of the chunks.
func (v *volumeModel) isLost() bool {
	remaining := v.selectSlots(func(member *diskModel, _ *reportedReplica) bool { return !member.isGone(member.node) })
	return remaining&^v.getSlotsWithoutFiles() == 0 && !slices.ContainsFunc(v.unassignedReplicas, (*reportedReplica).mayHaveChunks)
}
