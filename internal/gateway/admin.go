package gateway

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// adminTimeout is how long an admin request waits for a quorum before its 503.
const adminTimeout = 15 * time.Second

type adminHandler = func(ctx context.Context, request *model.AdminRequest) (status int, response any, err error)

func (b *backend) listAdminRoutes() []model.AdminRoute {
	routes := b.addEventRecording(slices.Concat(
		b.listUserRoutes(),
		b.listScheduleRoutes(),
		b.listAccessKeyRoutes(),
		b.listTokenRoutes(),
		b.listReceiptLogRoutes(),
		b.listClusterRoutes(),
		b.listDrillRoutes(),
		b.listDamageRoutes(),
		b.listHeldVersionRoutes(),
		b.listReturnedRoutes(),
		b.listBucketRoutes(),
		[]model.AdminRoute{
			newAdminRoute(http.MethodGet, "trust", wire.AllPermissions, b.handleGetTrust),
			newAdminRoute(http.MethodPost, "nodes/confirm", wire.PermissionAdmin, b.handleConfirmNode),
		},
	))
	for index, route := range routes {
		routes[index].Handle = func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
			if route.Method != http.MethodGet {
				ctx = b.addRequestIdentity(ctx, request)
			}
			return route.Handle(exemptFromRestrictions(ctx), request)
		}
	}
	return routes
}

// newAdminRoute returns a route whose handler runs under adminTimeout.
func newAdminRoute(method, path string, permission wire.Permission, handle adminHandler, parameters ...string) model.AdminRoute {
	return model.AdminRoute{
		Method: method, Path: path, Parameters: parameters, Permission: permission,
		Handle: func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
			ctx, cancel := context.WithTimeout(ctx, adminTimeout)
			defer cancel()
			return handle(ctx, request)
		},
	}
}

func (b *backend) handleGetTrust(ctx context.Context, _ *model.AdminRequest) (int, any, error) {
	trust, err := b.keyService.GetTrust(ctx)
	return http.StatusOK, trust, err
}
