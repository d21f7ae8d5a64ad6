package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"reflect"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/expiry/legacy"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// defaultsPropagationTime bounds how long a gateway writes under old defaults. One that
// cannot reach the key nodes to hear of the change loses its lease.
const defaultsPropagationTime = keyapi.LeaseDuration + 10*time.Second

var errDefaultsUnconfirmed = &model.Error{
	Status: http.StatusServiceUnavailable, Code: "ServiceUnavailable",
	Message: "The change is in force, but a partition has not confirmed it, and may still expire objects by the previous rules. Repeat the request.",
}

// parsedDefaults caches the rules of one state of the watcher.
type parsedDefaults struct {
	source *adminapi.BucketDefaultsState
	model.BucketDefaults
	history legacy.History
}

func (d *parsedDefaults) getGeneration() int64 { return d.history.Generations.GetGeneration() }

// areApplied reports whether a sweep has followed the last change of the lifecycle rules.
func (d *parsedDefaults) areApplied() bool {
	return d.source.Sweep == adminapi.LifecycleSweep{} || d.source.AppliedRuleHistory == d.source.RuleHistory
}

func (b *backend) GetBucketDefaults() *model.BucketDefaults {
	return &b.getParsedDefaults().BucketDefaults
}

func (b *backend) getParsedDefaults() *parsedDefaults {
	source, cached := b.config.Placement.GetBucketDefaults(), b.defaults.Load()
	if cached == nil || cached.source != source {
		cached = b.parseStoredDefaults(source)
		b.defaults.Store(cached)
	}
	return cached
}

func (b *backend) parseStoredDefaults(state *adminapi.BucketDefaultsState) *parsedDefaults {
	generations, historyErr := storageapi.ParseRuleHistory(state.RuleHistory)
	defaults, err := s3api.ParseBucketDefaults(describeDefaults(state).Document)
	history := legacy.History{Generations: generations, FrozenCount: state.FrozenGenerationCount}
	if err := cmp.Or(historyErr, err, json.Unmarshal([]byte(cmp.Or(state.ReplacedRules, "null")), &history.Replaced)); err != nil {
		b.config.Logger.Error("ignoring bucket defaults that this release cannot parse", "error", err)
		defaults = model.BucketDefaults{}
	}
	return &parsedDefaults{source: state, BucketDefaults: defaults, history: history}
}

// addDefaults returns the configuration in effect for a bucket that has stored config.
func (b *backend) addDefaults(config model.BucketConfig) model.BucketConfig {
	defaults := b.GetBucketDefaults()
	if len(config.CORS) == 0 {
		config.CORS = defaults.CORS
	}
	if len(config.Lifecycle) == 0 {
		config.Lifecycle = defaults.Lifecycle
	}
	return config
}

func describeDefaults(state *adminapi.BucketDefaultsState) adminapi.BucketDefaults {
	return adminapi.BucketDefaults{Document: json.RawMessage(cmp.Or(state.Document, "{}")), IsApplying: state.Sweep != adminapi.LifecycleSweep{}}
}

func (b *backend) callDefaultsSwap(ctx context.Context, swap placement.BucketDefaultsSwap) (adminapi.BucketDefaultsState, error) {
	caller := b.selectControllerCaller(swap.Next.Revision != "")
	return transport.CallJSON[adminapi.BucketDefaultsState](ctx, caller, transport.LaneBulk, placement.MethodSwapBucketDefaults, swap)
}

// swapDefaults stores next unless the state has changed since next.Revision. It returns
// the state afterwards.
func (b *backend) swapDefaults(ctx context.Context, next adminapi.BucketDefaultsState) (_ adminapi.BucketDefaultsState, isSwapped bool, _ error) {
	swap := placement.BucketDefaultsSwap{ExpectedRevision: next.Revision, Next: next}
	swap.Next.Revision = rand.Text()
	state, err := b.callDefaultsSwap(ctx, swap)
	b.config.Placement.RequestRefresh()
	return state, err == nil && state.Revision == swap.Next.Revision, err
}

func (b *backend) listBucketRoutes() []model.AdminRoute {
	return []model.AdminRoute{
		newAdminRoute(http.MethodGet, "bucket-defaults", wire.PermissionAdmin|wire.PermissionAudit, b.handleGetDefaults),
		newAdminRoute(http.MethodPost, "bucket-defaults", wire.PermissionAdmin, b.handleSetDefaults),
		{Method: http.MethodGet, Path: "usage/{user}", Permission: wire.PermissionRead, Handle: b.handleGetUsage},
		{Method: http.MethodPost, Path: "migrations/{user}", Permission: wire.PermissionWrite, Handle: b.handleStartMigration},
	}
}

func (b *backend) handleGetDefaults(ctx context.Context, _ *model.AdminRequest) (int, any, error) {
	state, err := b.callDefaultsSwap(ctx, placement.BucketDefaultsSwap{})
	return http.StatusOK, describeDefaults(&state), err
}

func (b *backend) handleSetDefaults(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var members map[string]json.RawMessage
	if err := request.DecodeJSON(&members); err != nil || members == nil {
		return 0, nil, cmp.Or(err, error(model.ErrInvalidArgument.WithMessage("The body is not a JSON object.")))
	}
	document := bytes.TrimPrefix(request.Body, []byte("\uFEFF"))
	defaults, err := s3api.ParseBucketDefaults(document)
	if err != nil {
		return 0, nil, err
	}
	state, err := b.callDefaultsSwap(ctx, placement.BucketDefaultsSwap{})
	for isSwapped := false; err == nil && !isSwapped; {
		if previous := b.parseStoredDefaults(&state); !reflect.DeepEqual(previous.Lifecycle, defaults.Lifecycle) {
			if err := b.startDefaultsGeneration(&state, previous, defaults.Lifecycle); err != nil {
				return 0, nil, err
			}
		} else {
			b.endSweepClaim(&state.Sweep)
		}
		state.Document = string(document)
		state, isSwapped, err = b.swapDefaults(ctx, state)
	}
	if err == nil && state.IsStoppingRules {
		if err := b.broadcastDefaults(ctx, &state); err != nil {
			b.config.Logger.Warn("a partition has not confirmed the change of the default lifecycle rules", "error", err)
			return 0, nil, errDefaultsUnconfirmed
		}
	}
	return http.StatusOK, describeDefaults(&state), err
}
