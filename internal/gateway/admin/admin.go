// Package admin implements the routes of the admin API, which docs/reference/http-api.md describes. Package s3api
// authenticates each request and checks the route's permission before a handler runs.
package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/cluster"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/tracing"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// handlers has the handler of each route as a method.
type handlers struct{ *userdata.Store }

type adminHandler = func(ctx context.Context, request *model.AdminRequest) (status int, response any, err error)

// ListRoutes returns all routes of the admin API.
func ListRoutes(store *userdata.Store, traces *tracing.Collector) []model.AdminRoute {
	h := &handlers{store}
	routes := h.addEventRecording(slices.Concat(
		h.listUserRoutes(),
		h.listScheduleRoutes(),
		h.listAccessKeyRoutes(),
		h.listTokenRoutes(),
		h.listReceiptLogRoutes(),
		h.listClusterRoutes(),
		h.listDrillRoutes(),
		h.listDamageRoutes(),
		h.listHeldVersionRoutes(),
		h.listReturnedRoutes(),
		h.listBucketRoutes(),
		listTraceRoutes(traces),
		[]model.AdminRoute{
			newAdminRoute(http.MethodGet, "trust", wire.AllPermissions, h.handleGetTrust),
			newAdminRoute(http.MethodPost, "nodes/confirm", wire.PermissionAdmin, h.handleConfirmNode),
		},
	))
	for index, route := range routes {
		routes[index].Handle = func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
			if route.Method != http.MethodGet {
				ctx = h.AddRequestIdentity(ctx, request)
			}
			return route.Handle(userdata.ExemptFromRestrictions(ctx), request)
		}
	}
	return routes
}

// newAdminRoute returns a route whose handler runs under AdminTimeout.
func newAdminRoute(method, path string, permission wire.Permission, handle adminHandler, parameters ...string) model.AdminRoute {
	return model.AdminRoute{
		Method: method, Path: path, Parameters: parameters, Permission: permission,
		Handle: func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
			ctx, cancel := context.WithTimeout(ctx, cluster.AdminTimeout)
			defer cancel()
			return handle(ctx, request)
		},
	}
}

func (h *handlers) handleGetTrust(ctx context.Context, _ *model.AdminRequest) (int, any, error) {
	trust, err := h.KeyService.GetTrust(ctx)
	return http.StatusOK, trust, err
}
