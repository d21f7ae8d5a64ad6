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
	// A sealed volume that is filled to less than 1/sparseDivisor is opened again in place of a new one.
	sparseDivisor = 2
)

const (
	// sealDelay lets gateways learn that a volume is paused, and finish their uploads to it.
	sealDelay = 3 * time.Second
	// missingNodeDelay is how long a new volume waits for another node to register.
	missingNodeDelay   = 2 * time.Second
	minOpenVolumeCount = 2
	// maxReplacementDelay is how long after a disk's return an open volume in too few failure
	// domains waits for more nodes to return, whose paused volumes can replace it.
	maxReplacementDelay = 10 * time.Second
)

func (c *Cluster) computeVolumeBytes(totalBytes int64) int64 {
	meanDiskBytes := totalBytes * blobapi.ReplicaCount / int64(max(len(c.State.Disks), 1))
	return min(max(meanDiskBytes/volumesPerDisk, totalBytes/volumesPerCluster, int64(cmp.Or(c.MinVolumeBytes, minVolumeBytes))), maxVolumeBytes)
}

// planOpenVolumes keeps one volume open for each writable disk, so that each disk is in about three.
func (p *planner) planOpenVolumes() {
	p.searchBudget = maxFailedSearches
	if p.writableNodeCount != p.tracker.writableNodeCount {
		p.tracker.writableNodeCount, p.tracker.nodesChangedAt = p.writableNodeCount, p.now
	}
	missingCount := max(len(p.writable)-p.overdueCount, minOpenVolumeCount)
	var resumable []*volumeModel
	for _, v := range p.volumes {
		if !v.IsWritable() {
			continue
		}
		next, isFinished := *v.Record, p.isFinished(v)
		switch isUsable := !isFinished && p.isUsable(v); {
		case v.isLost():
			// A new chunk would start another file, which hides the loss and which the returning one overwrites.
			next.State, next.Generation = blobapi.VolumeSealed, v.Generation+1
			p.changeVolume(v, next)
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
	for missingCount > 0 && p.canOpenVolume && p.openVolume() {
		missingCount--
	}
}

// isWaitingForNodes postpones new volumes while nodes are missing and their number has just changed. The
// first nodes of a starting cluster may share a zone, and their volumes would have to move.
func (p *planner) isWaitingForNodes() bool {
	expectedCount := p.replicaCount
	if p.total.count == 0 {
		expectedCount = max(expectedCount, p.InitialNodeCount)
	}
	return p.writableNodeCount < expectedCount && p.areNodesChanging()
}

func (p *planner) areNodesChanging() bool {
	return p.now.Sub(p.tracker.nodesChangedAt) < missingNodeDelay
}

func (v *volumeModel) countOpen(delta int) {
	for _, member := range v.members {
		if member != nil {
			member.openCount += delta
		}
	}
}

// canHoldUploads reports whether disks suffice for a majority of a volume, and lack at most one of its zones.
func (m *model) canHoldUploads(disks []*diskModel) bool {
	return countDomains(disks, (*diskModel).sharesNodeWith) > m.replicaCount/2 && countDomains(disks, (*diskModel).sharesZoneWith) >= m.zoneCount-1
}

// listWorkingDisks returns the disks that are writable, or would be with more space.
func (m *model) listWorkingDisks() []*diskModel {
	return slices.DeleteFunc(slices.Clone(m.sortedDisks), func(disk *diskModel) bool { return !disk.isLive || disk.isDraining() })
}

// isFinished reports whether the volume must be sealed, because it is full or a replica must move.
func (p *planner) isFinished(v *volumeModel) bool {
	isLeaving := v.selectSlots(func(member *diskModel, _ *reportedReplica) bool {
		// While no volume could do better, this one stays, and its member catches up later.
		isReplaceable := p.canOpenVolume && p.writableNodeCount >= blobapi.ReplicaCount && (member.isDead || member.isFull())
		return isReplaceable || member.isDraining() || (member.isDead && member.isGone(member.node))
	}) != 0
	if v.bytes >= p.volumeBytes || v.chunkCount >= maxVolumeChunks || isLeaving || min(p.writableNodeCount, blobapi.ReplicaCount) > v.GetOccupiedSlots().Count() {
		return true
	}
	isTruncated := func(_ *diskModel, replica *reportedReplica) bool {
		return replica.HasLostChunkFile && replica.HasChunkFile
	}
	if v.selectSlots(isTruncated) != 0 {
		return true // A member whose file is truncated refuses uploads.
	}
	// A member that missed every chunk before its deletion has nothing to copy, and never gets a chunks file.
	if v.getSlotsWithoutFiles() != 0 && v.getSlotsWithChunks() == 0 && v.live == v.GetOccupiedSlots() {
		return true
	}
	_, destination := p.findBetterPlacement(v)
	if destination == nil || destination.isOverdue {
		return false
	}
	return !p.areNodesChanging() || p.now.Sub(destination.track.liveSince) >= maxReplacementDelay
}

// isUsable is false if a new volume would give uploads more copies, or if this one would store them in too few zones.
func (p *planner) isUsable(v *volumeModel) bool {
	usable := make([]*diskModel, 0, blobapi.ReplicaCount)
	for _, member := range v.members {
		if member != nil && !member.isDown && !member.isFull() && !member.isUnreachable {
			usable = append(usable, member)
		}
	}
	hasEnoughZones := countDomains(usable, (*diskModel).sharesZoneWith) >= p.zoneCount-1
	if !p.canOpenVolume {
		// A volume without a majority stays open, because its members refuse an upload faster than a timeout does.
		return hasEnoughZones || len(usable) < v.GetMajority()
	}
	return hasEnoughZones && len(usable) >= min(p.writableNodeCount, blobapi.ReplicaCount)
}

// computeOpeningScore gives every disk its share of the writes, and an emptier one somewhat more. The
// random term varies a disk's partners, which are the sources of its repair.
func (p *planner) computeOpeningScore(disk *diskModel) (score float64, isEligible bool) {
	isEligible = disk.isWritable() && !disk.isOverdue
	return float64(disk.openCount) + disk.getUtilization(0)/max(p.meanUtilization, 1e-9) + 2*p.tracker.random.Float64(), isEligible
}

// memberSearch finds the best alternative to the members that were proposed for a new volume.
type memberSearch struct {
	memberCount, maxCost, maxOpenCount int
	members                            []*diskModel
	score                              float64
}

func newMemberSearch(proposed []*diskModel) *memberSearch {
	// No disk gets more than twice its share of the open volumes, unless a proposed one would too.
	s := &memberSearch{memberCount: len(proposed), maxOpenCount: 2*blobapi.ReplicaCount - 1}
	for index, disk := range proposed {
		s.maxCost += disk.computeConflictCost(proposed[:index])
		s.maxOpenCount = max(s.maxOpenCount, disk.openCount)
	}
	return s
}

// consider returns whether members are the best so far.
func (s *memberSearch) consider(p *planner, members []*diskModel) bool {
	cost, score := 0, 0.0
	for index, disk := range members {
		diskScore, isEligible := p.computeOpeningScore(disk)
		if !isEligible || disk.openCount > s.maxOpenCount {
			return false
		}
		cost, score = cost+disk.computeConflictCost(members[:index]), score+diskScore
	}
	isBest := len(members) >= s.memberCount && cost <= s.maxCost && (s.members == nil || score < s.score)
	if isBest {
		s.members, s.score = members, score
	}
	return isBest
}

func (p *planner) openVolume() bool {
	var members []*diskModel
	for range blobapi.ReplicaCount {
		chosen := p.chooseDisk(p.writable, members, p.computeOpeningScore)
		if chosen == nil {
			chosen = p.chooseAbsentDisk(members)
		}
		if chosen != nil {
			members = append(members, chosen)
		}
	}
	if len(members) == 0 {
		return false
	}
	if sparse := p.findSparseVolume(members); sparse != nil {
		return p.reopenVolume(p.loadIdleVolume(sparse))
	}
	record := Record{Volume: blobapi.Volume{ID: blobapi.VolumeID(p.tracker.random.Uint64()>>1 | 1), Generation: 1, State: blobapi.VolumeOpen}}
	var slots [blobapi.ReplicaCount]*diskModel
	for slot, member := range p.preferCopyset(members) {
		member.openCount++
		record.Members[slot], slots[slot] = member.ID, member
	}
	p.tracker.copysets.setMembers(p.tracker.getActiveTrack(record.ID), slots)
	return p.canHoldUploads(slots[:]) && p.addChange(record)
}

// findSparseVolume returns a volume of the first of proposed that can replace a new one, or nil. Reusing
// volumes makes their number follow the live bytes, however many were deleted and however often nodes restart.
func (p *planner) findSparseVolume(proposed []*diskModel) (best *volumeTrack) {
	search := newMemberSearch(proposed)
	for _, track := range proposed[0].track.idleVolumes {
		if track.bytes >= p.volumeBytes/sparseDivisor || track.chunkCount >= maxVolumeChunks/sparseDivisor {
			continue
		}
		if slices.ContainsFunc(track.reportedReplicas, func(replica *reportedReplica) bool { return replica.HasLostChunkFile }) {
			continue
		}
		members := make([]*diskModel, 0, blobapi.ReplicaCount)
		for _, id := range track.record.ListMembers() {
			members = append(members, p.disks[id])
		}
		if search.consider(p, members) {
			best = track
		}
	}
	return best
}

// reopenVolume starts a new generation, so that no earlier synchronization makes a member complete again.
func (p *planner) reopenVolume(v *volumeModel) bool {
	next := *v.Record
	next.State, next.Generation, next.Complete = blobapi.VolumeOpen, v.Generation+1, 0
	v.countOpen(1)
	return p.changeVolume(v, next)
}

// chooseAbsentDisk returns a disk that is down or full, to catch up later, or nil. Unlike a
// vacant slot, it lets the volume stay open when it returns and another member goes.
func (p *planner) chooseAbsentDisk(members []*diskModel) (chosen *diskModel) {
	if len(members) < blobapi.ReplicaCount-1 {
		return nil
	}
	for _, disk := range p.sortedDisks {
		isEligible := !disk.isGone(disk.node) && !disk.isDraining() && !slices.ContainsFunc(members, disk.sharesNodeWith)
		if isEligible && (chosen == nil || disk.openCount < chosen.openCount) {
			chosen = disk
		}
	}
	return chosen
}
