package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/expiry/legacy"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// A gateway's copy of the default rules may be outdated. Each partition therefore keeps their generation, and
// refuses an expiry that names another. A change that may spare a version succeeds once all partitions have its generation.

// broadcastTimeout leaves part of adminTimeout to the change itself.
const broadcastTimeout = adminTimeout / 2

var errDefaultsRenewed = fmt.Errorf("a recovery has undone a change of the default lifecycle rules: %w", wire.ErrUnavailable)

// confirmDefaults returns errRulesChanged unless generation was in effect at some moment during the call.
func (r *userRequest) confirmDefaults(generation int64) error {
	if _, err := r.storage.FetchDefaultRuleHistory(r.ctx, time.Now()); err != nil {
		return err
	}
	if r.getParsedDefaults().getGeneration() != generation {
		return errRulesChanged
	}
	return nil
}

// synchronizeDefaults updates the gateway or the user's partition, after that has refused an expiry by generation.
func (r *userRequest) synchronizeDefaults(generation int64) error {
	if err := r.confirmDefaults(generation); err != nil {
		return err
	}
	err := r.storage.SetDefaultsGeneration(r.ctx, r.keyHandle.StorageID(), generation)
	if !errors.Is(err, storageapi.ErrDefaultsDiffer) {
		return err
	}
	// Either the defaults have just changed, or the controller has lost the partition's generation.
	state, err := r.callDefaultsSwap(r.ctx, placement.BucketDefaultsSwap{})
	current := r.parseStoredDefaults(&state)
	if err != nil || current.getGeneration() != generation {
		return err
	}
	if err = r.startDefaultsGeneration(&state, current, current.Lifecycle); err == nil {
		_, _, err = r.swapDefaults(r.ctx, state)
	}
	return cmp.Or(err, errDefaultsRenewed)
}

// startDefaultsGeneration records in state that the lifecycle rules of previous end now, and that next follow.
func (b *backend) startDefaultsGeneration(state *adminapi.BucketDefaultsState, previous *parsedDefaults, next []expiry.Rule) error {
	if err := b.config.Placement.CheckClock(); err != nil {
		return fmt.Errorf("%w: %w", err, wire.ErrUnavailable)
	}
	now, version := b.estimateClusterTime(), b.getClusterVersion()
	if !previous.history.CanChange(previous.Lifecycle, next, version) {
		return model.ErrTooManyRuleChanges
	}
	history := previous.history.AddGeneration(now, &legacy.Settings{Lifecycle: previous.Lifecycle}, version)
	if len(previous.history.Generations) > 0 || b.storage.StoresRuleGenerations() {
		state.RuleHistory, state.FrozenGenerationCount = history.Generations.String(), history.FrozenCount
	}
	if version >= wire.ClusterVersion5 && expiry.MayPostponeExpiry(previous.Lifecycle, next, b.config.Settings.NoncurrentVersionDays, now) {
		state.IsStoppingRules = true
	}
	state.Sweep = adminapi.LifecycleSweep{RestartAt: now.Add(defaultsPropagationTime).Unix()}
	if len(history.Replaced) == 0 {
		return nil
	}
	encoded, err := json.Marshal(history.Replaced)
	state.ReplacedRules = string(encoded)
	return err
}

// broadcastDefaults returns nil once no partition accepts an expiry by rules that precede those of state.
func (b *backend) broadcastDefaults(ctx context.Context, state *adminapi.BucketDefaultsState) error {
	history, err := storageapi.ParseRuleHistory(state.RuleHistory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, broadcastTimeout)
	defer cancel()
	return b.storage.BroadcastDefaultsGeneration(ctx, history.GetGeneration())
}
