package returned

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestMergedCopySupersedesOnlyEarlierIncarnations(t *testing.T) {
	returned := provenance{4, newRevision(200)}
	earlier, lagging, later := provenance{2, newRevision(300)}, provenance{4, newRevision(150)}, provenance{6, newRevision(150)}
	for name, c := range map[string]struct {
		stored, returned string
		merged           provenance
		markerIndex      uint64
		expected         error
	}{
		"write of an earlier incarnation":    {"=0", "=0", earlier, 20, nil},
		"deletion of an earlier incarnation": {"=-0", "=0", earlier, 20, nil},
		"version of an earlier incarnation":  {"=2", "=0", earlier, 20, export.ErrUnordered},
		"write of a lagging replica":         {"=0", "=0", lagging, 20, export.ErrUnordered},
		"write of a later incarnation":       {"=0", "=0", later, 20, errChanged},
		"first contents of a later one":      {"=0", "=0", provenance{6, storageapi.InitialRevision}, 20, export.ErrUnordered},
		"same copy":                          {"=3 2", "=2", returned, 20, errChanged},
		"client's write after the merge":     {"=0", "=0", earlier, 15, errChanged},
	} {
		stored := parseRecords(c.stored, 5, 20)
		marker := storageapi.Record{Key: c.merged.newMarker(stored[0].Key).Key, Revision: newRevision(c.markerIndex), Deleted: true}
		returned.markRecovered(stored, []storageapi.Record{marker}, 10)
		if _, err := planVersions(stored, parseRecords(c.returned, 50, 200)...); !errors.Is(err, c.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, c.expected)
		}
	}
}

// markerTarget is a partition that has only the tombstones at markerKeys.
type markerTarget struct {
	export.Target
	markerKeys map[string]bool
}

func (m markerTarget) ReadObjectState(_ wire.StorageID, key []byte) (state export.ObjectState, _ error) {
	if m.markerKeys[string(key)] {
		state.Records = []storageapi.Record{{Key: key, Deleted: true}}
	}
	return state, nil
}

func TestMergedCopyInABackupSupersedesNoReturnedOne(t *testing.T) {
	base, key := newBase("b", 2, 500), make([]byte, storageapi.ObjectIDBytes)
	base.Sources[0].Position.Incarnation = 2
	target := markerTarget{markerKeys: map[string]bool{}}
	m := Merge{
		History:   History{PartitionBase: base, Replica: placement.ReturnedReplica{LastTerm: 2, LastIndex: 200}},
		Ancestors: map[wire.Range]Ancestor{{}: {Base: newBase("a", 2, 100)}}, Target: target,
	}
	for _, step := range []struct {
		addedChangeID []byte
		expected      error
	}{
		{export.NewChangeID(key, true), errChanged},
		{export.NewChangeID(provenance{}.newMarker(key).Key, false), export.ErrUnordered},
	} {
		target.markerKeys[string(export.NewChangeMarkerKey("b", step.addedChangeID))] = true
		if err := m.checkNewer(&difference{key: key, returned: newRevision(150)}); !errors.Is(err, step.expected) {
			t.Errorf("with %d markers: error = %v, expected %v", len(target.markerKeys), err, step.expected)
		}
	}
}
