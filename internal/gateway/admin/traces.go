package admin

import (
	"context"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/tracing"
)

func listTraceRoutes(traces *tracing.Collector) []model.AdminRoute {
	return []model.AdminRoute{
		newAdminRoute(http.MethodGet, "traces", wire.PermissionAdmin, func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
			query, err := adminapi.ParseTraceQuery(request.Query)
			if err != nil {
				return 0, nil, model.ErrInvalidArgument.WithMessage("%v", err)
			}
			return http.StatusOK, traces.ListTraces(ctx, query), nil
		}, adminapi.TraceParameters...),
		newAdminRoute(http.MethodGet, "traces/summary", wire.PermissionAdmin, func(ctx context.Context, _ *model.AdminRequest) (int, any, error) {
			return http.StatusOK, traces.SummarizeSeconds(ctx), nil
		}),
		newAdminRoute(http.MethodGet, "top", wire.PermissionAdmin, func(ctx context.Context, _ *model.AdminRequest) (int, any, error) {
			return http.StatusOK, traces.ComputeTop(ctx), nil
		}),
	}
}
