package lifecycle

import (
	"context"
	"errors"
	"reflect"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/expiry/legacy"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// StartBucketGeneration records in config that the expiry settings of previous end now.
func StartBucketGeneration(r *userdata.Request, config *userdata.BucketConfig, previous model.BucketConfig) error {
	history, version := config.GetRuleHistory(), r.GetClusterVersion()
	if !history.CanChange(previous.Lifecycle, config.Lifecycle, version) {
		return model.ErrTooManyRuleChanges
	}
	// The generation is a timestamp, and expiry times of earlier releases that precede it stay in force. It
	// therefore needs the cluster time: a clock that is ahead would keep times that have not yet passed.
	if _, err := r.Storage.GetClockOffset(r.Clock.Now()); err != nil {
		return err
	}
	// Every record has the times of own rules that were applied. That is never certain of the defaults.
	var unapplied *legacy.Settings
	if config.IsApplyingRules || len(previous.Lifecycle) == 0 {
		unapplied = &legacy.Settings{Versioning: string(previous.Versioning), Lifecycle: previous.Lifecycle}
	}
	history = history.AddGeneration(r.EstimateClusterTime(), unapplied, version)
	config.RuleHistory, config.FrozenGenerationCount = history.Generations, history.FrozenCount
	config.RuleChange = userdata.RuleChange{IsApplyingRules: true, ReplacedSettings: history.Replaced}
	return nil
}

// FinishRuleChange expires the due records of bucket and stores the hints of its current generation. It then clears
// RuleChange in the config, unless the rules have changed again.
func FinishRuleChange(ctx context.Context, store *userdata.Store, bucket string, beginLargeScan func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, userdata.FullScanTimeout)
	defer cancel()
	return store.RunForUser(ctx, bucket, func(r *userdata.Request) error {
		config, err := r.LoadConfig()
		if err != nil {
			return err
		}
		generation := config.RuleHistory.GetGeneration()
		err = RunPass(ctx, store, bucket, scopeHints, beginLargeScan)
		for err == nil && config.IsApplyingRules && config.RuleHistory.GetGeneration() == generation {
			config.EndRuleChange()
			err = r.CommitConfig(config, storageapi.Commit{IsInternal: true})
			if changed, isConfigChange := errors.AsType[*storageapi.ConfigChangedError](err); isConfigChange {
				config, err = r.DecryptConfig(changed.Current)
			}
		}
		return err
	})
}

// ChangesExpiry reports whether a change of a config voids the stored hints. Versioning decides
// whether an expiration deletes a version, also by a default rule that this gateway does not know yet.
func ChangesExpiry(previous, next model.BucketConfig) bool {
	return !reflect.DeepEqual(previous.Lifecycle, next.Lifecycle) || previous.Versioning != next.Versioning
}
