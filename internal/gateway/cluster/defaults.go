package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/expiry/legacy"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// defaultsPropagationMargin is added to the longest lease by getDefaultsPropagationTime.
const defaultsPropagationMargin = 8 * time.Second

// getDefaultsPropagationTime bounds how long a gateway writes under old defaults. One that
// cannot reach the key nodes to hear of the change loses its lease.
func (c *Clients) getDefaultsPropagationTime(ctx context.Context) (time.Duration, error) {
	policy, err := c.KeyService.UpdateErasurePolicy(ctx, keyapi.PolicyChange{})
	lease := time.Duration(max(policy.GatewayLeaseSeconds, policy.FormerGatewayLeaseSeconds)) * time.Second
	return keyapi.AddClockMargin(cmp.Or(lease, keyapi.DefaultLeaseDuration)) + defaultsPropagationMargin, err
}

// ParsedDefaults caches the rules of one state of the watcher.
type ParsedDefaults struct {
	source *adminapi.BucketDefaultsState
	model.BucketDefaults
	History legacy.History
}

// GetGeneration returns the generation of the default lifecycle rules.
func (d *ParsedDefaults) GetGeneration() int64 { return d.History.Generations.GetGeneration() }

// AreApplied reports whether a sweep has followed the last change of the lifecycle rules.
func (d *ParsedDefaults) AreApplied() bool {
	return d.source.Sweep == adminapi.LifecycleSweep{} || d.source.AppliedRuleHistory == d.source.RuleHistory
}

// GetBucketDefaults returns the cluster-wide rules from memory.
func (c *Clients) GetBucketDefaults() *model.BucketDefaults {
	return &c.GetParsedDefaults().BucketDefaults
}

// GetParsedDefaults returns the defaults of the latest placement update. It performs no I/O.
func (c *Clients) GetParsedDefaults() *ParsedDefaults {
	source, cached := c.Placement.GetBucketDefaults(), c.defaults.Load()
	if cached == nil || cached.source != source {
		cached = c.ParseStoredDefaults(source)
		c.defaults.Store(cached)
	}
	return cached
}

// ParseStoredDefaults decodes state. If state is malformed, it logs the error and returns no rules.
func (c *Clients) ParseStoredDefaults(state *adminapi.BucketDefaultsState) *ParsedDefaults {
	generations, historyErr := storageapi.ParseRuleHistory(state.RuleHistory)
	defaults, err := validation.ParseStoredBucketDefaults(DescribeDefaults(state).Document)
	history := legacy.History{Generations: generations, FrozenCount: state.FrozenGenerationCount}
	if err := cmp.Or(historyErr, err, json.Unmarshal([]byte(cmp.Or(state.ReplacedRules, "null")), &history.Replaced)); err != nil {
		c.Logger.Error("ignoring bucket defaults that this release cannot parse", "error", err)
		defaults = model.BucketDefaults{}
	}
	return &ParsedDefaults{source: state, BucketDefaults: defaults, History: history}
}

// AddDefaults returns the configuration in effect for a bucket that has stored config.
func (c *Clients) AddDefaults(config model.BucketConfig) model.BucketConfig {
	defaults := c.GetBucketDefaults()
	if len(config.CORS) == 0 {
		config.CORS = defaults.CORS
	}
	if len(config.Lifecycle) == 0 {
		config.Lifecycle = defaults.Lifecycle
	}
	return config
}

// DescribeDefaults returns state as the admin API shows it.
func DescribeDefaults(state *adminapi.BucketDefaultsState) adminapi.BucketDefaults {
	return adminapi.BucketDefaults{Document: json.RawMessage(cmp.Or(state.Document, "{}")), IsApplying: state.Sweep != adminapi.LifecycleSweep{}}
}

// CallDefaultsSwap sends swap to the controller, and returns the resulting state. A zero swap only reads the state.
func (c *Clients) CallDefaultsSwap(ctx context.Context, swap placement.BucketDefaultsSwap) (adminapi.BucketDefaultsState, error) {
	caller := c.SelectControllerCaller(swap.Next.Revision != "")
	return transport.CallJSON[adminapi.BucketDefaultsState](ctx, caller, transport.LaneBulk, placement.MethodSwapBucketDefaults, swap)
}

// SwapDefaults stores next unless the state has changed since next.Revision. It returns
// the state afterwards.
func (c *Clients) SwapDefaults(ctx context.Context, next adminapi.BucketDefaultsState) (_ adminapi.BucketDefaultsState, isSwapped bool, _ error) {
	swap := placement.BucketDefaultsSwap{ExpectedRevision: next.Revision, Next: next}
	swap.Next.Revision = rand.Text()
	state, err := c.CallDefaultsSwap(ctx, swap)
	c.Placement.RequestRefresh()
	return state, err == nil && state.Revision == swap.Next.Revision, err
}
