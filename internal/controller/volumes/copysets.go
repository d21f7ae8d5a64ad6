package volumes

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Fewer copysets make it less likely that nodes which fail together hold all replicas of a volume,
// and more copysets spread a repair over more nodes. See journal/copysets.md.
const (
	// New volumes create copysets until each node is in minCopysetsPerNode.
	minCopysetsPerNode = 32
	// Moves create more, and the smallest are dissolved while the mean exceeds maxCopysetsPerNode.
	maxCopysetsPerNode = 48
	// Rebalancing then adds one only between nodes whose utilizations have a ratio above nodeBalanceTolerance.
	nodeBalanceTolerance = 1.08
)

// copyset is a set of nodes that holds all replicas of at least one volume.
type copyset struct {
	nodes copysetKey
	// volumeCount includes idleCount.
	volumeCount, idleCount int
}

// copysetKey is sorted, and holds zero for a vacant slot.
type copysetKey [blobapi.ReplicaCount]wire.NodeID

// copysetIndex is derived from the records, and counts each move as finished.
type copysetIndex struct {
	byKey  map[copysetKey]*copyset
	byNode map[wire.NodeID][]*copyset
}

func buildCopysetKey(members [blobapi.ReplicaCount]*diskModel) (key copysetKey) {
	for slot, member := range members {
		if member != nil {
			key[slot] = member.Node
		}
	}
	slices.Sort(key[:])
	return key
}

// setMembers enters the volume in the copyset of members, or in none if all are nil.
func (x *copysetIndex) setMembers(track *volumeTrack, members [blobapi.ReplicaCount]*diskModel) {
	key := buildCopysetKey(members)
	if track.copyset != nil && track.copyset.nodes == key {
		return
	}
	x.removeVolume(track)
	if key == (copysetKey{}) {
		return
	}
	track.copyset = getOrCreate(x.byKey, key)
	track.copyset.volumeCount++
	if track.copyset.volumeCount == 1 {
		track.copyset.nodes = key
		for _, node := range key {
			x.byNode[node] = append(x.byNode[node], track.copyset)
		}
	}
}

func (x *copysetIndex) removeVolume(track *volumeTrack) {
	set := track.copyset
	if set == nil {
		return
	}
	track.copyset = nil
	set.volumeCount--
	if set.volumeCount == 0 {
		delete(x.byKey, set.nodes)
		for _, node := range set.nodes {
			x.byNode[node] = slices.DeleteFunc(x.byNode[node], func(other *copyset) bool { return other == set })
		}
	}
}

// countIdleVolumes returns a new map with the number of idle volumes of each copyset that has any.
func (x *copysetIndex) countIdleVolumes() map[[blobapi.ReplicaCount]wire.NodeID]int {
	counts := map[[blobapi.ReplicaCount]wire.NodeID]int{}
	for key, set := range x.byKey {
		if set.idleCount > 0 {
			counts[key] = set.idleCount
		}
	}
	return counts
}

// listCopysetDisks returns the writable disks that form, with the two of staying, a copyset of at least minVolumeCount volumes.
func (p *planner) listCopysetDisks(staying []*diskModel, minVolumeCount int) (disks []*diskModel) {
	if len(staying) != blobapi.ReplicaCount-1 {
		return nil
	}
	for _, set := range p.tracker.copysets.byNode[staying[0].Node] {
		if set.volumeCount < minVolumeCount || !slices.Contains(set.nodes[:], staying[1].Node) {
			continue
		}
		for _, node := range set.nodes {
			if node != staying[0].Node && node != staying[1].Node {
				disks = append(disks, p.writableByNode[node]...)
			}
		}
	}
	return disks
}

// preferCopyset returns the members of a new volume: the first of proposed and two disks in one of its node's
// copysets. It returns proposed if that node needs more copysets, or has none that is as well placed.
func (p *planner) preferCopyset(proposed []*diskModel) []*diskModel {
	sets := p.tracker.copysets.byNode[proposed[0].Node]
	if len(sets) < minCopysetsPerNode {
		return proposed
	}
	best := newMemberSearch(proposed)
	for _, set := range sets {
		members := append(make([]*diskModel, 0, blobapi.ReplicaCount), proposed[0])
		for _, node := range set.nodes {
			if node == proposed[0].Node {
				continue
			}
			if disk := p.chooseDisk(p.writableByNode[node], nil, p.computeOpeningScore); disk != nil {
				members = append(members, disk)
			}
		}
		best.consider(p, members)
	}
	if best.members == nil {
		return proposed
	}
	return best.members
}

func (p *planner) hasTooManyCopysets() bool {
	return len(p.tracker.copysets.byKey)*blobapi.ReplicaCount > maxCopysetsPerNode*p.nodeCount
}

// mayAddCopyset reports whether a move from source to destination is worth a new copyset.
func (p *planner) mayAddCopyset(source, destination *diskModel) bool {
	computeNodeUtilization := func(disk *diskModel) float64 {
		var sum diskModel
		for _, other := range p.writableByNode[disk.Node] {
			sum.assignedBytes += other.assignedBytes
			sum.capacityBytes += other.capacityBytes
		}
		return sum.getUtilization(0)
	}
	if !p.hasTooManyCopysets() || source.isFull() {
		return true
	}
	return destination.incomingCount == 0 && computeNodeUtilization(source) > computeNodeUtilization(destination)*nodeBalanceTolerance
}

// mergeCopysets moves volumes from small copysets to larger ones that differ in one node. Each
// move goes to an emptier disk, so rebalancing has no reason to undo it.
func (p *planner) mergeCopysets(maxMoveCount int) {
	for _, source := range p.writable[:min(len(p.writable), maxSourcesPerPass)] {
		if !p.hasTooManyCopysets() {
			return
		}
		var smallest *volumeTrack
		// A sample keeps a volume that cannot move from being chosen every time.
		for range min(len(source.track.idleVolumes), sampleSize) {
			track := source.track.idleVolumes[p.tracker.random.IntN(len(source.track.idleVolumes))]
			if smallest == nil || track.copyset.volumeCount < smallest.copyset.volumeCount {
				smallest = track
			}
		}
		if smallest == nil || !smallest.record.IsAssignedTo(source.ID) {
			continue
		}
		v := p.loadIdleVolume(smallest)
		slot := v.FindSlot(source.ID)
		staying := v.listMembersExcept(slot)
		candidates := slices.DeleteFunc(p.listCopysetDisks(staying, smallest.copyset.volumeCount), source.sharesNodeWith)
		if destination := p.chooseEmptierDisk(candidates, v, slot, maxMoveCount, 1); destination != nil {
			p.startMove(v, slot, destination, maxMoveCount)
		}
	}
}
