package returned

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// entryTarget is a partition of one user whose fill ended at index 10. It has no markers.
type entryTarget struct {
	export.Target
	entries []storageapi.Record
}

func (entryTarget) GetFilledIndex(wire.StorageID) (uint64, error) { return 10, nil }

func (entryTarget) ReadObjectState(wire.StorageID, []byte) (export.ObjectState, error) {
	return export.ObjectState{Index: 50}, nil
}

func (e entryTarget) VisitEntries(visit func(wire.StorageID, storageapi.Record) error) (err error) {
	for _, entry := range e.entries {
		err = errors.Join(err, visit(wire.StorageID{}, entry))
	}
	return err
}

func (e entryTarget) readObject(context.Context, *export.Item) (map[string]storageapi.Record, error) {
	records := map[string]storageapi.Record{}
	for _, entry := range e.entries {
		records[string(entry.Key)] = entry
	}
	return records, nil
}

func TestPurgedDeletionsOfAReturnedReplicaAreInferred(t *testing.T) {
	newEntry := func(name byte, index uint64) storageapi.Record {
		return storageapi.Record{Key: bytes.Repeat([]byte{name}, storageapi.ObjectIDBytes), Revision: newRevision(index)}
	}
	kept, written := newEntry('k', 5), newEntry('w', 20)
	target := entryTarget{entries: []storageapi.Record{newEntry('d', 5), kept, written, newEntry('z', 5)}}
	for name, c := range map[string]struct {
		base                   Base
		tombstoneHorizon       uint64
		expectedNames          string
		expectedUnorderedCount uint64
	}{
		"purged after the backup":        {newBase("a", 2, 100), 150, "dz", 0},
		"purged before the backup":       {newBase("a", 2, 100), 100, "", 0},
		"file without a horizon":         {newBase("a", 2, 100), unknownHorizon, "", 2},
		"survivor from an earlier term":  {newBase("", 1, 100), 150, "", 2},
		"survivor from the current term": {newBase("", 2, 100), 150, "dz", 0},
	} {
		m := Merge{History: History{PartitionBase: c.base, Replica: placement.ReturnedReplica{LastTerm: 2, LastIndex: 200}}, Target: target, TombstoneHorizon: c.tombstoneHorizon}
		var contents replicaContents
		contents.addObject([]*export.Item{{Record: kept}})
		var names []byte
		err := m.visitPurgedDeletions(t.Context(), &contents, target.readObject, func(deletions []*export.Item) {
			if deletion := deletions[0].Record; deletion.Deleted && m.checkNewer(&difference{returned: deletion.Revision}) == nil {
				names = append(names, deletion.Key[0])
			}
		})
		if err != nil || string(names) != c.expectedNames || m.summary.UnorderedObjects != c.expectedUnorderedCount {
			t.Errorf("%s: deleted %q with %+v, %v; expected %q and %d unordered", name, names, m.summary, err, c.expectedNames, c.expectedUnorderedCount)
		}
	}
}

func TestVersionWhoseDeletionMayBePurgedIsReported(t *testing.T) {
	for name, c := range map[string]struct {
		returned, stored                      string
		sequenceLimit, expectedUnorderedCount uint64
	}{
		"unchanged object":                {"o=2", "o=2 o1", 3, 1},
		"overwritten object":              {"o=2", "=3 2 o1", 3, 1},
		"deleted version was overwritten": {"=1", "=3 2 o1", 3, 1},
		"deleted version was tagged":      {"=1", "t=2 o1", 3, 1},
		"only later versions":             {"o=2 o1", "=4 3 2 o1", 3, 0},
		"later versions without a limit":  {"o=2 o1", "=4 3 2 o1", 0, 1},
	} {
		target := entryTarget{entries: parseRecords(c.stored, 5, 20)}
		var contents replicaContents
		for _, record := range parseRecords(c.returned, 50, 120) {
			contents.addObject([]*export.Item{{Record: record}})
		}
		for _, horizon := range []uint64{150, unknownHorizon} {
			m := Merge{History: History{PartitionBase: newBase("a", 2, 100), Replica: placement.ReturnedReplica{LastTerm: 2, LastIndex: 200}}, Target: target, TombstoneHorizon: horizon}
			m.PartitionBase.SequenceLimit = c.sequenceLimit << 56 // parseRecords puts a version's digit in the high byte.
			err := m.visitPurgedDeletions(t.Context(), &contents, target.readObject, func([]*export.Item) { t.Errorf("%s: the object was deleted", name) })
			if err != nil || m.summary.UnorderedObjects != c.expectedUnorderedCount {
				t.Errorf("%s, horizon %d: summary = %+v, %v; expected %d unordered", name, horizon, m.summary, err, c.expectedUnorderedCount)
			}
		}
	}
}
