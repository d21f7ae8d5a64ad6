package volumes

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Assessment is the measured state of the volumes at one time.
type Assessment struct {
	Counts adminapi.VolumeCounts
	// Disks describes each node's directories as it last reported them.
	Disks map[wire.NodeID][]adminapi.DiskStatus
	// ReplicaCounts holds the replicas that must move or be handed off before a node is drained.
	ReplicaCounts map[wire.NodeID]int
	// VolumeCountsByNodes counts the volumes that are not lost by the nodes of their members, with zero for a vacant
	// slot. A move counts only once it has finished.
	VolumeCountsByNodes map[[blobapi.ReplicaCount]wire.NodeID]int
	// Lost holds the volumes that Counts.Lost counts.
	Lost []*Record
	// EmptyIncomplete holds the volumes that Counts.Incomplete counts, and whose members have no chunk.
	EmptyIncomplete []*Record
	// RebuiltIncomplete holds the others that it counts, once they are fully replicated again.
	RebuiltIncomplete []*Record
	// Only the parts of model that no later pass changes may be read, which excludes its tracks and holders.
	model *model
	// usable holds the disks that can store an upload.
	usable []*diskModel
	// unmerged lists, for each node, the volumes that lack something which only a replica there holds.
	unmerged map[wire.NodeID][]blobapi.VolumeID
}

// Assess relies only on the nodes that have reported since the given time.
func (t *Tracker) Assess(cluster *Cluster, since, now time.Time) *Assessment {
	m := t.buildModel(cluster, since, now)
	a := &Assessment{
		Disks: map[wire.NodeID][]adminapi.DiskStatus{}, ReplicaCounts: map[wire.NodeID]int{},
		model: m, unmerged: map[wire.NodeID][]blobapi.VolumeID{}, VolumeCountsByNodes: t.copysets.countIdleVolumes(),
		Counts: adminapi.VolumeCounts{Total: m.total.count, StoredBytes: uint64(t.idle.bytes)},
	}
	for _, v := range m.volumes {
		a.countVolume(m, v)
	}
	for _, track := range m.unassigned {
		// Until the volume has members again, nothing shows which of its holders can be spared.
		for _, replica := range m.pruneReportedReplicas(track, blobapi.Volume{}) {
			if node := m.getDisk(replica.Disk).Node; replica.hasChunks() {
				a.unmerged[node] = append(a.unmerged[node], track.id)
			}
		}
	}
	for _, disk := range m.sortedDisks {
		if !disk.isGone(disk.node) {
			a.ReplicaCounts[disk.Node] += disk.countHeldReplicas()
		}
		if disk.isWritable() {
			a.usable = append(a.usable, disk)
		}
	}
	for id, node := range t.nodes {
		for _, report := range node.disks {
			disk := m.getDisk(report.ID)
			status := adminapi.DiskStatus{
				Directory: report.Directory, Problem: report.Problem, IsFull: disk.isFull(), VolumeCount: disk.countVolumes(), State: disk.getDrainState(),
				UsedBytes: report.UsedBytes, AvailableBytes: report.AvailableBytes, FilesystemUsedBytes: report.FilesystemUsedBytes,
			}
			if !disk.isLive && status.Problem == "" {
				status.Problem = "no recent report"
				if _, isProbed := m.ProbedDisks[id]; isProbed {
					status.Problem = "the node accepts no connection at " + m.Nodes[id].Address
				}
			}
			if !m.isReliableDestination(disk) {
				status.StalledMove = disk.track.stallReason
			}
			if a.Counts.Synchronizing > 0 {
				status.CopyProblem = report.CopyProblem
			}
			a.Disks[id] = append(a.Disks[id], status)
		}
	}
	return a
}

func (a *Assessment) countVolume(m *model, v *volumeModel) {
	count := func(counter *int, isCounted bool) {
		if isCounted {
			*counter++
		}
	}
	if v.isLost() {
		a.Counts.Lost++
		a.Lost = append(a.Lost, v.Record)
		return
	}
	a.Counts.StoredBytes += uint64(v.bytes)
	a.VolumeCountsByNodes[buildCopysetKey(v.members)]++
	count(&a.Counts.Open, v.State == blobapi.VolumeOpen)
	withoutFiles := v.getSlotsWithoutFiles()
	isUnderReplicated := (v.current&^v.getDamagedSlots()&^withoutFiles).Count() < m.replicaCount || v.hasSharedNode()
	count(&a.Counts.UnderReplicated, isUnderReplicated)
	count(a.selectWaitCounter(m, v), (isUnderReplicated || v.track.lacksDestination) && v.Incoming == 0)
	count(&a.Counts.Unavailable, (v.live&^withoutFiles).Count() < v.GetMajority())
	count(&a.Counts.WithoutIntactReplica, v.live != 0 && v.live&^v.getDamagedSlots() == 0)
	count(&a.Counts.Moving, v.Incoming != 0 || len(v.unassignedReplicas) > 0)
	count(&a.Counts.Incomplete, len(v.Unmerged) > 0)
	if len(v.Unmerged) > 0 && v.Incoming == 0 && v.isEmpty() {
		a.EmptyIncomplete = append(a.EmptyIncomplete, v.Record)
	} else if len(v.Unmerged) > 0 && v.Incoming == 0 && !isUnderReplicated {
		a.RebuiltIncomplete = append(a.RebuiltIncomplete, v.Record)
	}
	count(&a.Counts.InTooFewZones, !m.spansEnoughZones(v))
	for slot, replica := range v.replicas {
		if v.live.Has(slot) {
			a.Counts.DamagedChunks += replica.DamagedCount
		}
	}
	for _, id := range v.Unmerged {
		switch disk := m.getDisk(id); {
		case disk.isGone(disk.node):
		case v.IsAssignedTo(id):
			a.unmerged[disk.Node] = append(a.unmerged[disk.Node], v.ID)
		case !disk.isLive: // A live disk reports an unassigned replica itself.
			a.unmerged[disk.Node] = append(a.unmerged[disk.Node], v.ID)
			a.ReplicaCounts[disk.Node]++
		}
	}
	for _, unassignedReplica := range v.unassignedReplicas {
		if node := m.disks[unassignedReplica.Disk].Node; unassignedReplica.HasUnmergedEntries || slices.Contains(v.Unmerged, unassignedReplica.Disk) {
			a.unmerged[node] = append(a.unmerged[node], v.ID)
		}
	}
}

// selectWaitCounter returns the counter for what v waits for, if it needs a repair and has no move.
func (a *Assessment) selectWaitCounter(m *model, v *volumeModel) *int {
	hasVacancy := v.GetOccupiedSlots().Count() < m.replicaCount
	needsMember := hasVacancy || v.getDeadSlots() != 0 || v.hasSharedNode()
	working := v.selectSlots(func(member *diskModel, _ *reportedReplica) bool { return member.isLive })
	hasFullMember := v.selectSlots(func(member *diskModel, _ *reportedReplica) bool { return member.isFull() })&^v.current != 0
	switch {
	case m.isRepairDeferred(v):
		return &a.Counts.RepairDeferred
	case working == 0 && len(v.unassignedReplicas) == 0, hasVacancy && m.awaitsHolders(v):
		return &a.Counts.AwaitingDisks
	case v.track.lacksDestination, (needsMember || hasFullMember) && v.IsWritable() && m.tracker.writableNodeCount < m.replicaCount:
		return &a.Counts.WithoutDestination
	case needsMember && !v.IsWritable():
		return &a.Counts.RepairQueued
	case working.Count() < m.replicaCount:
		return &a.Counts.AwaitingDisks
	}
	return &a.Counts.Synchronizing
}

// CheckSafeToStop returns why the nodes in stopping must keep running, or "".
func (a *Assessment) CheckSafeToStop(stopping []wire.NodeID) string {
	for _, node := range stopping {
		if unmerged := a.unmerged[node]; len(unmerged) > 0 {
			return fmt.Sprintf("%d volumes, such as volume %s, may lack chunks until they are copied from node %q", len(unmerged), unmerged[0], a.model.Nodes[node].Name)
		}
	}
	var endangered []blobapi.VolumeID
	isActive := make(map[blobapi.VolumeID]bool, len(a.model.volumes))
	for _, v := range a.model.volumes {
		isActive[v.ID] = true
		var leaving blobapi.MemberSet
		for slot, member := range v.members {
			if member != nil && !member.isGone(member.node) && slices.Contains(stopping, member.Node) {
				leaving = leaving.With(slot)
			}
		}
		if leaving != 0 && (v.current&^leaving).Count() < v.GetMajority() {
			endangered = append(endangered, v.ID)
		}
	}
	for _, record := range a.model.State.ListRecords() {
		if isActive[record.ID] {
			continue
		}
		// Every member of an idle volume is current.
		isStopping := func(disk blobapi.DiskID) bool { return slices.Contains(stopping, a.model.State.Disks[disk].Node) }
		if len(slices.DeleteFunc(record.ListMembers(), isStopping)) < record.GetMajority() {
			endangered = append(endangered, record.ID)
		}
	}
	if len(endangered) == 0 {
		return ""
	}
	return fmt.Sprintf("%d volumes, such as volume %s, would lack a current majority", len(endangered), endangered[0])
}

// CheckUploadSpace returns why uploads depend on the nodes in stopping, or "".
func (a *Assessment) CheckUploadSpace(stopping []wire.NodeID) string {
	if !a.areNeededForUploads(func(disk *diskModel) bool { return slices.Contains(stopping, disk.Node) }) {
		return ""
	}
	return "uploads would fail, because too many of the other blob disks are full or down"
}

// CheckLostVolumes returns why no storage node can be called safe to stop, or "".
func (a *Assessment) CheckLostVolumes() string {
	if len(a.Lost) == 0 {
		return ""
	}
	return fmt.Sprintf("%d volumes, such as volume %s, are already lost; put their disks back, or restore or delete the objects that `damage list` names",
		len(a.Lost), a.Lost[0].ID)
}
