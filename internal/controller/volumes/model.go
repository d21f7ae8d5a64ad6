package volumes

import (
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// goneDelay lets the new disk in a directory report what it holds before repair begins.
	goneDelay = 2 * time.Second
	// A replica that differs from another is synchronized after syncDelay, since a write or
	// deletion in progress explains a brief difference, and is not current after confirmationTimeout.
	syncDelay           = 1500 * time.Millisecond
	confirmationTimeout = 6 * time.Second
	// minAvailableBytes is the space below which a disk is full.
	minAvailableBytes = 4 << 20
)

// Cluster is what the planner reads from the controller's replicated state and its leader.
type Cluster struct {
	State *State
	// Version covers State and Nodes.
	Version placement.Version
	// Nodes holds the storage nodes.
	Nodes map[wire.NodeID]Node
	// InitialNodeCount is the number of storage nodes that the cluster was created for.
	InitialNodeCount int
	// RepairDelay is how long a disk may be down before its volumes are copied elsewhere.
	RepairDelay     time.Duration
	MaxMovesPerDisk int
	// ListeningSince is the earliest time from which a disk's silence counts.
	ListeningSince time.Time
	// MinVolumeBytes, unless zero, replaces the default. Tests set it.
	MinVolumeBytes uint64
}

// diskModel is a disk in the model. One that is neither live nor down has not been heard from yet.
type diskModel struct {
	Disk
	node           Node
	track          *diskTrack
	isLive, isDown bool
	// isDead means down for longer than the repair delay, or gone.
	isDead bool
	// assignedBytes includes the moves in progress as if they had finished, and availableBytes excludes what they will take.
	assignedBytes, availableBytes, capacityBytes        int64
	openCount, incomingCount, outgoingCount, strayCount int
	// volumes lists those of which the disk is a member.
	volumes      []*volumeModel
	isReferenced bool
}

func (d *diskModel) isFull() bool {
	return d.isLive && d.track.report.AvailableBytes < minAvailableBytes
}

func (d *diskModel) isWritable() bool { return d.isLive && !d.isFull() && !d.node.IsDraining }

func (d *diskModel) getUtilization(extraBytes int64) float64 {
	return float64(d.assignedBytes+extraBytes) / float64(max(d.capacityBytes, 1))
}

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

// model joins the replicated state with the latest reports.
type model struct {
	*Cluster
	tracker *Tracker
	now     time.Time
	disks   map[blobapi.DiskID]*diskModel
	// sortedDisks holds the registered disks by ID.
	sortedDisks []*diskModel
	volumes     []*volumeModel
	// replicaCount is the number of members that the cluster's nodes allow.
	replicaCount int
}

// buildModel counts a disk as live only if its node has reported since the given time.
func (t *Tracker) buildModel(cluster *Cluster, since, now time.Time) *model {
	m := &model{Cluster: cluster, tracker: t, now: now, disks: make(map[blobapi.DiskID]*diskModel, len(cluster.State.Disks))}
	for _, node := range cluster.Nodes {
		if !node.IsRemoved {
			m.replicaCount++
		}
	}
	m.replicaCount = min(max(m.replicaCount, cluster.InitialNodeCount), blobapi.ReplicaCount)
	for _, id := range slices.Sorted(maps.Keys(cluster.State.Disks)) {
		m.disks[id] = m.assessDisk(cluster.State.Disks[id], since)
		m.sortedDisks = append(m.sortedDisks, m.disks[id])
	}
	records := cluster.State.ListRecords()
	storage := make([]volumeModel, len(records))
	m.volumes = make([]*volumeModel, len(records))
	for index, record := range records {
		storage[index].Record, m.volumes[index] = record, &storage[index]
		m.loadVolume(&storage[index])
	}
	return m
}

func (m *model) assessDisk(record Disk, since time.Time) *diskModel {
	d := &diskModel{Disk: record, node: m.Nodes[record.Node], track: getOrCreate(m.tracker.disks, record.ID)}
	node, isGone := getOrCreate(m.tracker.nodes, record.Node), record.isGone(d.node)
	if !isGone {
		d.track.goneSince = time.Time{}
	} else if d.track.goneSince.IsZero() {
		d.track.goneSince = m.now
	}
	d.isLive = !isGone && d.track.liveUntil.After(m.now) && d.track.report.Session == record.Session && !node.receivedAt.Before(since)
	if d.isLive {
		d.availableBytes = int64(d.track.report.AvailableBytes)
		d.capacityBytes = d.availableBytes + int64(d.track.report.UsedBytes)
		return d
	}
	listeningTime := m.now.Sub(m.ListeningSince)
	d.isDown = isGone || listeningTime > downTimeout || m.now.Sub(node.receivedAt) < downTimeout
	d.isDead = d.node.IsRemoved || (isGone && m.now.Sub(d.track.goneSince) >= goneDelay) ||
		min(m.now.Sub(d.track.liveUntil), listeningTime-downTimeout) > m.RepairDelay
	return d
}

// getDisk returns a dead disk for an ID that has no record.
func (m *model) getDisk(id blobapi.DiskID) *diskModel {
	if m.disks[id] == nil {
		m.disks[id] = &diskModel{Disk: Disk{ID: id, IsReplaced: true}, track: new(diskTrack), isDown: true, isDead: true}
	}
	return m.disks[id]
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
