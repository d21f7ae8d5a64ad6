package returned

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Base describes the first contents of an incarnation.
type Base struct {
	storageapi.Fill
	// InexactRanges covers the users of whom a damaged or partial backup may have lacked a change that precedes its source.
	InexactRanges []wire.Range
	// SequenceLimit, unless zero, exceeds the sequence of each version in the contents.
	SequenceLimit uint64
}

func (b *Base) isInexact(user wire.StorageID) bool {
	return slices.ContainsFunc(b.InexactRanges, func(users wire.Range) bool { return users.Contains(user) })
}

// History is the evidence by which the copies of a returned replica and of a partition are ordered.
type History struct {
	Replica placement.ReturnedReplica
	// IsNewestOfMajority means that a majority of the group has returned, so Replica has every committed entry.
	IsNewestOfMajority bool
	// IsDiverged means that the incarnation of Replica does not precede the partition's: its log has diverged, or the
	// partition was restored below wire.ClusterVersion3. No change of either is then known to be the later one.
	IsDiverged bool
	// IsOnlyUnorderedRestore means that the partition was restored once, and below wire.ClusterVersion3.
	IsOnlyUnorderedRestore     bool
	PartitionBase, ReplicaBase Base
}

// difference describes two copies with different contents: of a config, a retained record,
// an object's versions or a multipart upload.
type difference struct {
	user wire.StorageID
	// key is that of one of the records.
	key []byte
	// returned and stored are the revisions of the last change of each copy. The latter compares with
	// the former only in a partition that continues from a survivor, and only unless isChanged.
	returned, stored storageapi.Revision
	// recovered is the revision of the returned change that an earlier merge has repeated, or zero.
	recovered storageapi.Revision
	// isDeletionRecorded means that only results of recordDeletions make recovered reach returned.
	isDeletionRecorded bool
	// isChanged means that a client has changed the partition's copy, and isRestored that a restore has added it.
	isChanged, isRestored bool
	// isRewritten means that an internal commit has followed the last change of either copy.
	isRewritten bool
	// existsInPartition is false if the partition has at most deletions.
	existsInPartition bool
	// isObjectDeletion means that the returned copy consists of deletions of versions.
	isObjectDeletion bool
	// mayHaveVersionIDs is false if the returned copy has at most the null version.
	mayHaveVersionIDs bool
	// replacesNullVersion means that neither copy has any other version, and that a client wrote or deleted the returned one.
	replacesNullVersion bool
}

type orderChecker interface {
	// checkNewer returns nil if the returned copy is proved to be newer than the partition's apart from its clients'
	// changes, errSuperseded if it is proved not to be, and otherwise export.ErrUnordered.
	checkNewer(d *difference) error
}

type alwaysNewer struct{}

func (alwaysNewer) checkNewer(*difference) error { return nil }

// requireProof returns outcome if isProved, and otherwise export.ErrUnordered.
func requireProof(isProved bool, outcome error) error {
	if !isProved {
		return export.ErrUnordered
	}
	return outcome
}

func (h *History) checkNewer(d *difference) (err error) {
	source, exists := h.PartitionBase.FindSource(d.user)
	switch {
	case h.IsOnlyUnorderedRestore && h.IsNewestOfMajority && d.stored == 0:
		// The replica has every change that the backup had, and the partition has neither a record nor a tombstone.
		return nil
	case !exists || h.IsDiverged || source.Position.Incarnation > h.Replica.IncarnationOrder:
		return export.ErrUnordered
	case d.isRestored && d.isObjectDeletion:
		// The restore followed the deletion, and would have added the object to the returned replica too.
		return errSuperseded
	case source.Position.Incarnation < h.Replica.IncarnationOrder:
		err = h.compareLaterIncarnation(d, source)
	// The newest replica of a majority lacks a recorded deletion only if that was never committed.
	case d.recovered >= d.returned && (d.recovered != precedingRevision || !d.replacesNullVersion) && (!d.isDeletionRecorded || !h.IsNewestOfMajority):
		return requireProof(d.recovered == d.returned, errSuperseded)
	case h.PartitionBase.BackupID != "":
		err = h.compareWithBackup(d, source)
	default:
		err = h.compareWithSurvivor(d, source)
	}
	// The backup of a later restore may have been newer than a replica that lagged.
	return requireProof(err != nil || !d.isRestored || h.IsNewestOfMajority, err)
}

// continuesSource reports whether the returned changes of user have revisions of the same log as the partition's source.
func (h *History) continuesSource(user wire.StorageID) bool {
	source, exists := h.PartitionBase.FindSource(user)
	return exists && source.Position.Incarnation == h.Replica.IncarnationOrder
}

// isInBackup reports whether the partition was filled with the returned change at revision, or a later one.
// A backup has every committed entry up to its position, and no other entry was acknowledged.
func (h *History) isInBackup(user wire.StorageID, revision storageapi.Revision) bool {
	source, _ := h.PartitionBase.FindSource(user)
	return h.PartitionBase.BackupID != "" && h.continuesSource(user) && !h.PartitionBase.isInexact(user) &&
		storageapi.GetEntryIndex(revision) <= source.Position.Index
}

func (h *History) compareWithBackup(d *difference, source storageapi.FillSource) error {
	if h.isInBackup(d.user, d.returned) {
		return errSuperseded
	}
	// The log of a deposed leader can be longer than the source, and still lack entries of it.
	// Release 0.4.0 recorded no term. One of its replicas may still add what the partition lacks, which replaces nothing.
	hasSourceTerm := source.Term != 0 && h.Replica.LastTerm >= source.Term || source.Term == 0 && (h.IsNewestOfMajority || !d.existsInPartition)
	return requireProof(hasSourceTerm && h.Replica.LastIndex >= source.Position.Index, nil)
}

// compareWithSurvivor allows for entries at the end of either log that were never committed.
func (h *History) compareWithSurvivor(d *difference, source storageapi.FillSource) error {
	if storageapi.GetEntryIndex(d.returned) > source.Position.Index {
		return requireProof(h.Replica.LastTerm >= source.Term, nil)
	}
	switch {
	case h.Replica.LastTerm <= source.Term:
		// The survivor had every committed entry of the replica, unless it lacked those after a split.
		return requireProof(d.isChanged || d.returned <= d.stored, errSuperseded)
	case d.isChanged:
		return nil
	case d.returned > d.stored:
		// The logs diverge before the replica's change, and a leader of a later term has replaced the survivor's entries.
		return requireProof(source.Term != 0 || h.IsNewestOfMajority && h.Replica.LastIndex >= source.Position.Index, nil)
	default:
		// Clients may have read what the survivor's uncommitted entry wrote.
		return requireProof(d.returned == d.stored && d.isRewritten, errSuperseded)
	}
}

// compareLaterIncarnation handles a replica that was itself restored or recovered after source. What its
// clients wrote is newer, but its first contents may be older.
func (h *History) compareLaterIncarnation(d *difference, source storageapi.FillSource) error {
	base := &h.ReplicaBase
	replicaSource, exists := base.FindSource(d.user)
	if !exists {
		return export.ErrUnordered
	}
	isSameBackup := base.BackupID != "" && base.BackupID == h.PartitionBase.BackupID
	isFromSurvivor := base.BackupID == ""
	includesSource := (isSameBackup || includesPosition(replicaSource, source)) && !base.isInexact(d.user) && (!base.IsActive || !base.HasLeftovers)
	isExact := !h.PartitionBase.isInexact(d.user)
	// The partition may also have recovered a change, from a replica of the source, that this replica never had.
	includesRecovered := d.recovered == 0 || !isFromSurvivor && includesSource && storageapi.GetEntryIndex(d.recovered) <= replicaSource.Position.Index
	switch {
	case d.returned != storageapi.InitialRevision && (!isFromSurvivor || d.returned > base.EndRevision):
		// A copy that was written over older contents lacks the versions in between.
		includesStored := includesSource || !d.existsInPartition || replicaSource.Position.Incarnation > source.Position.Incarnation
		replacesRecovered := d.replacesNullVersion && d.recovered != unorderedRevision && !h.isInheritedChange(d.returned)
		return requireProof(includesStored && (includesRecovered || replacesRecovered), nil)
	case isExact && (isSameBackup || includesPosition(source, replicaSource)):
		return errSuperseded
	default:
		return requireProof(includesSource && includesRecovered, nil)
	}
}

// includesPosition reports whether the log up to later is proved to have every committed entry up to earlier.
func includesPosition(later, earlier storageapi.FillSource) bool {
	return later.Position.Incarnation == earlier.Position.Incarnation && earlier.Term != 0 && later.Term >= earlier.Term &&
		later.Position.Index >= earlier.Position.Index
}
