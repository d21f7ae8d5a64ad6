package returned

import (
	"errors"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Ancestor describes the first contents of a partition that a backup has copied.
type Ancestor struct {
	Base
	// OmitsWrites is as in export.Ancestry.
	OmitsWrites bool
}

// checkNewer is History.checkNewer, also for a replica that precedes the incarnation of the partition's backup.
func (m *Merge) checkNewer(d *difference) error {
	if source, _ := m.PartitionBase.FindSource(d.user); source.Position.Incarnation > m.Replica.IncarnationOrder && !m.PartitionBase.isInexact(d.user) {
		for users, ancestor := range m.Ancestors {
			if users.Contains(d.user) {
				return m.compareWithAncestor(d, ancestor)
			}
		}
	}
	return m.History.checkNewer(d)
}

// readChangeMarker returns the state of the marker for export.NewChangeID(key, supersedes).
func (m *Merge) readChangeMarker(user wire.StorageID, key []byte, supersedes bool) (export.ObjectState, error) {
	return m.Target.ReadObjectState(user, export.NewChangeMarkerKey(m.PartitionBase.BackupID, export.NewChangeID(key, supersedes)))
}

// compareWithAncestor requires that the returned copy is newer than ancestor, and that nothing has changed between that and the backup.
func (m *Merge) compareWithAncestor(d *difference, ancestor Ancestor) error {
	history := History{Replica: m.Replica, IsNewestOfMajority: m.IsNewestOfMajority, PartitionBase: ancestor.Base, ReplicaBase: m.ReplicaBase}
	// The backup has not kept the revisions of a survivor, and a merge since then was that of a later incarnation.
	outcome := history.checkNewer(&difference{
		user: d.user, returned: d.returned, isRestored: d.isRestored, existsInPartition: d.existsInPartition, isObjectDeletion: d.isObjectDeletion,
	})
	if source, _ := ancestor.FindSource(d.user); ancestor.BackupID == "" && storageapi.GetEntryIndex(d.returned) <= source.Position.Index {
		outcome = export.ErrUnordered
	} else if errors.Is(outcome, errSuperseded) {
		return outcome
	}
	// A change of any version that has an ID leaves the others, whereas a change of an upload supersedes its parts.
	isUpload := storageapi.IsUploadKey(d.key)
	for _, supersedes := range []bool{isUpload, !isUpload} {
		marker, err := m.readChangeMarker(d.user, d.key, supersedes)
		if err != nil || !marker.KnowsChangesAfter(storageapi.GetEntryIndex(m.PartitionBase.Revision)) {
			return export.ErrUnordered
		} else if len(marker.Records) > 0 {
			// The change may also have been the merge of an older returned copy.
			merged, err := m.readChangeMarker(d.user, newProvenancePrefix(d.key[:min(len(d.key), storageapi.ObjectIDBytes)]), false)
			return requireProof(supersedes && !d.mayHaveVersionIDs && err == nil && len(merged.Records) == 0, errChanged)
		}
	}
	// An omitted write would be among the partition's first contents.
	mayHaveOmittedWrite := ancestor.OmitsWrites && len(d.key) > 0 && d.stored != 0
	return requireProof(d.recovered == 0 && !mayHaveOmittedWrite, outcome)
}
