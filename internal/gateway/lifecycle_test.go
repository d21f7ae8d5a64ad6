package gateway

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

func TestExpiryRules(t *testing.T) {
	const start = 1000
	rules := expiryRules{defaults: &Config{UploadExpiry: DefaultUploadExpiry}, rules: []s3api.LifecycleRule{
		{NoncurrentDays: 1, AbortUploadDays: 1},
		{Enabled: true, Prefix: "notes/", NoncurrentDays: 90},
		{Enabled: true, Prefix: "notes/drafts/", NoncurrentDays: 5, AbortUploadDays: 2},
	}}
	if expiry := rules.getVersionExpiry(&envelope.Summary{Name: "photo", SupersededAt: start}); expiry != 0 {
		t.Errorf("without a rule or default: expiry = %d, expected never", expiry)
	}
	rules.defaults.Settings.NoncurrentVersionDays = 30
	for name, expectedDays := range map[string][2]int64{"photo": {30, 7}, "notes/a": {90, 7}, "notes/drafts/a": {5, 2}} {
		days := [2]int64{
			(rules.getVersionExpiry(&envelope.Summary{Name: name, SupersededAt: start}) - start) / secondsPerDay,
			(rules.getUploadExpiry(name, time.Unix(start, 0)) - start) / secondsPerDay,
		}
		if days != expectedDays {
			t.Errorf("%s: a version and an upload expire after %v days, expected %v", name, days, expectedDays)
		}
	}
}

func TestClusterWideVersioningIsTheDefaultPolicy(t *testing.T) {
	for _, isEnabled := range []bool{false, true} {
		request := &userRequest{backend: new(backend)}
		request.config.Settings.Versioning = isEnabled
		if policy := request.getPolicy(); policy.configRevision != 0 || policy.hasFlag(policyVersioningEnabled) != isEnabled {
			t.Errorf("Versioning=%t: policy = %+v", isEnabled, policy)
		}
	}
}
