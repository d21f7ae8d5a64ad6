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
	replicas [blobapi.ReplicaCount]*holder
	// strays are the replicas on live disks to which the volume is not assigned.
	strays []*holder
	// live members are on live disks and loaded. current ones also agree with the others.
	live, current     blobapi.MemberSet
	bytes, chunkCount int64
	isAgreed          bool
	isPlanned         bool
}

// pruneHolders forgets the replicas that their disks no longer report, and returns those
// on live disks to which volume is not assigned.
func (m *model) pruneHolders(track *volumeTrack, volume blobapi.Volume) (strays []*holder) {
	track.holders = slices.DeleteFunc(track.holders, func(replica *holder) bool {
		disk := m.getDisk(replica.Disk)
		isReported := replica.epoch != 0 && replica.epoch == disk.track.epoch
		if !isReported {
			replica.ReplicaReport = blobapi.ReplicaReport{Disk: replica.Disk}
		}
		if volume.IsAssignedTo(replica.Disk) {
			return false
		}
		if isReported && disk.isLive {
			strays = append(strays, replica)
		}
		return !isReported
	})
	return strays
}

func (m *model) loadVolume(v *volumeModel) {
	v.track = getOrCreate(m.tracker.volumes, v.ID)
	if v.track.revision != v.Revision {
		v.track.revision, v.track.changedAt = v.Revision, m.now
	}
	v.strays = m.pruneHolders(v.track, v.Volume)
	for _, replica := range v.track.holders {
		v.bytes, v.chunkCount = max(v.bytes, int64(replica.StoredBytes)), max(v.chunkCount, int64(replica.ChunkCount))
	}
	for _, stray := range v.strays {
		m.disks[stray.Disk].strayCount++
	}
	for slot, id := range v.Members {
		if id == 0 {
			continue
		}
		disk := m.getDisk(id)
		v.members[slot], v.replicas[slot] = disk, v.track.getHolder(id)
		disk.volumes, disk.isReferenced = append(disk.volumes, v), true
		disk.assignedBytes += v.bytes
		if v.State == blobapi.VolumeOpen {
			disk.openCount++
		}
		if disk.isLive && !v.replicas[slot].IsLoading {
			v.live = v.live.With(slot)
		}
	}
	if v.Incoming != 0 {
		m.accountMove(v, int(v.IncomingSlot), m.getDisk(v.Incoming))
	}
	m.confirmReplicas(v)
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
}

func (v *volumeModel) isEndangered() bool { return v.live.Count() < v.GetMajority() }

func (v *volumeModel) getHeldBytes(disk blobapi.DiskID) int64 {
	for _, replica := range v.track.holders {
		if replica.Disk == disk {
			return int64(replica.StoredBytes)
		}
	}
	return 0
}

// hasSyncedWithLive reports whether replica's last synchronization covered every live member.
func (v *volumeModel) hasSyncedWithLive(replica *holder) bool {
	return replica.SyncedGeneration == v.Generation && v.live&^replica.SyncedMembers == 0
}

func (m *model) confirmReplicas(v *volumeModel) {
	var first *holder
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
func (v *volumeModel) selectSlots(isSelected func(*diskModel, *holder) bool) (slots blobapi.MemberSet) {
	for slot, member := range v.members {
		if member != nil && isSelected(member, v.replicas[slot]) {
			slots = slots.With(slot)
		}
	}
	return slots
}

func (v *volumeModel) getDeadSlots() blobapi.MemberSet {
	return v.selectSlots(func(member *diskModel, _ *holder) bool { return member.isDead })
}

func (v *volumeModel) getDamagedSlots() blobapi.MemberSet {
	return v.selectSlots(func(_ *diskModel, replica *holder) bool { return replica.DamagedCount > 0 })
}
