package userdata_test

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/gateway/userdata"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/userdata/userdatatest"
)

func TestResultIsWithheldIfTheKeyIsRevokedAfterItsLastUse(t *testing.T) {
	s := userdatatest.NewStore(t)
	result, err := userdata.Serve(t.Context(), s, "halina", func(*userdata.Request) (string, error) {
		s.KeyCache.EvictErased([]string{"halina"})
		return "plaintext", nil
	})
	if result != "" || !errors.Is(err, wire.ErrErased) {
		t.Fatalf("result = %q with error %v, expected none with %v", result, err, wire.ErrErased)
	}
}

func TestReadIsRepeatedOnceIfTheRulesAreNewerThanItsRecords(t *testing.T) {
	for name, test := range map[string]struct {
		bits              uint8
		expectedReadCount int
	}{"rules": {userdata.FlagHasRuleHistory, 2}, "no rules": {0, 1}} {
		request, readCount := userdatatest.OpenRuleRequest(t.Context(), t, placement.NewStaticWatcher(1)), 0
		err := request.RepeatForNewerRules(func() (storageapi.Revision, error) {
			readCount++
			request.CacheBucketFlags(userdata.CachedBucketFlags{ConfigRevision: storageapi.Revision(readCount + 1), Bits: test.bits})
			return storageapi.Revision(readCount), nil
		})
		if err != nil || readCount != test.expectedReadCount {
			t.Errorf("%s: %d reads, error = %v, expected %d reads", name, readCount, err, test.expectedReadCount)
		}
	}
}

func TestSummaryExpirationOfVersion2(t *testing.T) {
	var opened userdata.Record
	opened.Expiration = &envelope.Expiration{At: 10, KeepsVersion: true}
	rescheduled := opened
	opened.SetStoredExpiry(storageapi.Expiry{At: 20})
	if expected := (storageapi.Expiry{At: 20, MarkerAt: 10, ValueAt: 20}); opened.Expiry != expected {
		t.Errorf("expiry = %+v, expected %+v", opened.Expiry, expected)
	}
	rescheduled.SetStoredExpiry(storageapi.Expiry{Source: storageapi.SourceDefaultRules})
	if rescheduled.Expiry.HasTimes() {
		t.Errorf("after OperationSetExpiry: expiry = %+v, expected no times", rescheduled.Expiry)
	}
}

func TestClusterWideVersioningIsTheDefault(t *testing.T) {
	for _, isEnabled := range []bool{false, true} {
		request := &userdata.Request{Store: new(userdata.Store)}
		request.Settings.Versioning = isEnabled
		if flags := request.GetBucketFlags(); flags.ConfigRevision != 0 || flags.HasFlag(userdata.FlagVersioningEnabled) != isEnabled {
			t.Errorf("Versioning=%t: flags = %+v", isEnabled, flags)
		}
	}
}
