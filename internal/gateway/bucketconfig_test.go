package gateway

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

func TestSettingChangesAreOrderedByArrival(t *testing.T) {
	b, config, startMillis := openRuleRequest(t).backend, new(bucketConfig), time.Now().Add(-time.Hour).UnixMilli()
	for index, step := range []struct {
		offsetMillis int64
		status       s3api.VersioningStatus
		isRefused    bool
	}{
		{0, s3api.VersioningEnabled, false},
		{2, s3api.VersioningEnabled, false},
		{1, s3api.VersioningEnabled, false},
		{1, s3api.VersioningSuspended, true},
	} {
		change := s3api.SettingChange{Setting: "versioning", Update: func(updated *s3api.BucketConfig) { updated.Versioning = step.status }}
		err := b.applySettingChange(config, change, wire.RequestTime{ReceivedAtMillis: startMillis + step.offsetMillis})
		if wire.IsOutOfOrder(err) != step.isRefused {
			t.Errorf("step %d: error = %v, expected a refusal: %t", index, err, step.isRefused)
		}
	}
}
