package returned

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

func TestReturnedTombstoneReplacesOnlyAnOlderOne(t *testing.T) {
	key, base := []byte("0123456789abcdef0123456789abcdef")[:storageapi.ObjectIDBytes], newBase("a", 2, 100)
	newTombstone := func(key []byte, index uint64, payloadRevision int64) storageapi.Record {
		return storageapi.Record{Key: key, Revision: newRevision(index), Deleted: true, Expiry: storageapi.Expiry{PayloadRevision: payloadRevision}}
	}
	newRecovered := func(index uint64) []storageapi.Record {
		return []storageapi.Record{newTombstone(key, 20, storageapi.NewRecoveredRevision(newRevision(index)))}
	}
	deletion := newTombstone(key, 200, 0)
	for name, c := range map[string]struct {
		returned         storageapi.Record
		stored           []storageapi.Record
		incarnationOrder uint64
		expectedRevision storageapi.Revision
	}{
		"absent object":            {deletion, nil, 0, deletion.Revision - 1},
		"later incarnation":        {deletion, newRecovered(300), 2, unorderedRevision},
		"older recovered deletion": {deletion, newRecovered(150), 0, deletion.Revision - 1},
		"newer recovered deletion": {deletion, newRecovered(250), 0, 0},
		"client's deletion":        {deletion, []storageapi.Record{newTombstone(key, 20, 0)}, 0, 0},
		"existing record":          {deletion, []storageapi.Record{{Key: key, Revision: newRevision(5)}}, 0, 0},
		"before the backup":        {newTombstone(key, 90, 0), nil, 0, 0},
		"lost spans":               {newTombstone(storageapi.LostSpansKey[:], 200, 0), nil, 0, 0},
	} {
		replica := placement.ReturnedReplica{IncarnationOrder: c.incarnationOrder, LastTerm: 2, LastIndex: 300}
		m := Merge{History: History{PartitionBase: base, ReplicaBase: base, Replica: replica}}
		var commit storageapi.Commit
		if item := (&export.Item{Kind: export.KindRecord, Record: c.returned}); m.isNewDeletion(item) {
			m.planDeletions(&commit, []*export.Item{item}, &export.ObjectState{Records: c.stored}, 10)
		}
		var revision storageapi.Revision
		for _, mutation := range commit.Mutations {
			revision = mutation.Expiry.GetRecoveredRevision()
		}
		if revision != c.expectedRevision {
			t.Errorf("%s: recovered revision = %d, expected %d", name, revision, c.expectedRevision)
		}
	}
}

func TestStoredTombstoneOfADeposedLeaderYieldsToAMajority(t *testing.T) {
	const deletionIndex = 200
	base := newBase("a", 2, 100)
	for name, c := range map[string]struct {
		writeRevision      storageapi.Revision
		incarnationOrder   uint64
		isNewestOfMajority bool
		expected           error
	}{
		"earlier write":             {newRevision(150), 0, true, nil},
		"write in a replaced entry": {newRevision(deletionIndex), 0, true, nil},
		"single replica":            {newRevision(150), 0, false, export.ErrUnordered},
		"later incarnation":         {newRevision(150), 2, true, export.ErrUnordered},
	} {
		deletion, write := parseRecords("=-0", 0, deletionIndex)[0], parseRecords("=0", 0, 0)[0]
		deletion.Revision, write.Revision = deletion.Revision+1, c.writeRevision
		deposed := Merge{History: History{PartitionBase: base, Replica: placement.ReturnedReplica{IncarnationOrder: c.incarnationOrder}}}
		var commit storageapi.Commit
		deposed.planDeletions(&commit, []*export.Item{{Record: deletion}}, &export.ObjectState{}, 10)
		state := export.ObjectState{Index: 50, Records: []storageapi.Record{{Key: deletion.Key, Revision: newRevision(20), Deleted: true, Expiry: commit.Mutations[0].Expiry}}}
		history := History{PartitionBase: base, Replica: placement.ReturnedReplica{LastTerm: 3, LastIndex: 300}, IsNewestOfMajority: c.isNewestOfMajority}
		u := groupUnits([]*export.Item{{Kind: export.KindRecord, Record: write}}, &state)[""]
		if err := u.planChanges(&comparison{state: &state, filledIndex: 10, order: &history}); !errors.Is(err, c.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, c.expected)
		}
	}
}
