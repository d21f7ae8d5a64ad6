package volumes

import (
	"cmp"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// relearnDelay is how long a volume without members waits for all of its holders to report.
const relearnDelay = downTimeout

// NewLostRecord returns the record of a volume that the state lacks and no disk has reported.
func NewLostRecord(id blobapi.VolumeID, now time.Time) Record {
	// The generation must match none that a node remembers from the lost state. If the
	// clock also makes it the greatest, an outdated client is told to fetch the map at once.
	return Record{Volume: blobapi.Volume{ID: id, Generation: uint64(now.UnixNano()), State: blobapi.VolumeSealed}, IsRecovered: true}
}

// rebuildVolumeMembership gives members to each volume that has none although disks hold it: after the controller was
// rebuilt, or when chunks of a lost or retired volume return. The members merge what the other holders have before those go.
func (p *planner) rebuildVolumeMembership() {
	for _, track := range p.unassigned {
		holders := p.pruneReportedReplicas(track, blobapi.Volume{})
		record := NewLostRecord(track.id, p.now)
		if previous := track.record; previous != nil {
			if previous.State == blobapi.VolumeRetired && !slices.ContainsFunc(holders, (*reportedReplica).hasChunks) {
				holders = nil
			}
			record.Generation, record.Revision = previous.Generation+1, previous.Revision
		}
		if len(holders) == 0 {
			track.foundAt = time.Time{}
			continue
		} else if track.foundAt.IsZero() {
			track.foundAt = p.now
		}
		slices.SortStableFunc(holders, func(a, b *reportedReplica) int { return cmp.Compare(b.ChunkCount, a.ChunkCount) })
		var nodes []wire.NodeID
		for _, replica := range holders {
			if node := p.disks[replica.Disk].Node; len(nodes) < blobapi.ReplicaCount && !slices.Contains(nodes, node) {
				record.Members[len(nodes)], nodes = replica.Disk, append(nodes, node)
			}
		}
		if len(nodes) >= p.replicaCount || p.now.Sub(track.foundAt) > relearnDelay {
			p.addChange(record)
		}
	}
}
