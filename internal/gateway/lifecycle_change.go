package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/expiry/legacy"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// ruleChangeTimeout is how long a change of a bucket's rules is left to the gateway that began it.
const ruleChangeTimeout = 30 * time.Second

// ruleChange is the part of a bucketConfig that records unfinished work.
type ruleChange struct {
	// IsApplyingRules means that some records may lack the hints of the current generation.
	IsApplyingRules  bool                    `json:"is_applying_rules,omitempty"`
	ReplacedSettings legacy.ReplacedSettings `json:"replaced_settings,omitempty"`
}

func (c *bucketConfig) getRuleHistory() legacy.History {
	return legacy.History{Generations: c.ruleHistory, Replaced: c.ReplacedSettings, FrozenCount: c.FrozenGenerationCount}
}

// startBucketGeneration records in config that the expiry settings of previous end now.
func (r *userRequest) startBucketGeneration(config *bucketConfig, previous model.BucketConfig) error {
	history, version := config.getRuleHistory(), r.getClusterVersion()
	if !history.CanChange(previous.Lifecycle, config.Lifecycle, version) {
		return model.ErrTooManyRuleChanges
	}
	// A generation from a clock that is ahead would let times of earlier releases stand that have not passed.
	if _, err := r.storage.GetClockOffset(r.clock.Now()); err != nil {
		return err
	}
	// Every record has the times of own rules that were applied. That is never certain of the defaults.
	var unapplied *legacy.Settings
	if config.IsApplyingRules || len(previous.Lifecycle) == 0 {
		unapplied = &legacy.Settings{Versioning: string(previous.Versioning), Lifecycle: previous.Lifecycle}
	}
	history = history.AddGeneration(r.estimateClusterTime(), unapplied, version)
	config.ruleHistory, config.FrozenGenerationCount = history.Generations, history.FrozenCount
	config.ruleChange = ruleChange{IsApplyingRules: true, ReplacedSettings: history.Replaced}
	return nil
}

// ApplyLifecycle continues if the client has gone or the user is restricted, since the rules are stored already.
func (b *backend) ApplyLifecycle(ctx context.Context, bucket string, beginLargeScan func() bool) error {
	return b.finishRuleChange(exemptFromRestrictions(ctx), bucket, beginLargeScan)
}

// finishRuleChange expires what is due, stores the hints of the bucket's current generation, and then records that.
func (b *backend) finishRuleChange(ctx context.Context, bucket string, beginLargeScan func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, fullScanTimeout)
	defer cancel()
	return b.runForUser(ctx, bucket, func(r *userRequest) error {
		config, err := r.loadConfig()
		if err != nil {
			return err
		}
		generation := config.ruleHistory.GetGeneration()
		err = b.runPass(ctx, bucket, scopeHints, beginLargeScan)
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
	changedAt := time.UnixMilli(own.history.Generations.GetGeneration())
	if own.bucketFlags.hasFlag(flagApplyingRules) && r.estimateClusterTime().Sub(changedAt).Abs() > ruleChangeTimeout {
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
