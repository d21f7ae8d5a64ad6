package volumes

import (
	"cmp"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
)

// A volume is sealed at 1/volumesPerDisk of the bytes of the mean disk, or at 1/volumesPerCluster
// of all bytes if that is more, within these bounds. A small cluster thus has enough volumes to
// balance and to repair in parallel, and a large one few enough for every node to know them all.
const (
	minVolumeBytes    = 64 << 20
	maxVolumeBytes    = 16 << 30
	volumesPerDisk    = 64
	volumesPerCluster = 16384
	maxVolumeChunks   = 256 << 10
)

const (
	// sealDelay lets gateways learn that a volume is paused, and finish their uploads to it.
	sealDelay = 3 * time.Second
	// missingNodeDelay is how long a new volume waits for another node to register.
	missingNodeDelay   = 2 * time.Second
	minOpenVolumeCount = 2
)

func (c *Cluster) computeVolumeBytes(totalBytes int64) int64 {
	meanDiskBytes := totalBytes * blobapi.ReplicaCount / int64(max(len(c.State.Disks), 1))
	return min(max(meanDiskBytes/volumesPerDisk, totalBytes/volumesPerCluster, int64(cmp.Or(c.MinVolumeBytes, minVolumeBytes))), maxVolumeBytes)
}

// planOpenVolumes keeps one volume open for each writable disk, so that each disk is in about three.
func (p *planner) planOpenVolumes() {
	p.searchBudget = maxFailedSearches
	missingCount := max(len(p.writable), minOpenVolumeCount)
	var resumable []*volumeModel
	for _, v := range p.volumes {
		if !v.IsWritable() {
			continue
		}
		next, isFinished := *v.Record, p.isFinished(v)
		switch isUsable := !isFinished && p.isUsable(v); {
		case v.State == blobapi.VolumeOpen && isUsable:
			missingCount--
		case v.State == blobapi.VolumeOpen:
			next.State = blobapi.VolumePaused
			p.changeVolume(v, next)
			v.countOpen(-1)
		case isUsable:
			resumable = append(resumable, v)
		case isFinished && p.now.Sub(v.track.changedAt) >= sealDelay:
			next.State, next.Generation = blobapi.VolumeSealed, v.Generation+1
			p.changeVolume(v, next)
		}
	}
	for _, v := range resumable[:max(min(missingCount, len(resumable)), 0)] {
		next := *v.Record
		next.State = blobapi.VolumeOpen
		p.changeVolume(v, next)
		v.countOpen(1)
		missingCount--
	}
	if p.isWaitingForNodes() {
		return
	}
	for missingCount > 0 && p.canOpenVolume() && p.openVolume() {
		missingCount--
	}
}

// isWaitingForNodes postpones new volumes while nodes are missing and their number has just changed. The
// first nodes of a starting cluster may share a zone, and their volumes would have to move.
func (p *planner) isWaitingForNodes() bool {
	if p.writableNodeCount != p.tracker.writableNodeCount {
		p.tracker.writableNodeCount, p.tracker.nodesChangedAt = p.writableNodeCount, p.now
	}
	expectedCount := p.replicaCount
	if len(p.volumes) == 0 {
		expectedCount = max(expectedCount, p.InitialNodeCount)
	}
	return p.writableNodeCount < expectedCount && p.now.Sub(p.tracker.nodesChangedAt) < missingNodeDelay
}

func (v *volumeModel) countOpen(delta int) {
	for _, member := range v.members {
		if member != nil {
			member.openCount += delta
		}
	}
}

func (p *planner) canOpenVolume() bool { return p.writableNodeCount > p.replicaCount/2 }

// isFinished reports whether the volume must be sealed, because it is full or a replica must move.
func (p *planner) isFinished(v *volumeModel) bool {
	isLeaving := v.selectSlots(func(member *diskModel, _ *holder) bool {
		// While no volume could do better, this one stays, and its member catches up later.
		isReplaceable := p.writableNodeCount >= blobapi.ReplicaCount && (member.isDead || member.isFull())
		return isReplaceable || member.node.IsDraining || (member.isDead && member.isGone(member.node))
	}) != 0
	if v.bytes >= p.volumeBytes || v.chunkCount >= maxVolumeChunks || isLeaving || min(p.writableNodeCount, blobapi.ReplicaCount) > v.GetOccupiedSlots().Count() {
		return true
	}
	_, destination := p.findBetterPlacement(v)
	return destination != nil
}

// isUsable is false if a new volume would give uploads more copies.
func (p *planner) isUsable(v *volumeModel) bool {
	usable := v.selectSlots(func(member *diskModel, _ *holder) bool { return !member.isDown && !member.isFull() })
	return usable.Count() >= min(p.writableNodeCount, blobapi.ReplicaCount) || !p.canOpenVolume()
}

func (p *planner) openVolume() bool {
	var meanUtilization float64
	for _, disk := range p.writable[:min(len(p.writable), sampleSize)] {
		meanUtilization += disk.getUtilization(0) / float64(min(len(p.writable), sampleSize))
	}
	record := Record{Volume: blobapi.Volume{ID: blobapi.VolumeID(p.tracker.random.Uint64()>>1 | 1), Generation: 1, State: blobapi.VolumeOpen}}
	var members []*diskModel
	for slot := range record.Members {
		// Every disk gets its share of the writes, and an emptier one somewhat more. The random
		// term varies a disk's partners, which are the sources of its repair.
		chosen := p.chooseDisk(members, func(disk *diskModel) (float64, bool) {
			return float64(disk.openCount) + disk.getUtilization(0)/max(meanUtilization, 1e-9) + 2*p.tracker.random.Float64(), true
		})
		if chosen == nil {
			chosen = p.chooseAbsentDisk(members)
		}
		if chosen != nil {
			chosen.openCount++
			record.Members[slot], members = chosen.ID, append(members, chosen)
		}
	}
	return p.addChange(record)
}

// chooseAbsentDisk returns a disk that is down or full, to catch up later, or nil. Unlike a
// vacant slot, it lets the volume stay open when it returns and another member goes.
func (p *planner) chooseAbsentDisk(members []*diskModel) (chosen *diskModel) {
	if len(members) < blobapi.ReplicaCount-1 {
		return nil
	}
	for _, disk := range p.sortedDisks {
		isEligible := !disk.isGone(disk.node) && !disk.node.IsDraining && !slices.ContainsFunc(members, disk.sharesNodeWith)
		if isEligible && (chosen == nil || disk.openCount < chosen.openCount) {
			chosen = disk
		}
	}
	return chosen
}
