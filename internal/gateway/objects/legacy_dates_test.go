package objects

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

func TestWriteFollowsTheEncryptedFutureDateOfTheVersionThatItRead(t *testing.T) {
	const nowMillis, futureMillis = 1_000_000, 1_600_000
	for _, test := range []struct {
		name                           string
		summaryMillis, attributeMillis int64
		clusterVersion                 wire.ClusterVersion
		expected                       int64
	}{
		{"encrypted future date", futureMillis, 0, wire.ClusterVersion5, futureMillis + 1000},
		{"encrypted past date", nowMillis - 1, 0, wire.ClusterVersion5, storageapi.CommitTime},
		{"date that the partition knows", futureMillis, nowMillis, wire.ClusterVersion5, storageapi.CommitTime},
		{"no previous version", 0, 0, wire.ClusterVersion5, storageapi.CommitTime},
		{"cluster without attributes", futureMillis, 0, wire.ClusterVersion4, storageapi.CommitTime},
	} {
		var previous userdata.Record
		previous.ModifiedMillis, previous.Attributes.ModifiedMillis = test.summaryMillis, test.attributeMillis
		if actual := chooseModifiedMillis(&previous, time.UnixMilli(nowMillis), test.clusterVersion); actual != test.expected {
			t.Errorf("%s: ModifiedMillis = %d, expected %d", test.name, actual, test.expected)
		}
	}
}

func TestDeletionReportsALaterSecondThanTheEncryptedFutureDate(t *testing.T) {
	var transaction userdata.Transaction
	transaction.Commit.Mutations = make([]storageapi.Mutation, 1)
	var deleted userdata.Record
	deleted.ModifiedMillis = 1_600_050
	keepDeletedDate(&transaction, &deleted, time.UnixMilli(1_000_000), wire.ClusterVersion5)
	if actual := transaction.Commit.Mutations[0].Attributes.ReplacedMillis; actual/1000 <= deleted.ModifiedMillis/1000 {
		t.Errorf("ReplacedMillis = %d, expected a later second than that of %d", actual, deleted.ModifiedMillis)
	}
}
