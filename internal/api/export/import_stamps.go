package export

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// GetRestoredStamps returns the stamps with which a restore adds record to an absent object, whose tombstones the partition has.
// A version whose deletion in a later incarnation the restore undoes takes the stamp of that deletion, and so outranks
// exactly the returned requests that the deletion did. Any other version keeps its stamps, so that those requests apply to it.
func GetRestoredStamps(record storageapi.Record, tombstones []storageapi.Record) storageapi.Stamps {
	version, stamps := ParseVersion(record), record.Attributes.Stamps
	var lastDeletion storageapi.Stamp
	for index := range tombstones {
		if tombstone := &tombstones[index]; mayDeleteVersion(tombstone, &version) {
			lastDeletion = storageapi.GetLaterStamp(lastDeletion, tombstone.Attributes.Stamps.Write)
		}
	}
	if lastDeletion.Term != 0 && lastDeletion.Incarnation > stamps.Write.Incarnation {
		return storageapi.Stamps{Write: lastDeletion}
	}
	return stamps
}

// mayDeleteVersion reports whether tombstone can be that of version, or of another write with the same version ID.
func mayDeleteVersion(tombstone *storageapi.Record, version *Version) bool {
	id, isNoncurrent := storageapi.ParseNoncurrentKey(tombstone.Key)
	switch {
	case !tombstone.Deleted, storageapi.IsUploadKey(tombstone.Key), tombstone.Attributes.Stamps.HasVersionID:
		return false
	case version.IsCurrent() && !version.HasLabel:
		return true // Its ID is encrypted.
	case !isNoncurrent, id == OverwriteMarkerID:
		return version.Label.ID.IsNull()
	default:
		return id == version.Label.ID
	}
}

// setRestoredStamps applies GetRestoredStamps to the versions that the commit of object puts.
func setRestoredStamps(object *importedObject, tombstones []storageapi.Record) {
	for index := range object.commit.Mutations {
		if put := &object.commit.Mutations[index]; put.Operation == storageapi.OperationPut && !object.isUploads {
			put.Attributes.Stamps = GetRestoredStamps(storageapi.Record{Key: put.Key, Meta: put.Meta, Attributes: put.Attributes}, tombstones)
		}
	}
}

// setStagedStamps is setRestoredStamps for versions that are about to be staged. A later deletion prevents their publication.
func (im *importer) setStagedStamps(object *importedObject) error {
	if im.options.StartIndex == 0 || !object.mustBeAbsent {
		return nil
	}
	state, err := im.options.Target.ReadObjectState(object.commit.User, object.id)
	if err == nil {
		setRestoredStamps(object, state.Records)
	}
	return err
}

// canKeepStamps reports whether setRestoredStamps accounts for each of tombstones that a client has written after filledIndex.
func canKeepStamps(object *importedObject, tombstones []storageapi.Record, filledIndex uint64) bool {
	return !slices.ContainsFunc(tombstones, func(tombstone storageapi.Record) bool {
		stamps := &tombstone.Attributes.Stamps
		hasStamp := stamps.IsVacated || stamps.Write.Term != 0
		return tombstone.IsChangedAfter(filledIndex) && (object.isUploads || !hasStamp)
	})
}
