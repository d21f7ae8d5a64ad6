package volumes

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Assessment is the measured state of the volumes at one time.
type Assessment struct {
	Counts client.VolumeCounts
	// Disks describes each node's directories as it last reported them.
	Disks map[wire.NodeID][]client.DiskStatus
	// ReplicaCounts holds the replicas that must move or be handed off before a node is drained.
	ReplicaCounts map[wire.NodeID]int
	volumes       []*volumeModel
	// unmerged lists, for each node, the volumes that lack something which only a stray there holds.
	unmerged map[wire.NodeID][]blobapi.VolumeID
}

// Assess relies only on the nodes that have reported since the given time.
func (t *Tracker) Assess(cluster *Cluster, since, now time.Time) *Assessment {
	m := t.buildModel(cluster, since, now)
	a := &Assessment{
		Disks: map[wire.NodeID][]client.DiskStatus{}, ReplicaCounts: map[wire.NodeID]int{},
		volumes: m.volumes, unmerged: map[wire.NodeID][]blobapi.VolumeID{},
	}
	for _, v := range m.volumes {
		a.countVolume(m, v)
	}
	for _, disk := range m.sortedDisks {
		if !disk.isGone(disk.node) {
			a.ReplicaCounts[disk.Node] += len(disk.volumes) + disk.incomingCount + disk.strayCount
		}
	}
	for id, node := range t.nodes {
		for _, report := range node.disks {
			disk := m.getDisk(report.ID)
			status := client.DiskStatus{
				Directory: report.Directory, Problem: report.Problem, IsFull: disk.isFull(), VolumeCount: len(disk.volumes),
				UsedBytes: report.UsedBytes, AvailableBytes: report.AvailableBytes,
			}
			if !disk.isLive && status.Problem == "" {
				status.Problem = "no recent report"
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
	a.Counts.Total++
	if len(v.strays) == 0 && v.selectSlots(func(member *diskModel, _ *holder) bool { return !member.isGone(member.node) }) == 0 {
		a.Counts.Lost++
		return
	}
	a.Counts.StoredBytes += uint64(v.bytes)
	count(&a.Counts.Open, v.State == blobapi.VolumeOpen)
	count(&a.Counts.UnderReplicated, (v.current&^v.getDamagedSlots()).Count() < m.replicaCount)
	count(&a.Counts.Unavailable, v.live.Count() < v.GetMajority())
	count(&a.Counts.Moving, v.Incoming != 0 || len(v.strays) > 0)
	count(&a.Counts.Incomplete, len(v.Unmerged) > 0)
	for slot, replica := range v.replicas {
		if v.live.Has(slot) {
			a.Counts.DamagedChunks += replica.DamagedCount
		}
	}
	for _, stray := range v.strays {
		if node := m.disks[stray.Disk].Node; stray.HasUnmergedEntries {
			a.unmerged[node] = append(a.unmerged[node], v.ID)
		}
	}
}

// CheckSafeToStop returns why the nodes in stopping must keep running, or "".
func (a *Assessment) CheckSafeToStop(stopping []wire.NodeID) string {
	var endangered []blobapi.VolumeID
	for _, node := range stopping {
		endangered = append(endangered, a.unmerged[node]...)
	}
	for _, v := range a.volumes {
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
	if len(endangered) == 0 {
		return ""
	}
	return fmt.Sprintf("%d volumes, such as volume %s, would lack a current majority", len(endangered), endangered[0])
}
