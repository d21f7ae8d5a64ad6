package volumes

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// The sequences are committed once per watermarkInterval for every disksPerWatermarkInterval disks.
	// In between, the leader's memory holds the watermarks.
	watermarkInterval         = time.Second
	disksPerWatermarkInterval = 2048
	// maxOrdersPerDisk bounds the synchronizations of a disk's members that run at once.
	maxOrdersPerDisk = 8
)

// planner holds one pass over the cluster.
type planner struct {
	*model
	command Command
	// writable is shuffled.
	writable          []*diskModel
	writableByNode    map[wire.NodeID][]*diskModel
	writableNodeCount int
	meanUtilization   float64
	canOpenVolume     bool
	volumeBytes       int64
	// overdueCount counts the writable disks that are overdue.
	overdueCount int
	// searchBudget bounds the searches for a destination that find none.
	searchBudget int
	// allZones and zones hold the sums of the bytes of the live disks, during rebalancing.
	allZones diskModel
	zones    map[string]*diskModel
}

// Plan returns the next command, or nil, and updates the orders that heartbeat replies carry.
func (t *Tracker) Plan(cluster *Cluster, now time.Time) *Command {
	p := &planner{model: t.buildModel(cluster, time.Time{}, now), writableByNode: map[wire.NodeID][]*diskModel{}}
	for _, disk := range p.sortedDisks {
		if disk.isWritable() {
			p.writable, p.writableByNode[disk.Node] = append(p.writable, disk), append(p.writableByNode[disk.Node], disk)
		}
	}
	t.random.Shuffle(len(p.writable), func(a, b int) { p.writable[a], p.writable[b] = p.writable[b], p.writable[a] })
	for _, disk := range p.writable {
		p.meanUtilization += disk.getUtilization(0) / float64(len(p.writable))
		if disk.isOverdue {
			p.overdueCount++
		}
	}
	p.writableNodeCount, p.canOpenVolume = len(p.writableByNode), p.canHoldUploads(p.writable)
	t.areDisksFull.Store(!p.canOpenVolume && p.canHoldUploads(p.listWorkingDisks()))
	p.volumeBytes = p.computeVolumeBytes(p.total.bytes)
	p.planOpenVolumes()
	for _, v := range p.volumes {
		if v.State == blobapi.VolumeSealed {
			p.advanceSealedVolume(v)
		}
	}
	if !p.planRepairs() {
		p.planRebalancing()
	}
	p.rebuildVolumeMembership()
	p.updateHeldChunks()
	p.updateDisks()
	p.planOrders()
	if len(p.command.Watermarks)+len(p.command.Changes)+len(p.command.ForgottenDisks) == 0 {
		return nil
	}
	return &p.command
}

// addChange returns false if the command is full, in which case a later pass repeats the decision.
func (p *planner) addChange(record Record) bool {
	if len(p.command.Changes) == maxChangesPerCommand {
		return false
	}
	p.command.Changes = append(p.command.Changes, record)
	return true
}

func (p *planner) changeVolume(v *volumeModel, next Record) bool {
	v.isPlanned = true
	return p.addChange(next)
}

// planOrders has each replica synchronize that may lack something, incoming ones first.
func (p *planner) planOrders() {
	orders, counts := map[wire.NodeID][]blobapi.SyncOrder{}, map[*diskModel]int{}
	addOrder := func(v *volumeModel, disk *diskModel) {
		order := blobapi.SyncOrder{Target: v.GetTarget(disk.ID)}
		for _, unassignedReplica := range v.unassignedReplicas {
			order.UnassignedDisks = append(order.UnassignedDisks, unassignedReplica.Disk)
		}
		orders[disk.Node] = append(orders[disk.Node], order)
	}
	// A random start keeps replicas that cannot synchronize from starving the others.
	start := p.tracker.random.IntN(len(p.volumes) + 1)
	for offset := range p.volumes {
		v := p.volumes[(start+offset)%len(p.volumes)]
		if v.Incoming != 0 {
			addOrder(v, p.disks[v.Incoming])
		}
		for slot, member := range v.members {
			if p.needsSynchronization(v, slot) && counts[member] < maxOrdersPerDisk {
				counts[member]++
				addOrder(v, member)
			}
		}
	}
	p.tracker.setOrders(orders)
}

func (p *planner) needsSynchronization(v *volumeModel, slot int) bool {
	if !v.live.Has(slot) {
		return false
	}
	replica := v.replicas[slot]
	return (!v.isAgreed && (!v.current.Has(slot) || p.now.Sub(replica.confirmedAt) > syncDelay)) ||
		(v.State == blobapi.VolumeSealed && !v.Complete.Has(slot) && !v.hasSyncedWithLive(replica)) ||
		slices.ContainsFunc(v.unassignedReplicas, func(unassignedReplica *reportedReplica) bool { return unassignedReplica.HasUnmergedEntries })
}

// updateDisks commits the disks' sequences, and forgets the disks that are gone and hold no volume.
func (p *planner) updateDisks() {
	isWatermarkDue := p.now.Sub(p.tracker.watermarksSavedAt) >= watermarkInterval*time.Duration(1+len(p.sortedDisks)/disksPerWatermarkInterval)
	for _, disk := range p.sortedDisks {
		if isWatermarkDue && disk.track.report.Sequence > disk.Watermark {
			p.command.Watermarks, p.tracker.watermarksSavedAt = append(p.command.Watermarks, p.tracker.GetWatermark(disk.ID)), p.now
		}
		if disk.isDead && disk.isGone(disk.node) && !disk.isReferenced {
			p.command.ForgottenDisks = append(p.command.ForgottenDisks, disk.ID)
		}
	}
}
