package returned

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// planVersions merges the newest replica of a majority into a partition whose backup ends at index 100, and whose fill ends at index 10.
func planVersions(stored []storageapi.Record, returned ...storageapi.Record) error {
	base := newBase("a", 2, 100)
	source, _ := base.FindSource(export.Item{}.User)
	replica := placement.ReturnedReplica{IncarnationOrder: source.Position.Incarnation, LastTerm: 2, LastIndex: 300}
	var items []*export.Item
	for _, record := range returned {
		items = append(items, &export.Item{Kind: export.KindRecord, Record: record})
	}
	state, current := export.ObjectState{Index: 50, Records: stored}, map[string]storageapi.Record{}
	for _, record := range stored {
		if !record.Deleted {
			current[string(record.Key)] = record
		}
	}
	return groupUnits(items, &state)[""].planChanges(current, &state, 10, &History{Replica: replica, IsNewestOfMajority: true, PartitionBase: base})
}

func TestReturnedDeletionKeepsARestoredObject(t *testing.T) {
	key := make([]byte, storageapi.ObjectIDBytes)
	restored := []storageapi.Record{{Key: key, Revision: newRevision(20), Meta: []byte("restored"), Expiry: storageapi.Expiry{PayloadRevision: storageapi.RestoredRevision}}}
	if err := planVersions(restored, storageapi.Record{Key: key, Revision: newRevision(200), Deleted: true}); !errors.Is(err, errSuperseded) {
		t.Errorf("returned deletion: error = %v, expected %v", err, errSuperseded)
	}
	if err := planVersions(restored, storageapi.Record{Key: key, Revision: newRevision(200), Meta: []byte("newer")}); err != nil {
		t.Errorf("returned write: error = %v, expected nil", err)
	}
}

func TestDeletionOfTheCurrentVersionHidesNoOtherReturnedVersion(t *testing.T) {
	key := make([]byte, storageapi.ObjectIDBytes)
	head := storageapi.Record{Key: key, Revision: newRevision(200), Meta: []byte("second")}
	noncurrent := storageapi.Record{Key: storageapi.NewNoncurrentPrefix(key), Revision: head.Revision, Meta: []byte("first")}
	deletions := []storageapi.Record{{Key: key, Revision: newRevision(21), Deleted: true}, {Key: noncurrent.Key, Revision: newRevision(20), Deleted: true}}
	for deletionCount, expected := range map[int]error{1: export.ErrUnordered, 2: errChanged} {
		if err := planVersions(deletions[:deletionCount], head, noncurrent); !errors.Is(err, expected) {
			t.Errorf("%d of 2 versions deleted: error = %v, expected %v", deletionCount, err, expected)
		}
	}
}
