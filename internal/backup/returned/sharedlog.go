package returned

import (
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// A recovery from a survivor keeps an active fill, and records neither the survivor's position nor its term. Only the
// indexes show it: the log continues placement.IncarnationIndexGap later, where the tombstone horizon then is.

// maxLogLength exceeds the distance between any two indexes of one incarnation, and is less than that across a recovery.
const maxLogLength = placement.IncarnationIndexGap / 2

// isInheritedChange reports whether the returned change at revision precedes a recovery during the replica's fill.
func (h *History) isInheritedChange(revision storageapi.Revision) bool {
	index := storageapi.GetEntryIndex(revision)
	return h.ReplicaBase.BackupID != "" && index != 0 && index+maxLogLength < h.Replica.LastIndex
}

// adjustForSharedLog returns filledIndex and order, unless the user's first write may be in the replica's log and precede a recovery of
// the partition. It then returns an index after which changes follow that recovery, and an order for the survivor's changes.
func (h *History) adjustForSharedLog(filledIndex, tombstoneHorizon uint64, order orderChecker) (uint64, orderChecker) {
	sharedLogEnd := h.Replica.LastIndex + maxLogLength
	if filledIndex >= min(tombstoneHorizon, sharedLogEnd) {
		return filledIndex, order
	}
	isSameFill := h.PartitionBase.Revision == h.ReplicaBase.Revision && h.PartitionBase.BackupID == h.ReplicaBase.BackupID
	isNextIncarnation := sharedLogEnd < tombstoneHorizon && tombstoneHorizon < sharedLogEnd+placement.IncarnationIndexGap
	// No tombstone is purged while replicas are missing, so tombstoneHorizon is still the index of the recovery.
	if isSameFill && isNextIncarnation && !h.isInheritedChange(h.ReplicaBase.Revision) && !h.PartitionBase.AreReplicasAbandoned {
		return tombstoneHorizon, sharedLogOrder{order, h.IsNewestOfMajority}
	}
	return sharedLogEnd, sharedLogOrder{order, false}
}

// sharedLogOrder also orders a returned copy against the changes that the survivor had from the replica's log.
type sharedLogOrder struct {
	fillOrder orderChecker
	// hasCommittedEntries means that the replica is proved to have every committed entry of the survivor.
	hasCommittedEntries bool
}

func (o sharedLogOrder) checkNewer(d *difference) error {
	if err := o.fillOrder.checkNewer(d); err != nil {
		return err
	}
	switch {
	case d.isChanged || d.returned > d.stored:
		return requireProof(o.hasCommittedEntries, nil)
	case d.returned == d.stored && d.isRewritten && storageapi.GetEntryIndex(d.stored) != 0:
		return errSuperseded
	default:
		return export.ErrUnordered // The survivor's entry may never have been committed.
	}
}
