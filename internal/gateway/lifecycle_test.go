package gateway

import (
	"context"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// openRuleRequest returns a request that has watcher but no storage nodes.
func openRuleRequest(ctx context.Context, t *testing.T, watcher *placement.Watcher) *userRequest {
	b := newLeasedBackend(t)
	b.config.Placement, b.storage = watcher, storageclient.New(nil, watcher)
	request := testutil.RequireValue(b.openRequest(ctx, "halina"))
	t.Cleanup(request.close)
	return request
}

func TestRulesAreUnavailableBeforeTheFirstPlacementUpdate(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	request := openRuleRequest(ctx, t, placement.NewWatcher(placement.WatcherConfig{PartitionCount: 1}))
	cancel()
	testutil.RequireError(t, request.scheduleRecord(new(record)), wire.ErrUnavailable)
}

// The request has no storage nodes, so a read of the config would fail.
func TestVersionThatNoRuleSelectsNeedsNoConfig(t *testing.T) {
	request, version := openRuleRequest(t.Context(), t, placement.NewStaticWatcher(1)), new(record)
	request.cacheBucketFlags(cachedBucketFlags{configRevision: 1, bits: flagVersioningEnabled | flagHasRuleHistory})
	if err := request.scheduleRecord(version); err != nil || version.expiry != (storageapi.Expiry{}) {
		t.Errorf("expiry = %+v, error = %v, expected neither", version.expiry, err)
	}
	request.cacheBucketFlags(cachedBucketFlags{configRevision: 2, bits: flagHasOwnRules | flagHasRuleHistory})
	if request.mayExpire(version) {
		t.Error("a version without a hint is evaluated by rules that have been applied")
	}
	request.cacheBucketFlags(cachedBucketFlags{configRevision: 3, bits: flagHasOwnRules | flagHasRuleHistory | flagApplyingRules})
	if !request.mayExpire(version) {
		t.Error("a version without a hint is not evaluated by rules that are still being applied")
	}
}

func TestReadIsRepeatedOnceIfTheRulesAreNewerThanItsRecords(t *testing.T) {
	for name, test := range map[string]struct {
		bits              uint64
		expectedReadCount int
	}{"rules": {flagHasRuleHistory, 2}, "no rules": {0, 1}} {
		request, readCount := openRuleRequest(t.Context(), t, placement.NewStaticWatcher(1)), 0
		err := request.repeatForNewerRules(func() (storageapi.Revision, error) {
			readCount++
			request.cacheBucketFlags(cachedBucketFlags{configRevision: storageapi.Revision(readCount + 1), bits: test.bits})
			return storageapi.Revision(readCount), nil
		})
		if err != nil || readCount != test.expectedReadCount {
			t.Errorf("%s: %d reads, error = %v, expected %d reads", name, readCount, err, test.expectedReadCount)
		}
	}
}

func TestSummaryExpirationOfVersion2(t *testing.T) {
	var opened record
	opened.Expiration = &envelope.Expiration{At: 10, KeepsVersion: true}
	rescheduled := opened
	opened.setStoredExpiry(storageapi.Expiry{At: 20})
	if expected := (storageapi.Expiry{At: 20, MarkerAt: 10, ValueAt: 20}); opened.expiry != expected {
		t.Errorf("expiry = %+v, expected %+v", opened.expiry, expected)
	}
	rescheduled.setStoredExpiry(storageapi.Expiry{Source: storageapi.SourceDefaultRules})
	if rescheduled.expiry.HasTimes() {
		t.Errorf("after OperationSetExpiry: expiry = %+v, expected no times", rescheduled.expiry)
	}
}

func TestChangeOfVersioningStartsAGeneration(t *testing.T) {
	if !changesExpiry(model.BucketConfig{}, model.BucketConfig{Versioning: model.VersioningEnabled}) {
		t.Fatal("enabling versioning without known rules starts no generation")
	}
}

func TestRestoresShareSweeps(t *testing.T) {
	state := adminapi.BucketDefaultsState{RestoreSweepAt: 10, LastRestoreSweepAt: 15}
	var sweepTimes []int64
	for now := range int64(30) {
		if takeRestoreSweep(&state, now) {
			sweepTimes = append(sweepTimes, now)
		}
	}
	if !slices.Equal(sweepTimes, []int64{10, 15}) {
		t.Errorf("sweeps began at %v, expected 10 and 15", sweepTimes)
	}
}

func TestClusterWideVersioningIsTheDefault(t *testing.T) {
	for _, isEnabled := range []bool{false, true} {
		request := &userRequest{backend: new(backend)}
		request.config.Settings.Versioning = isEnabled
		if flags := request.getBucketFlags(); flags.configRevision != 0 || flags.hasFlag(flagVersioningEnabled) != isEnabled {
			t.Errorf("Versioning=%t: flags = %+v", isEnabled, flags)
		}
	}
}
