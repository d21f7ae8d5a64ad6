package export

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// fixedStateTarget is a first incarnation in which every object has the same state.
type fixedStateTarget struct {
	Target
	state ObjectState
}

func (fixedStateTarget) GetFilledIndex(wire.StorageID) (uint64, error) { return 0, nil }

func (f fixedStateTarget) ReadObjectState(wire.StorageID, []byte) (ObjectState, error) {
	return f.state, nil
}

func TestImportReportsVersionsThatItSkipsForADeletedVersionID(t *testing.T) {
	id, label := make([]byte, storageapi.ObjectIDBytes), storageapi.VersionLabel{ID: storageapi.VersionID{1}}
	versionDeletion := storageapi.Record{Key: storageapi.NewNoncurrentKey(id, label.ID), Revision: storageapi.NewRevision(20, 0), Deleted: true}
	overwriteMarker := storageapi.Record{Key: storageapi.NewNoncurrentKey(id, OverwriteMarkerID), Revision: versionDeletion.Revision, Deleted: true}
	head, changedHead := storageapi.Record{Key: id, Revision: storageapi.NewRevision(5, 0)}, storageapi.Record{Key: id, Revision: versionDeletion.Revision}
	for name, c := range map[string]struct {
		stored     []storageapi.Record
		meta       []byte
		overwrites bool
		expected   error
	}{
		"current version without a label":   {[]storageapi.Record{versionDeletion}, []byte{1}, false, ErrUnordered},
		"only version deleted":              {[]storageapi.Record{versionDeletion}, label.Append(nil), false, errChanged},
		"existing object":                   {[]storageapi.Record{head, versionDeletion}, []byte{1}, false, storageapi.ErrConditionFailed},
		"older version has become current":  {[]storageapi.Record{changedHead, versionDeletion}, label.Append(nil), true, ErrUnordered},
		"overwritten by an earlier attempt": {[]storageapi.Record{changedHead, versionDeletion, overwriteMarker}, label.Append(nil), true, errChanged},
	} {
		var im importer
		im.options.StartIndex, im.options.Target = 10, fixedStateTarget{state: ObjectState{Index: 30, Records: c.stored}}
		object := newImportedVersions(wire.StorageID{}, id, c.overwrites)
		object.commit.Mutations = append(object.commit.Mutations, storageapi.Mutation{Key: id, Meta: c.meta})
		if err := im.commitUnlessChanged(t.Context(), object); !errors.Is(err, c.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, c.expected)
		}
	}
}
