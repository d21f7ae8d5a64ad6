package admin

import (
	"context"
	"net/http"
	"reflect"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/cluster"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
	"github.com/harbornote/shredstore/internal/gateway/sweeper"
)

var errDefaultsUnconfirmed = &model.Error{
	Status: http.StatusServiceUnavailable, Code: "ServiceUnavailable",
	Message: "The change is in force, but a partition has not confirmed it, and may still expire objects by the previous rules. Repeat the request.",
}

func (h *handlers) listBucketRoutes() []model.AdminRoute {
	return []model.AdminRoute{
		newAdminRoute(http.MethodGet, "bucket-defaults", wire.PermissionAdmin|wire.PermissionAudit, h.handleGetDefaults),
		newAdminRoute(http.MethodPost, "bucket-defaults", wire.PermissionAdmin, h.handleSetDefaults),
		newAdminRoute(http.MethodPost, "quotas/{user}", wire.PermissionAdmin, h.handleSetQuota),
		{Method: http.MethodGet, Path: "usage/{user}", Permission: wire.PermissionRead, Handle: h.handleGetUsage},
		{Method: http.MethodGet, Path: "changed-users", Parameters: []string{"after", "wait"}, Permission: wire.PermissionRead, Handle: h.handleListChangedUsers},
		{Method: http.MethodPost, Path: "migrations/{user}", Permission: wire.PermissionWrite, Handle: h.handleStartMigration},
	}
}

func (h *handlers) handleGetDefaults(ctx context.Context, _ *model.AdminRequest) (int, any, error) {
	state, err := h.CallDefaultsSwap(ctx, placement.BucketDefaultsSwap{})
	return http.StatusOK, cluster.DescribeDefaults(&state), err
}

func (h *handlers) handleSetDefaults(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	document := validation.CompleteDates(request.Body)
	defaults, err := validation.ParseBucketDefaults(document)
	if err != nil {
		return 0, nil, err
	}
	state, err := h.CallDefaultsSwap(ctx, placement.BucketDefaultsSwap{})
	for isSwapped := false; err == nil && !isSwapped; {
		if previous := h.ParseStoredDefaults(&state); !reflect.DeepEqual(previous.Lifecycle, defaults.Lifecycle) {
			if err := h.StartDefaultsGeneration(ctx, &state, previous, defaults.Lifecycle); err != nil {
				return 0, nil, err
			}
		} else {
			sweeper.EndSweepClaim(h.Store, &state.Sweep)
		}
		state.Document = string(document)
		state, isSwapped, err = h.SwapDefaults(ctx, state)
	}
	if err == nil && state.IsStoppingRules {
		if err := h.BroadcastDefaults(ctx, &state); err != nil {
			h.Logger.Warn("a partition has not confirmed the change of the default lifecycle rules", "error", err)
			return 0, nil, errDefaultsUnconfirmed
		}
	}
	return http.StatusOK, cluster.DescribeDefaults(&state), err
}
