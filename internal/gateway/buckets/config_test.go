package buckets

import (
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

func TestSettingChangesAreOrderedByArrival(t *testing.T) {
	const enabled, suspended = model.VersioningEnabled, model.VersioningSuspended
	config, start := new(userdata.BucketConfig), time.Unix(1_800_000_000, 0)
	for _, step := range []struct {
		name string
		// receivedAfter and appliedAfter are by the cluster time, of which the gateway is clockOffset ahead.
		receivedAfter, appliedAfter, clockOffset time.Duration
		status                                   model.VersioningStatus
		isRefused                                bool
	}{
		{"first change", 0, time.Second, 0, enabled, false},
		{"same value", 2 * time.Millisecond, time.Second, 0, enabled, false},
		{"late copy", time.Millisecond, time.Second, 0, enabled, false},
		{"late change", time.Millisecond, time.Second, 0, suspended, true},
		{"late change at a gateway that is ahead", time.Millisecond, time.Second, 10 * time.Second, suspended, true},
		{"gateway that is slightly ahead", 2 * time.Second, 2 * time.Second, 500 * time.Millisecond, suspended, false},
		{"next change", 2010 * time.Millisecond, 2010 * time.Millisecond, 0, enabled, false},
		{"gateway that is behind", 3 * time.Second, 3 * time.Second, -time.Minute, suspended, false},
	} {
		change := model.SettingChange{
			Setting: "versioning", ReceivedAt: start.Add(step.receivedAfter + step.clockOffset), SignedAt: start,
			Update: func(updated *model.BucketConfig) { updated.Versioning = step.status },
		}
		previous := config.BucketConfig
		err := applySettingChange(config, change, start.Add(step.appliedAfter+step.clockOffset), step.clockOffset)
		if err != nil {
			config.BucketConfig = previous // The caller commits nothing.
		}
		if errors.Is(err, wire.ErrOutOfOrder) != step.isRefused {
			t.Errorf("%s: error = %v, expected a refusal: %t", step.name, err, step.isRefused)
		}
	}
}
