package returned

import (
	"bytes"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// recordTarget is a partition whose fill ends at index 10, and that has only record.
type recordTarget struct {
	export.Target
	record storageapi.Record
}

func (recordTarget) GetFilledIndex(wire.StorageID) (uint64, error) { return 10, nil }

func (r recordTarget) ReadObjectState(_ wire.StorageID, prefix []byte) (export.ObjectState, error) {
	state := export.ObjectState{Index: 50}
	if bytes.HasPrefix(r.record.Key, prefix) {
		state.Records = []storageapi.Record{r.record}
	}
	return state, nil
}

func TestMarkerOfMergedSettingsIsNoWriteOfAClient(t *testing.T) {
	markerKey := export.ConfigValue{Settings: []byte("settings")}.GetMarkerKey()
	for key, expected := range map[string]bool{string(markerKey): false, string(make([]byte, storageapi.ObjectIDBytes)): true} {
		m := Merge{Target: recordTarget{record: storageapi.Record{Key: []byte(key), Revision: newRevision(20), Deleted: true}}}
		if isWritten, err := m.isWrittenBefore(wire.StorageID{}, newRevision(30), markerKey); isWritten != expected || err != nil {
			t.Errorf("tombstone at %x: isWrittenBefore = %t (%v), expected %t", key, isWritten, err, expected)
		}
	}
}
