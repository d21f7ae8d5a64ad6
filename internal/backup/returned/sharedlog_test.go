package returned

import (
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	restoreIndex  = 1 << 40
	recoveryIndex = restoreIndex + 100 + placement.IncarnationIndexGap

	firstWriteIndex, survivorIndex, lostIndex = restoreIndex + 10, restoreIndex + 50, restoreIndex + 150
)

// newSharedLogHistory describes a restore that began at restoreIndex, and was recovered from a survivor with 100 entries.
func newSharedLogHistory() History {
	base := newBase("b", 2, 100)
	base.Revision = newRevision(restoreIndex + 1)
	replica := placement.ReturnedReplica{IncarnationOrder: 2, LastIndex: restoreIndex + 200}
	return History{PartitionBase: base, ReplicaBase: base, Replica: replica, IsNewestOfMajority: true}
}

func TestSurvivorsChangeDuringARestoreHidesNoReturnedOne(t *testing.T) {
	keepHistory := func(*History) {}
	for name, c := range map[string]struct {
		changeHistory              func(*History)
		storedIndex, returnedIndex uint64
		isDeletion                 bool
		expected                   error
	}{
		"lost write":                {keepHistory, survivorIndex, lostIndex, false, nil},
		"lost deletion":             {keepHistory, survivorIndex, lostIndex, true, nil},
		"write after the recovery":  {keepHistory, recoveryIndex + 1, lostIndex, false, errChanged},
		"survivor has a later one":  {keepHistory, survivorIndex, firstWriteIndex, false, export.ErrUnordered},
		"single replica":            {func(h *History) { h.IsNewestOfMajority = false }, survivorIndex, lostIndex, false, export.ErrUnordered},
		"abandoned replicas":        {func(h *History) { h.PartitionBase.AreReplicasAbandoned = true }, survivorIndex, lostIndex, false, export.ErrUnordered},
		"fill from another backup":  {func(h *History) { h.PartitionBase.Revision = newRevision(recoveryIndex + 1) }, survivorIndex, lostIndex, false, export.ErrUnordered},
		"replica of a recovery too": {func(h *History) { h.Replica.LastIndex = recoveryIndex + 9 }, survivorIndex, recoveryIndex + 5, false, export.ErrUnordered},
		"replica of earlier restore": {
			func(h *History) { h.Replica.LastIndex -= placement.IncarnationIndexGap }, survivorIndex, lostIndex - placement.IncarnationIndexGap, false, errChanged,
		},
	} {
		history := newSharedLogHistory()
		c.changeHistory(&history)
		stored, returned := parseRecords("=0", 0, c.storedIndex)[0], parseRecords("=0", 0, c.returnedIndex)[0]
		returned.Deleted = c.isDeletion
		state := export.ObjectState{Index: recoveryIndex + 50, TombstoneHorizon: recoveryIndex, Records: []storageapi.Record{stored}}
		compared := comparison{current: map[string]storageapi.Record{string(stored.Key): stored}, state: &state, now: time.Unix(1000, 0)}
		compared.filledIndex, compared.order = history.adjustForSharedLog(firstWriteIndex-1, state.TombstoneHorizon, &history)
		u := groupUnits([]*export.Item{{Kind: export.KindRecord, Record: returned}}, &state)[""]
		if err := u.planChanges(&compared); !errors.Is(err, c.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, c.expected)
		}
	}
}

func TestInheritedChangeSupersedesNoCopyOfAnEarlierIncarnation(t *testing.T) {
	m := Merge{History: newSharedLogHistory()}
	m.Replica.LastIndex = recoveryIndex + 9
	for index, isInherited := range map[uint64]bool{survivorIndex: true, recoveryIndex + 5: false} {
		record := storageapi.Record{Key: make([]byte, storageapi.ObjectIDBytes), Revision: newRevision(index)}
		if actual := m.getProvenance([]*export.Item{{Record: record}}).revision; (actual == storageapi.InitialRevision) != isInherited {
			t.Errorf("change at index %d: provenance revision = %d, expected InitialRevision = %t", index, actual, isInherited)
		}
		err := m.checkNewer(&difference{returned: record.Revision, recovered: precedingRevision, replacesNullVersion: true})
		if errors.Is(err, export.ErrUnordered) != isInherited {
			t.Errorf("change at index %d: error = %v, expected ErrUnordered = %t", index, err, isInherited)
		}
	}
}

// recoveredTarget is the partition of newSharedLogHistory, without markers.
type recoveredTarget struct{ export.Target }

func (recoveredTarget) GetFilledIndex(wire.StorageID) (uint64, error) {
	return firstWriteIndex - 1, nil
}

func (recoveredTarget) ReadObjectState(wire.StorageID, []byte) (export.ObjectState, error) {
	return export.ObjectState{Index: recoveryIndex + 50, TombstoneHorizon: recoveryIndex}, nil
}

func TestReturnedSettingsReplaceThoseOfASurvivorDuringARestore(t *testing.T) {
	m := Merge{History: newSharedLogHistory(), Target: recoveredTarget{}}
	item := &export.Item{Kind: export.KindConfig, Record: storageapi.Record{Revision: newRevision(lostIndex)}}
	returned, stored := export.ConfigValue{Settings: []byte("returned")}, export.ConfigValue{Settings: []byte("stored")}
	for storedIndex, expected := range map[uint64]error{survivorIndex: nil, recoveryIndex + 1: export.ErrUnordered} {
		if err := m.compareSettings(item, returned, stored, newRevision(storedIndex)); !errors.Is(err, expected) {
			t.Errorf("settings stored at index %d: error = %v, expected %v", storedIndex, err, expected)
		}
	}
}
