package returned

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// planVersions merges the newest replica of a majority into a partition whose backup ends at index 100, and whose fill ends at index 10.
func planVersions(stored []storageapi.Record, returned ...storageapi.Record) (*unit, error) {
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
	u, history := groupUnits(items, &state)[""], &History{Replica: replica, IsNewestOfMajority: true, PartitionBase: base}
	return u, u.planChanges(&comparison{
		current: current, state: &state, filledIndex: 10, order: history, mayBeVersioned: true, now: time.Unix(1000, 0),
		isFilledCopy: func(stored *export.Version) bool { return slices.Contains(stored.EncryptedSummary, 'b') },
	})
}

func TestReturnedDeletionKeepsARestoredObject(t *testing.T) {
	key := make([]byte, storageapi.ObjectIDBytes)
	restored := []storageapi.Record{{Key: key, Revision: newRevision(20), Meta: []byte("restored"), Expiry: storageapi.Expiry{PayloadRevision: storageapi.RestoredRevision}}}
	if _, err := planVersions(restored, storageapi.Record{Key: key, Revision: newRevision(200), Deleted: true}); !errors.Is(err, errSuperseded) {
		t.Errorf("returned deletion: error = %v, expected %v", err, errSuperseded)
	}
	if _, err := planVersions(restored, storageapi.Record{Key: key, Revision: newRevision(200), Meta: []byte("newer")}); err != nil {
		t.Errorf("returned write: error = %v, expected nil", err)
	}
}
