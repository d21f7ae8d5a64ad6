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
	// MayLackDisks means that State was rebuilt recently, so disks that it does not know may hold its volumes.
	MayLackDisks bool
	// ProbedDisks lists, for each node that was probed, the disks that passed. Its other disks are not live.
	ProbedDisks map[wire.NodeID][]blobapi.DiskID
	// MinVolumeBytes, unless zero, replaces the default. Tests set it.
	MinVolumeBytes uint64
}

// diskModel is a disk in the model. One that is neither live nor down has not been heard from yet.
type diskModel struct {
	Disk
	node           Node
	track          *diskTrack
	isLive, isDown bool
	// isOverdue means live, but silent for half of downTimeout. Disks that fail together are
	// all overdue by the time that the first of them is down.
	isOverdue bool
	// isUnreachable is set by markUnreachableDisks. The disk stays live, so no repair starts.
	isUnreachable bool
	// isRetired means that the node's last report lacked the disk's directory. The disk may still return.
	isRetired bool
	// isDead means down for longer than the repair delay, or gone.
	isDead   bool
	downTime time.Duration
	// assignedBytes includes the moves in progress as if they had finished, and availableBytes excludes what they will take.
	assignedBytes, availableBytes, capacityBytes             int64
	openCount, incomingCount, outgoingCount, unassignedCount int
	// hasUrgentMove means that the disk receives a volume that has no live majority.
	hasUrgentMove bool
	// volumes lists the active ones of which the disk is a member.
	volumes      []*volumeModel
	isReferenced bool
}

func (d *diskModel) isFull() bool {
	return d.isLive && d.track.report.AvailableBytes < minAvailableBytes
}

func (d *diskModel) isWritable() bool {
	return d.isLive && !d.isFull() && !d.isDraining() && !d.isUnreachable
}

// isStaying reports whether the disk belongs to the cluster's layout. Every count of nodes, hosts and zones uses these disks.
func (d *diskModel) isStaying() bool { return !d.isGone(d.node) && !d.isDraining() && !d.isRetired }

func (m *model) listStayingDisks() []*diskModel {
	return slices.DeleteFunc(slices.Clone(m.sortedDisks), func(disk *diskModel) bool { return !disk.isStaying() })
}

func (d *diskModel) countVolumes() int { return len(d.volumes) + d.track.idle.count }

func (d *diskModel) getUtilization(extraBytes int64) float64 {
	return float64(d.assignedBytes+extraBytes) / float64(max(d.capacityBytes, 1))
}

// model joins the replicated state with the latest reports.
type model struct {
	*Cluster
	tracker *Tracker
	now     time.Time
	disks   map[blobapi.DiskID]*diskModel
	// sortedDisks holds the registered disks by ID.
	sortedDisks []*diskModel
	// volumes holds the active ones by ID, and total sums them together with the idle ones.
	volumes []*volumeModel
	total   volumeSum
	// unassigned holds the volumes that disks have reported, and that have no members.
	unassigned []*volumeTrack
	clusterLayout
	// nodeCount nodes have a disk that is neither gone nor draining. On downNodeCount of them, all such disks are down.
	nodeCount, downNodeCount int
}

// buildModel counts a disk as live only if its node has reported since the given time.
func (t *Tracker) buildModel(cluster *Cluster, since, now time.Time) *model {
	for _, heartbeat := range t.takeHeartbeats() {
		t.recordReports(heartbeat)
	}
	m := &model{Cluster: cluster, tracker: t, now: now, disks: make(map[blobapi.DiskID]*diskModel, len(cluster.State.Disks))}
	for _, id := range slices.Sorted(maps.Keys(cluster.State.Disks)) {
		disk := m.assessDisk(cluster.State.Disks[id], since)
		m.disks[id], m.sortedDisks = disk, append(m.sortedDisks, disk)
	}
	m.measureLayout()
	m.markUnreachableDisks()
	m.activateChangedVolumes()
	for _, id := range slices.Sorted(maps.Keys(t.active)) {
		m.addVolume(t.active[id])
	}
	m.total.count += t.idle.count
	m.total.bytes += t.idle.bytes
	for _, disk := range m.sortedDisks {
		disk.assignedBytes += disk.track.idle.bytes
	}
	return m
}

func (m *model) measureLayout() {
	for _, node := range m.Nodes {
		if !node.IsRemoved {
			m.replicaCount++
		}
	}
	m.replicaCount = min(max(m.replicaCount, m.InitialNodeCount), blobapi.ReplicaCount)
	staying := m.listStayingDisks()
	m.zoneCount, m.hostCount = countDomains(staying, (*diskModel).sharesZoneWith), countDomains(staying, (*diskModel).sharesHostWith)
	isUp := map[wire.NodeID]bool{}
	for _, disk := range staying {
		isUp[disk.Node] = isUp[disk.Node] || !disk.isDown
	}
	m.nodeCount = len(isUp)
	for _, isNodeUp := range isUp {
		if !isNodeUp {
			m.downNodeCount++
		}
	}
}

// markUnreachableDisks marks nothing if uploads need those disks, because the gateways may still reach them.
func (m *model) markUnreachableDisks() {
	reachable := slices.DeleteFunc(m.listWorkingDisks(), func(disk *diskModel) bool { return disk.isFull() || disk.node.IsUnreachableFromPeers })
	if m.canHoldUploads(reachable) {
		for _, disk := range m.sortedDisks {
			disk.isUnreachable = disk.node.IsUnreachableFromPeers
		}
	}
}

func (m *model) addVolume(track *volumeTrack) {
	t, record := m.tracker, track.record
	if len(track.reportedReplicas) > 0 && (record == nil || record.GetOccupiedSlots() == 0) {
		m.unassigned = append(m.unassigned, track)
	}
	if record == nil || record.State == blobapi.VolumeRetired {
		t.copysets.removeVolume(track)
		if len(track.reportedReplicas) == 0 {
			delete(t.volumes, track.id)
			delete(t.active, track.id)
		} else {
			track.record = m.State.GetRecord(track.id) // The track of a retired volume may have been deleted before.
		}
	} else if v := m.loadVolume(track); m.isIdle(v) {
		t.copysets.setMembers(track, v.members)
		t.deactivateVolume(v)
	} else {
		m.accountVolume(v)
	}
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
	if passed, isProbed := m.ProbedDisks[record.Node]; isProbed && !slices.Contains(passed, record.ID) {
		d.isLive = false
	}
	if d.isLive {
		d.isOverdue = d.track.liveUntil.Sub(m.now) < downTimeout/2
		d.availableBytes = int64(d.track.report.AvailableBytes)
		d.capacityBytes = d.availableBytes + int64(d.track.report.UsedBytes)
		return d
	}
	d.isRetired = !node.receivedAt.IsZero() && !slices.ContainsFunc(node.disks, func(report blobapi.DiskReport) bool {
		return report.ID == record.ID || report.Directory == record.Directory
	})
	listeningTime := m.now.Sub(m.ListeningSince)
	d.isDown = isGone || listeningTime > downTimeout || m.now.Sub(node.receivedAt) < downTimeout
	d.downTime = min(m.now.Sub(d.track.liveUntil), listeningTime-downTimeout)
	d.isDead = d.node.IsRemoved || (isGone && m.now.Sub(d.track.goneSince) >= goneDelay) || (d.downTime > m.RepairDelay && !d.node.IsInMaintenance)
	return d
}

// getDisk returns a dead disk for an ID that has no record.
func (m *model) getDisk(id blobapi.DiskID) *diskModel {
	if m.disks[id] == nil {
		m.disks[id] = &diskModel{Disk: Disk{ID: id, IsReplaced: true}, track: new(diskTrack), isDown: true, isDead: true}
	}
	return m.disks[id]
}
