package returned

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func newRevision(index uint64) storageapi.Revision { return storageapi.NewRevision(index, 0) }

// newBase returns the contents as of an entry of incarnation zero. Without backupID they are a survivor's.
func newBase(backupID string, term, index uint64) Base {
	source := storageapi.FillSource{Position: storageapi.PartitionPosition{Index: index}, Term: term}
	return Base{Fill: storageapi.Fill{BackupID: backupID, Sources: []storageapi.FillSource{source}, EndRevision: newRevision(1000)}}
}

func TestReturnedCopyIsNewerOnlyWithProof(t *testing.T) {
	newHistory := func(base Base, lastTerm uint64, isNewestOfMajority bool) History {
		return History{PartitionBase: base, Replica: placement.ReturnedReplica{LastTerm: lastTerm, LastIndex: 200}, IsNewestOfMajority: isNewestOfMajority}
	}
	backup, oldBackup, survivor, oldSurvivor := newBase("b", 2, 100), newBase("b", 0, 100), newBase("", 2, 100), newBase("", 0, 100)
	newLaterHistory := func(replicaBase Base) History {
		return History{PartitionBase: backup, ReplicaBase: replicaBase, Replica: placement.ReturnedReplica{IncarnationOrder: 2}}
	}
	early, late := difference{returned: newRevision(90)}, difference{returned: newRevision(150)}
	overwritten := difference{returned: newRevision(90), stored: newRevision(95)}
	initial := difference{returned: storageapi.InitialRevision, existsInPartition: true}
	created, replacing := difference{returned: newRevision(2000)}, difference{returned: newRevision(2000), existsInPartition: true}
	for name, c := range map[string]struct {
		history    History
		difference difference
		expected   error
	}{
		"before the backup":                      {newHistory(backup, 2, false), early, errSuperseded},
		"after the backup":                       {newHistory(backup, 2, false), late, nil},
		"uncommitted in a deposed leader":        {newHistory(backup, 1, false), late, export.ErrUnordered},
		"during a backup without positions":      {newHistory(oldBackup, 2, false), replacing, export.ErrUnordered},
		"absent from a backup without positions": {newHistory(oldBackup, 2, false), late, nil},
		"after it, by a majority":                {newHistory(oldBackup, 2, true), late, nil},
		"added by a restore":                     {newHistory(backup, 2, false), difference{returned: late.returned, isRestored: true}, export.ErrUnordered},
		"recovered and expired":                  {newHistory(backup, 2, false), difference{returned: late.returned, recovered: late.returned}, errSuperseded},
		"overwritten in the survivor's term":     {newHistory(survivor, 2, false), overwritten, errSuperseded},
		"beside uncommitted entries":             {newHistory(survivor, 3, false), early, nil},
		"overwritten by an uncommitted entry":    {newHistory(survivor, 3, false), overwritten, export.ErrUnordered},
		"uncommitted before the survivor's term": {newHistory(survivor, 1, false), late, export.ErrUnordered},
		"diverged from a survivor without term":  {newHistory(oldSurvivor, 3, false), early, export.ErrUnordered},
		"filled from an older backup":            {newLaterHistory(newBase("a", 2, 50)), initial, errSuperseded},
		"filled from a newer backup":             {newLaterHistory(newBase("c", 2, 150)), initial, nil},
		"filled from a backup without positions": {newLaterHistory(newBase("a", 0, 50)), initial, export.ErrUnordered},
		"kept by an older survivor":              {newLaterHistory(newBase("", 2, 95)), early, errSuperseded},
		"created after an older backup":          {newLaterHistory(newBase("a", 2, 50)), created, nil},
		"written over an older backup":           {newLaterHistory(newBase("a", 2, 50)), replacing, export.ErrUnordered},
		"written over the same backup":           {newLaterHistory(backup), replacing, nil},
		"absent after an unordered restore":      {History{IsDiverged: true, IsOnlyUnorderedRestore: true, IsNewestOfMajority: true}, late, nil},
		"absent after it, in one replica":        {History{IsDiverged: true, IsOnlyUnorderedRestore: true}, late, export.ErrUnordered},
		"present after it":                       {History{IsDiverged: true, IsOnlyUnorderedRestore: true, IsNewestOfMajority: true}, overwritten, export.ErrUnordered},
		"in a file without its fill":             {newLaterHistory(Base{}), replacing, export.ErrUnordered},
	} {
		if err := c.history.checkNewer(&c.difference); !errors.Is(err, c.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, c.expected)
		}
	}
}

func TestDifferencesOfADivergedReplicaAreUnordered(t *testing.T) {
	base, key := newBase("a", 2, 100), make([]byte, storageapi.ObjectIDBytes)
	m := Merge{History: History{IsDiverged: true, PartitionBase: base, ReplicaBase: base, Replica: placement.ReturnedReplica{IncarnationOrder: 2, LastIndex: 3000}}}
	baseIndex, _ := m.getBaseIndex(wire.StorageID{}) // It reads nothing for a diverged replica.
	for _, storedIndex := range []uint64{500, 2500, 3001} {
		stored := storageapi.Record{Key: key, Revision: newRevision(storedIndex), Value: []byte("stored")}
		state := export.ObjectState{Index: 4000, Records: []storageapi.Record{stored}}
		item := &export.Item{Kind: export.KindRecord, Record: storageapi.Record{Key: key, Revision: newRevision(2999), Value: []byte("returned")}}
		c := comparison{current: map[string]storageapi.Record{string(key): stored}, state: &state, filledIndex: baseIndex, order: &m}
		err := groupUnits([]*export.Item{item}, &state)[""].planChanges(&c)
		if !errors.Is(err, export.ErrUnordered) {
			t.Errorf("stored at index %d: error = %v, expected %v", storedIndex, err, export.ErrUnordered)
		}
	}
}

func TestAncestryWithoutWritesOrdersOnlyMissingObjects(t *testing.T) {
	base := newBase("b", 2, 500)
	base.Sources[0].Position.Incarnation = 2
	m := Merge{
		History:   History{PartitionBase: base, Replica: placement.ReturnedReplica{LastTerm: 2, LastIndex: 200}},
		Ancestors: map[wire.Range]Ancestor{{}: {Base: newBase("a", 2, 100), OmitsWrites: true}}, Target: entryTarget{},
	}
	for stored, expected := range map[storageapi.Revision]error{0: nil, newRevision(5): export.ErrUnordered} {
		if err := m.checkNewer(&difference{key: make([]byte, storageapi.ObjectIDBytes), returned: newRevision(150), stored: stored}); !errors.Is(err, expected) {
			t.Errorf("stored revision %d: error = %v, expected %v", stored, err, expected)
		}
	}
}

func TestLaterIncarnationUndoesNoRecoveredChange(t *testing.T) {
	recovered := newRevision(150)
	for name, c := range map[string]struct {
		stored, returned  string
		recoveredRevision storageapi.Revision
		replicaBaseIndex  uint64
		expected          error
	}{
		"version beside a recovered one":       {"=2 1", "=3 1", recovered, 100, export.ErrUnordered},
		"version that a recovery deleted":      {"=-1 -1", "=3 1", recovered, 100, export.ErrUnordered},
		"null version over a version":          {"=2", "=0", recovered, 100, export.ErrUnordered},
		"null version over no label":           {"=?2", "=0", recovered, 100, export.ErrUnordered},
		"version over a null version":          {"=0", "=3", recovered, 100, export.ErrUnordered},
		"tags of an overwritten null version":  {"=0", "=t0", recovered, 100, export.ErrUnordered},
		"expiry of an overwritten version":     {"=0", "=e-0", recovered, 100, export.ErrUnordered},
		"write over a deletion in another log": {"=-0", "=0", unorderedRevision, 100, export.ErrUnordered},
		"copy from before the recovered one":   {"=0", "=o0", recovered, 120, export.ErrUnordered},
		"unchanged copy":                       {"=2 1", "=o1", recovered, 100, errSuperseded},
		"unversioned write":                    {"=0", "=0", recovered, 100, nil},
		"unversioned deletion":                 {"=0", "=-0", recovered, 100, nil},
		"unversioned write over a deletion":    {"=-0", "=0", recovered, 100, nil},
		"backup with the recovered change":     {"=2 1", "=3 1", recovered, 150, nil},
	} {
		state, current := export.ObjectState{Index: 50, Records: parseRecords(c.stored, 5, 20)}, map[string]storageapi.Record{}
		for index := range state.Records {
			record := &state.Records[index]
			if record.Expiry.PayloadRevision = storageapi.NewRecoveredRevision(c.recoveredRevision); !record.Deleted {
				current[string(record.Key)] = *record
			}
		}
		var items []*export.Item
		for _, record := range parseRecords(c.returned, 5, 30) {
			if record.Revision == newRevision(5) {
				record.Expiry.PayloadRevision = storageapi.InitialRevision
			}
			items = append(items, &export.Item{Kind: export.KindRecord, Record: record})
		}
		history := History{PartitionBase: newBase("a", 2, 100), ReplicaBase: newBase("b", 2, c.replicaBaseIndex), Replica: placement.ReturnedReplica{IncarnationOrder: 2}}
		err := groupUnits(items, &state)[""].planChanges(&comparison{current: current, state: &state, filledIndex: 10, order: &history, mayBeVersioned: true})
		if !errors.Is(err, c.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, c.expected)
		}
	}
}
