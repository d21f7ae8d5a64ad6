package volumes

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// A volume is idle if it is sealed, healthy and well placed, and otherwise active. A pass visits only the
// active ones. An idle volume counts in the sums of its disks, and becomes active when its record, a report
// on one of its replicas, the diskCondition of one of their disks, or the clusterLayout changes.

// diskCondition is everything about a disk on which isIdle depends.
type diskCondition struct {
	isLive, isDraining bool
	fullReportCount    uint64
	node               wire.NodeID
	zone, host         string
}

// clusterLayout is everything about the cluster on which isIdle depends.
type clusterLayout struct {
	// replicaCount is the number of members that the cluster's nodes allow. They should span zoneCount zones and hostCount hosts.
	replicaCount, zoneCount, hostCount int
}

func (m *model) isIdle(v *volumeModel) bool {
	if v.State != blobapi.VolumeSealed || v.Incoming != 0 || len(v.unassignedReplicas)+len(v.Unmerged) > 0 {
		return false
	}
	occupied := v.GetOccupiedSlots()
	isReplicated := v.isAgreed && v.current == occupied && v.Complete == occupied && occupied.Count() >= m.replicaCount
	if !isReplicated || v.getDamagedSlots() != 0 || v.isLost() || m.canRetire(v) || m.isHeldChunksOutdated(v) {
		return false
	}
	return m.isWellPlaced(v) && v.selectSlots(func(member *diskModel, _ *reportedReplica) bool { return member.isDraining() }) == 0
}

func (t *Tracker) deactivateVolume(v *volumeModel) {
	track := v.track
	delete(t.active, v.ID)
	track.isIdle, track.bytes, track.chunkCount = true, v.bytes, v.chunkCount
	for _, replica := range track.reportedReplicas {
		disk := t.disks[replica.Disk]
		disk.idleVolumes = append(disk.idleVolumes, track)
	}
	t.accountIdleVolume(track, 1)
}

// activateVolume must precede any change to the holders of track.
func (t *Tracker) activateVolume(track *volumeTrack) {
	if !track.isIdle {
		return
	}
	track.isIdle, t.active[track.id] = false, track
	for _, replica := range track.reportedReplicas {
		disk := t.disks[replica.Disk]
		index := slices.Index(disk.idleVolumes, track)
		disk.idleVolumes = slices.Delete(disk.idleVolumes, index, index+1)
		if track.record.IsAssignedTo(replica.Disk) {
			replica.confirmedAt = t.modelledAt
		}
	}
	t.accountIdleVolume(track, -1)
}

// accountIdleVolume adds track to the sums if sign is 1, and removes it if sign is -1.
func (t *Tracker) accountIdleVolume(track *volumeTrack, sign int) {
	t.idle.add(sign, track.bytes)
	if track.copyset != nil {
		track.copyset.idleCount += sign
	}
	for _, member := range track.record.Members {
		if member != 0 {
			t.disks[member].idle.add(sign, track.bytes)
		}
	}
}

type volumeSum struct {
	count int
	bytes int64
}

func (s *volumeSum) add(count int, bytesEach int64) {
	s.count += count
	s.bytes += int64(count) * bytesEach
}

// getActiveTrack creates or activates the track of a volume.
func (t *Tracker) getActiveTrack(id blobapi.VolumeID) *volumeTrack {
	track := t.volumes[id]
	if track == nil {
		track = &volumeTrack{id: id}
		t.volumes[id], t.active[id] = track, track
	}
	t.activateVolume(track)
	return track
}

// activateChangedVolumes follows the changes of records, disks and the layout since the last model.
func (m *model) activateChangedVolumes() {
	t := m.tracker
	m.State.revisions.Ascend(t.revision+1, func(revision uint64, record *Record) bool {
		track := t.getActiveTrack(record.ID)
		t.revision, track.record, track.changedAt = revision, record, m.now
		return true
	})
	for _, disk := range m.sortedDisks {
		condition := diskCondition{disk.isLive, disk.isDraining(), disk.track.fullReportCount, disk.Node, disk.node.Zone, disk.node.Host}
		if condition == disk.track.condition && m.clusterLayout == t.layout {
			continue
		}
		disk.track.condition = condition
		for len(disk.track.idleVolumes) > 0 {
			t.activateVolume(disk.track.idleVolumes[0])
		}
	}
	t.layout, t.modelledAt = m.clusterLayout, m.now
}

// loadIdleVolume lets the planner change an idle volume, which the sums of this pass already include.
func (m *model) loadIdleVolume(track *volumeTrack) *volumeModel {
	m.tracker.activateVolume(track)
	return m.loadVolume(track)
}
