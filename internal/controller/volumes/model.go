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
	// hasUrgentMove means that the disk receives a volume that has no live majority.
	hasUrgentMove bool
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
