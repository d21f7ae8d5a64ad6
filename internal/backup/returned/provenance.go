package returned

import (
	"encoding/binary"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// precedingRevision stands for the revision of a change in an earlier incarnation than that of the returned replica.
const precedingRevision = unorderedRevision - 1

// provenance identifies the returned copy of an object from another log than that of the partition's source. The
// merge of such a copy counts as a client's change, so the same commit leaves a tombstone whose key has the provenance.
type provenance struct {
	incarnationOrder uint64
	// revision is that of the copy's last change, or storageapi.InitialRevision if its incarnation began with it.
	revision storageapi.Revision
}

// getProvenance returns the provenance of items, the returned records of one object.
func (m *Merge) getProvenance(items []*export.Item) provenance {
	revision := (&unit{returned: items}).describeDifference(0).returned
	if m.ReplicaBase.BackupID == "" && revision <= m.ReplicaBase.EndRevision || m.isInheritedChange(revision) {
		revision = storageapi.InitialRevision
	}
	return provenance{m.Replica.IncarnationOrder, revision}
}

// newProvenancePrefix returns the object ID under which objectID has its provenance markers.
func newProvenancePrefix(objectID []byte) []byte {
	return export.NewMarkerKey([]byte("provenance"), objectID)
}

// newMarker returns the mutation that records p for objectID.
func (p provenance) newMarker(objectID []byte) storageapi.Mutation {
	id := storageapi.VersionID(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.incarnationOrder), p.revision))
	return storageapi.Mutation{Operation: storageapi.OperationDelete, Key: storageapi.NewNoncurrentKey(newProvenancePrefix(objectID), id)}
}

// markRecovered gives a recovered revision to each of records that was merged after filledIndex from another copy than p, unless
// that was a change in a later incarnation. The record then no longer counts as a later change. markers are the object's provenance markers.
func (p provenance) markRecovered(records, markers []storageapi.Record, filledIndex uint64) {
	for _, marker := range markers {
		id, _ := storageapi.ParseNoncurrentKey(marker.Key)
		merged, revision := provenance{binary.BigEndian.Uint64(id[:8]), binary.BigEndian.Uint64(id[8:])}, unorderedRevision
		isLaterChange := merged.incarnationOrder > p.incarnationOrder && merged.revision != storageapi.InitialRevision
		if merged == p || isLaterChange || !marker.IsChangedAfter(filledIndex) {
			continue
		} else if merged.incarnationOrder < p.incarnationOrder {
			revision = precedingRevision
		}
		for index := range records {
			if records[index].GetChangeRevision() == marker.Revision {
				records[index].Expiry.PayloadRevision = storageapi.NewRecoveredRevision(revision)
			}
		}
	}
}

// readObjectState returns the partition's state of the object of items, after provenance.markRecovered.
func (m *Merge) readObjectState(items []*export.Item, filledIndex uint64) (export.ObjectState, error) {
	user, objectID := items[0].User, getObjectID(items[0])
	state, err := m.Target.ReadObjectState(user, objectID)
	if err != nil || len(state.Records) == 0 {
		return state, err
	}
	markers, err := m.Target.ReadObjectState(user, newProvenancePrefix(objectID))
	m.getProvenance(items).markRecovered(state.Records, markers.Records, filledIndex)
	return state, err
}
