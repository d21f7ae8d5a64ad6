package gateway

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestPassOfARestoreSkipsRecordsWithoutAnExpiry(t *testing.T) {
	b := newLeasedBackend(t)
	b.config.Placement = placement.NewStaticWatcher(1)
	b.storage = storageclient.New(nil, b.config.Placement)
	// A rule with a tag makes the pass collect each selected record in markerKeys, without a commit.
	defaults := &parsedDefaults{source: b.config.Placement.GetBucketDefaults(), history: storageapi.RuleHistory{0, 1000, 2000}}
	defaults.Lifecycle = []s3api.LifecycleRule{{Enabled: true, Tags: []s3api.Field{{Name: "state", Value: "trash"}}, ExpirationDays: 1}}
	b.defaults.Store(defaults)
	request := testutil.RequireValue(b.openRequest(t.Context(), "halina"))
	defer request.close()
	request.transaction.begin(request.keyHandle.StorageID(), request.getPolicy())
	if err := request.putRecord(&record{Record: *newNamedRecord("note")}); err != nil {
		t.Fatal(err)
	}
	written := request.transaction.commit.Mutations[0]
	for name, test := range map[string]struct {
		skipsUnaffected bool
		expiry          storageapi.Expiry
		expectedCount   int
	}{
		"sweep, no expiry":           {false, storageapi.Expiry{}, 1},
		"restore, no expiry":         {true, storageapi.Expiry{}, 0},
		"restore, superseded expiry": {true, storageapi.Expiry{At: 1 << 40, Source: storageapi.SourceDefaultRules, DefaultsGeneration: 1000}, 1},
	} {
		pass := &rescheduler{backend: b, ctx: t.Context(), skipsUnaffected: test.skipsUnaffected}
		stored := storageapi.Record{Key: written.Key, Meta: append([]byte(nil), written.Meta...), Expiry: test.expiry}
		page := storageapi.ScanResult{Records: []storageapi.Record{stored}, ConfigRevision: request.getPolicy().configRevision}
		if err := pass.reschedulePage(request, &page); err != nil || len(pass.markerKeys) != test.expectedCount {
			t.Errorf("%s: %d records selected, error = %v, expected %d", name, len(pass.markerKeys), err, test.expectedCount)
		}
	}
}
