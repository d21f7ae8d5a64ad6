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
	id := make([]byte, storageapi.ObjectIDBytes)
	versionDeletion := storageapi.Record{Key: storageapi.NewNoncurrentPrefix(id), Revision: storageapi.NewRevision(20, 0), Deleted: true}
	headDeletion := storageapi.Record{Key: id, Revision: versionDeletion.Revision, Deleted: true}
	head := storageapi.Record{Key: id, Revision: storageapi.NewRevision(5, 0)}
	for name, c := range map[string]struct {
		stored       []storageapi.Record
		versionCount int
		expected     error
	}{
		"one of three versions deleted": {[]storageapi.Record{versionDeletion}, 3, ErrUnordered},
		"only version deleted":          {[]storageapi.Record{versionDeletion}, 1, errChanged},
		"current version deleted":       {[]storageapi.Record{headDeletion, versionDeletion}, 3, errChanged},
		"existing object":               {[]storageapi.Record{head, versionDeletion}, 3, errChanged},
	} {
		var im importer
		im.options.StartIndex, im.options.Target = 10, fixedStateTarget{state: ObjectState{Index: 30, Records: c.stored}}
		object := newImportedVersions(wire.StorageID{}, id, false)
		object.recordCount = c.versionCount
		if err := im.commitUnlessChanged(t.Context(), object); !errors.Is(err, c.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, c.expected)
		}
	}
}
