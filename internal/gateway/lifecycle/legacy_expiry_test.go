package lifecycle

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/gateway/userdata/userdatatest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestMarkerOfAMixedClusterGetsItsTimeAfterTheUpgrade(t *testing.T) {
	const markerAt = 1_800_000_000
	rules := new(userdata.ExpiryRules)
	mixed := userdatatest.OpenRuleRequest(t.Context(), t, placement.NewWatcher(placement.WatcherConfig{PartitionCount: 1, InitialVersion: wire.ClusterVersion4}))
	beginExpiry(mixed, rules)
	testutil.RequireNoError(t, planExpirationMarker(mixed, new(userdata.Record), markerAt, 0))
	put := mixed.Transaction.Commit.Mutations[0]
	if put.Expiry.HasTimes() || put.Expiry.IsHint {
		t.Fatalf("expiry = %+v, expected nothing by which release 0.5.0 removes the marker", put.Expiry)
	}

	upgraded := userdatatest.OpenRuleRequest(t.Context(), t, placement.NewStaticWatcher(1))
	var marker userdata.Record
	if err := mixed.DecryptScannedRecord(&storageapi.Record{Key: put.Key, Meta: put.Meta, Expiry: put.Expiry, Revision: 1}, &marker); err != nil {
		t.Fatal(err)
	}
	schedule, _ := evaluateSummary(upgraded, rules, &marker)
	if hint := getStoredHint(mixed, rules, &marker, &schedule); hint != put.Expiry {
		t.Errorf("a pass of the mixed cluster stores %+v, expected %+v", hint, put.Expiry)
	}
	expected := storageapi.Expiry{At: markerAt, Source: storageapi.SourceFixed, IsHint: true, IsMarker: true}
	if hint := getStoredHint(upgraded, rules, &marker, &schedule); hint != expected || schedule.DueAt != storageapi.DueAtOnce {
		t.Errorf("hint = %+v, DueAt = %d, expected %+v and DueAtOnce", hint, schedule.DueAt, expected)
	}
}
