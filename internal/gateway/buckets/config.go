package buckets

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// GetBucketConfig implements model.BucketBackend.
func (s *Service) GetBucketConfig(ctx context.Context, bucket string) (model.BucketConfig, error) {
	config, err := userdata.Serve(ctx, s.Store, bucket, (*userdata.Request).LoadOpenConfig)
	if err != nil {
		return model.BucketConfig{}, err
	}
	effective := s.AddDefaults(config.BucketConfig)
	if config.AreRulesLost() {
		effective.Lifecycle = nil
	}
	return effective, nil
}

// UpdateBucketConfig implements model.BucketBackend.
func (s *Service) UpdateBucketConfig(ctx context.Context, bucket string, change model.SettingChange) error {
	return s.RunForUser(ctx, bucket, func(r *userdata.Request) error {
		r.RefreshTimeAfterClockStep()
		clockOffset, _ := r.Storage.GetClockOffset(s.Clock.Now()) // It is zero after an error.
		current, err := r.LoadOpenConfig()
		if err != nil {
			return err
		}
		next := current.BucketConfig
		change.Update(&next)
		if lifecycle.ChangesExpiry(current.BucketConfig, next) {
			lifecycle.ExpireBeforeRuleChange(r)
		}
		setsRules := change.Setting == model.LifecycleSetting
		var generation int64
		err = r.TransactConfig(storageapi.Commit{}, func(config *userdata.BucketConfig) error {
			previous, endsSuspension := config.BucketConfig, setsRules && config.AreRulesLost()
			if endsSuspension {
				config.EndRuleSuspension()
			}
			err := applySettingChange(config, change, s.Clock.Now(), clockOffset)
			if err == nil && (endsSuspension || lifecycle.ChangesExpiry(previous, config.BucketConfig)) {
				err = lifecycle.StartBucketGeneration(r, config, previous)
			}
			generation = config.RuleHistory.GetGeneration()
			return err
		})
		if err != nil || !setsRules {
			return err
		}
		return recordRuleGeneration(r, generation)
	})
}

// recordRuleGeneration keeps a restore from applying the rules before generation, even if the partition is lost.
// It follows an unchanged setting too, because the request may be the retry of one that failed here.
func recordRuleGeneration(r *userdata.Request, generation int64) error {
	if generation == 0 || r.GetClusterVersion() < wire.ClusterVersion6 {
		return nil
	}
	if err := r.KeyService.RaiseRuleGeneration(r.Context, r.KeyHandle.StorageID(), generation); err != nil {
		return fmt.Errorf("the lifecycle rules are in force, but the key service has not confirmed their generation: %w", err)
	}
	return nil
}

// applySettingChange records the time of change even if the setting keeps its value, since an earlier attempt may still
// arrive. The local clock, which gives now and change.ReceivedAt, is clockOffset ahead of the cluster time.
func applySettingChange(c *userdata.BucketConfig, change model.SettingChange, now time.Time, clockOffset time.Duration) error {
	// A small lead may be the lag of the gateway's reading, and a large one a step of all clocks.
	if clockOffset < 0 || clockOffset > clustertime.Tolerance && clockOffset <= wire.MaxClockOffset {
		change.ReceivedAt = change.ReceivedAt.Add(-clockOffset)
	}
	requestTime := wire.RequestTime{ReceivedAtMillis: change.ReceivedAt.UnixMilli(), SignedAtMillis: change.SignedAt.UnixMilli()}
	previous, latest := c.BucketConfig, c.SettingTimes[change.Setting]
	change.Update(&c.BucketConfig)
	// CheckOrder gets the later of the local and the cluster time, because a resumed gateway may hold an outdated reading of the cluster time.
	nowMillis := now.Add(-min(clockOffset, 0)).UnixMilli()
	err := cmp.Or(checkSettingPosition(change.SeenPosition, latest, nowMillis), requestTime.CheckOrder(latest, nowMillis))
	if err != nil && !reflect.DeepEqual(previous, c.BucketConfig) {
		return err
	}
	if c.SettingTimes == nil {
		c.SettingTimes = map[string]wire.RequestTime{}
	}
	clusterMillis := now.Add(-clockOffset).UnixMilli()
	next := latest.AddRequest(requestTime, clusterMillis).AddFutureSignature(requestTime, clusterMillis)
	if next.ReceivedAtMillis == latest.ReceivedAtMillis && change.SeenPosition.HasPosition {
		next.ReceivedAtMillis++ // Each such change needs a position of its own.
	}
	c.SettingTimes[change.Setting] = next
	return nil
}

// checkSettingPosition refuses a change whose client has not seen the latest one. The position of a setting is the time of
// that change. It is compared for equality, so neither a step of the clocks nor a position of another log can pass.
func checkSettingPosition(seen wire.SeenPosition, latest wire.RequestTime, nowMillis int64) error {
	position := uint64(latest.ReceivedAtMillis)
	if isRecent := nowMillis-latest.ReceivedAtMillis < wire.RequestRetention.Milliseconds(); isRecent && seen.HasPosition && seen.Position != position {
		return &wire.OutdatedPositionError{Position: position}
	}
	return nil
}

// ApplyLifecycle continues if the client has gone or the user is restricted, since the rules are stored already.
func (s *Service) ApplyLifecycle(ctx context.Context, bucket string, beginLargeScan func() bool) error {
	return lifecycle.FinishRuleChange(userdata.ExemptFromRestrictions(ctx), s.Store, bucket, beginLargeScan)
}
