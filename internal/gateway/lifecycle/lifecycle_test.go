package lifecycle

import (
	"context"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/gateway/userdata/userdatatest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestRulesAreUnavailableBeforeTheFirstPlacementUpdate(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	request := userdatatest.OpenRuleRequest(ctx, t, placement.NewWatcher(placement.WatcherConfig{PartitionCount: 1}))
	cancel()
	testutil.RequireError(t, scheduleRecord(request, new(userdata.Record)), wire.ErrUnavailable)
}

// The request has no storage nodes, so a read of the config would fail.
func TestVersionThatNoRuleSelectsNeedsNoConfig(t *testing.T) {
	request, version := userdatatest.OpenRuleRequest(t.Context(), t, placement.NewStaticWatcher(1)), new(userdata.Record)
	request.CacheBucketFlags(userdata.CachedBucketFlags{ConfigRevision: 1, Bits: userdata.FlagVersioningEnabled | userdata.FlagHasRuleHistory})
	if err := scheduleRecord(request, version); err != nil || version.Expiry != (storageapi.Expiry{}) {
		t.Errorf("expiry = %+v, error = %v, expected neither", version.Expiry, err)
	}
	request.CacheBucketFlags(userdata.CachedBucketFlags{ConfigRevision: 2, Bits: userdata.FlagHasOwnRules | userdata.FlagHasRuleHistory})
	if MayExpire(request, version) {
		t.Error("a version without a hint is evaluated by rules that have been applied")
	}
	request.CacheBucketFlags(userdata.CachedBucketFlags{ConfigRevision: 3, Bits: userdata.FlagHasOwnRules | userdata.FlagHasRuleHistory | userdata.FlagApplyingRules})
	if !MayExpire(request, version) {
		t.Error("a version without a hint is not evaluated by rules that are still being applied")
	}
}

func TestChangeOfVersioningStartsAGeneration(t *testing.T) {
	if !ChangesExpiry(model.BucketConfig{}, model.BucketConfig{Versioning: model.VersioningEnabled}) {
		t.Fatal("enabling versioning without known rules starts no generation")
	}
}
