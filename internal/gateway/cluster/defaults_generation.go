package cluster

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/expiry/legacy"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// A gateway's copy of the default rules may be outdated. Each partition therefore keeps their generation, and
// refuses an expiry that names another. A change that may spare a version succeeds once all partitions have its generation.

// broadcastTimeout leaves part of AdminTimeout to the change itself.
const broadcastTimeout = AdminTimeout / 2

// StartDefaultsGeneration records in state that the lifecycle rules of previous end now, and that next follow.
func (c *Clients) StartDefaultsGeneration(ctx context.Context, state *adminapi.BucketDefaultsState, previous *ParsedDefaults, next []expiry.Rule) error {
	if err := c.Placement.CheckClock(); err != nil {
		return fmt.Errorf("%w: %w", err, wire.ErrUnavailable)
	}
	propagationTime, err := c.getDefaultsPropagationTime(ctx)
	if err != nil {
		return err
	}
	now, version := c.EstimateClusterTime(), c.GetClusterVersion()
	if !previous.History.CanChange(previous.Lifecycle, next, version) {
		return model.ErrTooManyRuleChanges
	}
	history := previous.History.AddGeneration(now, &legacy.Settings{Lifecycle: previous.Lifecycle}, version)
	state.RuleHistory, state.FrozenGenerationCount = history.Generations.String(), history.FrozenCount
	if version >= wire.ClusterVersion5 && expiry.MayPostponeExpiry(previous.Lifecycle, next, c.Settings.NoncurrentVersionDays, now) {
		state.IsStoppingRules = true
	}
	state.Sweep = adminapi.LifecycleSweep{RestartAt: now.Add(propagationTime).Unix()}
	if len(history.Replaced) == 0 {
		return nil
	}
	encoded, err := json.Marshal(history.Replaced)
	state.ReplacedRules = string(encoded)
	return err
}

// BroadcastDefaults returns nil once no partition accepts an expiry by rules that precede those of state.
func (c *Clients) BroadcastDefaults(ctx context.Context, state *adminapi.BucketDefaultsState) error {
	history, err := storageapi.ParseRuleHistory(state.RuleHistory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, broadcastTimeout)
	defer cancel()
	return c.Storage.BroadcastDefaultsGeneration(ctx, history.GetGeneration())
}
