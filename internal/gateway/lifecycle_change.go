package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// ruleChangeTimeout is how long a change of a bucket's rules is left to the gateway that began it.
const ruleChangeTimeout = 30 * time.Second

// ruleChange is the part of a bucketConfig that records unfinished work.
type ruleChange struct {
	// IsApplyingRules means that some records may lack the times of the current generation.
	IsApplyingRules  bool             `json:"is_applying_rules,omitempty"`
	ReplacedSettings replacedSettings `json:"replaced_settings,omitempty"`
}

// startBucketGeneration records in config that the expiry settings of previous end now.
func (r *userRequest) startBucketGeneration(config *bucketConfig, previous s3api.BucketConfig) error {
	r.settleClock()
	if err := r.checkExpiryTime(r.getTime().Unix()); err != nil {
		return err
	}
	if err := config.ReplacedSettings.checkCapacity(config.ruleHistory, previous.Lifecycle, config.Lifecycle); err != nil {
		return err
	}
	config.ruleHistory = config.ruleHistory.AddGeneration(r.getTime())
	if r.getClusterVersion() < wire.ClusterVersion4 {
		return nil
	}
	// Every record has the times of own rules that were applied. That is never certain of the defaults.
	if config.IsApplyingRules || len(previous.Lifecycle) == 0 {
		config.ReplacedSettings = config.ReplacedSettings.addPrevious(config.ruleHistory, expirySettings{previous.Versioning, previous.Lifecycle})
	}
	config.IsApplyingRules = true
	return nil
}

// ApplyLifecycle continues if the client has gone or the user is restricted, since the rules are stored already.
func (b *backend) ApplyLifecycle(ctx context.Context, bucket string, beginLargeScan func() bool) error {
	return b.finishRuleChange(exemptFromRestrictions(ctx), bucket, beginLargeScan)
}

// admitBackgroundScan reserves no memory, because its callers bound their concurrency.
func admitBackgroundScan() bool { return true }

// finishRuleChange stores the times of the bucket's current generation, and then records that.
func (b *backend) finishRuleChange(ctx context.Context, bucket string, beginLargeScan func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, fullScanTimeout)
	defer cancel()
	return b.runForUser(ctx, bucket, func(r *userRequest) error {
		config, err := r.loadConfig()
		if err != nil {
			return err
		}
		generation := config.ruleHistory.GetGeneration()
		err = b.rescheduleBucket(ctx, bucket, beginLargeScan)
		for err == nil && config.IsApplyingRules && config.ruleHistory.GetGeneration() == generation {
			config.ruleChange = ruleChange{}
			err = r.commitConfig(config, storageapi.Commit{IsInternal: true})
			if changed, isConfigChange := errors.AsType[*storageapi.ConfigChangedError](err); isConfigChange {
				config, err = r.decryptConfig(changed.Current)
			}
		}
		return err
	})
}

// resumeRuleChange passes the bucket to finishRuleChanges if its change is overdue. If that is busy, a later request does.
func (r *userRequest) resumeRuleChange(own *bucketRules) {
	if own.policy.hasFlag(policyApplyingRules) && r.getTime().Sub(time.UnixMilli(own.history.GetGeneration())).Abs() > ruleChangeTimeout {
		select {
		case r.unfinishedBuckets <- r.bucket:
		default:
		}
	}
}

// finishRuleChanges completes the changes that other requests have left, until ctx ends.
func (b *backend) finishRuleChanges(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case bucket := <-b.unfinishedBuckets:
			if err := b.finishRuleChange(ctx, bucket, admitBackgroundScan); err != nil && ctx.Err() == nil {
				b.config.Logger.Warn("applying a bucket's lifecycle rules failed; a later request for the bucket repeats it", "error", err)
				_ = wait.Sleep(ctx, ruleChangeTimeout) // The loop's condition sees a cancellation.
			}
		}
	}
}
