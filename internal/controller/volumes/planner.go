package volumes

import (
	"cmp"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// The sequences are committed once per witnessInterval for every disksPerWitnessInterval disks.
	// In between, the leader's memory is the witness.
	witnessInterval         = time.Second
	disksPerWitnessInterval = 2048
	// maxOrdersPerDisk bounds the synchronizations of a disk's members that run at once.
	maxOrdersPerDisk = 8
	// relearnDelay is how long an unknown volume waits for all of its holders to report.
	relearnDelay = downTimeout
)

// planner holds one pass over the cluster.
type planner struct {
	*model
	command Command
	// writable is shuffled.
	writable          []*diskModel
	writableNodeCount int
	volumeBytes       int64
	// searchBudget bounds the searches for a destination that find none.
	searchBudget int
	// total and zones hold the sums of the bytes of the live disks, during rebalancing.
	total diskModel
	zones map[string]*diskModel
}

// Plan returns the next command, or nil, and updates the orders that heartbeat replies carry.
func (t *Tracker) Plan(cluster *Cluster, now time.Time) *Command {
	p := &planner{model: t.buildModel(cluster, time.Time{}, now)}
	writableNodes := map[wire.NodeID]bool{}
	for _, disk := range p.sortedDisks {
		if disk.isWritable() {
			p.writable, writableNodes[disk.Node] = append(p.writable, disk), true
		}
	}
	t.random.Shuffle(len(p.writable), func(a, b int) { p.writable[a], p.writable[b] = p.writable[b], p.writable[a] })
	var totalBytes int64
	for _, v := range p.volumes {
		totalBytes += v.bytes
	}
	p.writableNodeCount, p.volumeBytes = len(writableNodes), p.computeVolumeBytes(totalBytes)
	p.planOpenVolumes()
	for _, v := range p.volumes {
		if v.State == blobapi.VolumeSealed {
			p.advanceSealedVolume(v)
		}
	}
	if !p.planRepairs() {
		p.planRebalancing()
	}
	p.relearnVolumes()
	p.updateDisks()
	p.planOrders()
	if len(p.command.Witnesses)+len(p.command.Changes)+len(p.command.ForgottenDisks) == 0 {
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
		for _, stray := range v.strays {
			order.Strays = append(order.Strays, stray.Disk)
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
	p.tracker.orders = orders
}

func (p *planner) needsSynchronization(v *volumeModel, slot int) bool {
	if !v.live.Has(slot) {
		return false
	}
	replica := v.replicas[slot]
	return (!v.isAgreed && (!v.current.Has(slot) || p.now.Sub(replica.confirmedAt) > syncDelay)) ||
		(v.State == blobapi.VolumeSealed && !v.Complete.Has(slot) && !v.hasSyncedWithLive(replica)) ||
		slices.ContainsFunc(v.strays, func(stray *holder) bool { return stray.HasUnmergedEntries })
}

// relearnVolumes creates a sealed record for each volume that disks hold and the state lacks, as
// after the controller was rebuilt. The members merge what the other holders have before those go.
func (p *planner) relearnVolumes() {
	if len(p.tracker.volumes) == len(p.volumes) {
		return
	}
	var unknown []blobapi.VolumeID
	for id, track := range p.tracker.volumes {
		if record := p.State.GetRecord(id); record == nil {
			unknown = append(unknown, id)
		} else if record.State == blobapi.VolumeRetired {
			if p.pruneHolders(track, record.Volume); len(track.holders) == 0 {
				delete(p.tracker.volumes, id)
			}
		}
	}
	slices.Sort(unknown)
	for _, id := range unknown {
		track := p.tracker.volumes[id]
		if track.changedAt.IsZero() {
			track.changedAt = p.now
		}
		holders := p.pruneHolders(track, blobapi.Volume{})
		slices.SortStableFunc(holders, func(a, b *holder) int { return cmp.Compare(b.ChunkCount, a.ChunkCount) })
		// The generation must match none that a node remembers from the lost state. If the
		// clock also makes it the greatest, an outdated client is told to fetch the map at once.
		record := Record{Volume: blobapi.Volume{ID: id, Generation: uint64(p.now.UnixNano()), State: blobapi.VolumeSealed}, IsRecovered: true}
		var nodes []wire.NodeID
		for _, replica := range holders {
			if node := p.disks[replica.Disk].Node; len(nodes) < blobapi.ReplicaCount && !slices.Contains(nodes, node) {
				record.Members[len(nodes)], nodes = replica.Disk, append(nodes, node)
			}
		}
		if len(nodes) >= p.replicaCount || (len(nodes) > 0 && p.now.Sub(track.changedAt) > relearnDelay) {
			p.addChange(record)
		}
	}
}

// updateDisks commits the disks' sequences, and forgets the disks that are gone and hold no volume.
func (p *planner) updateDisks() {
	isWitnessDue := p.now.Sub(p.tracker.witnessedAt) >= witnessInterval*time.Duration(1+len(p.sortedDisks)/disksPerWitnessInterval)
	for _, disk := range p.sortedDisks {
		if isWitnessDue && disk.track.report.Sequence > disk.Witnessed {
			p.command.Witnesses, p.tracker.witnessedAt = append(p.command.Witnesses, p.tracker.GetWitness(disk.ID)), p.now
		}
		if disk.isDead && disk.isGone(disk.node) && !disk.isReferenced {
			p.command.ForgottenDisks = append(p.command.ForgottenDisks, disk.ID)
		}
	}
}
