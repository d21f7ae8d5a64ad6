// Package admin implements the routes of the admin API, which docs/reference/http-api.md describes. Package s3api
// authenticates each request and checks the route's permission before a handler runs.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/cluster"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/tracing"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

// handlers has the handler of each route as a method.
type handlers struct{ *userdata.Store }

type adminHandler = func(ctx context.Context, request *model.AdminRequest) (status int, response any, err error)

// ListRoutes returns all routes of the admin API.
func ListRoutes(store *userdata.Store, traces *tracing.Collector) []model.AdminRoute {
	h := &handlers{store}
	routes := slices.Concat(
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
	)
	for index, route := range routes {
		routes[index].Handle = h.applyRules(route)
	}
	return routes
}

// applyRules returns the handler of route within the rules that hold for every route.
func (h *handlers) applyRules(route model.AdminRoute) adminHandler {
	name := route.Method + " " + route.Path
	rule, handle := routeRules[name], route.Handle
	if rule.changesPartition {
		handle = h.storeOutcomes(handle)
	}
	handle = limitStalls(handle, cmp.Or(rule.stallTimeout, cluster.AdminTimeout))
	if recorded, isRecorded := recordedRoutes[name]; isRecorded {
		handle = h.addEventRecording(handle, recorded)
	}
	return rule.protectUserText(func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
		if route.Method != http.MethodGet {
			ctx = h.AddRequestIdentity(ctx, request) // It covers the body as it was sent, as in earlier releases.
		}
		if err := rule.admitRequest(request, h.GetClusterVersion()); err != nil {
			return 0, nil, err
		}
		return handle(userdata.ExemptFromRestrictions(ctx), request)
	})
}

// protectUserText lets the collector zero whatever handle allocates, and encodes the response so that no other copy remains. Names,
// contents and references then last at most two minutes. A goroutine that handle starts needs its own keymem.Protect.
func (r *routeRule) protectUserText(handle adminHandler) adminHandler {
	return func(ctx context.Context, request *model.AdminRequest) (status int, response any, err error) {
		// A name with an escape could spell a reference.
		if r.skipsWiping && !bytes.Contains(request.Body, []byte("reference")) && !bytes.Contains(request.Body, []byte(`\`)) {
			return handle(ctx, request)
		}
		keymem.Protect(func() {
			status, response, err = handle(ctx, request)
			if _, isEncoded := response.(model.EncodedJSON); err == nil && !isEncoded {
				response, err = model.EncodeJSON(response)
			}
		})
		return status, response, err
	}
}

// limitStalls ends a request that reports no progress for timeout, beyond the wait of a long poll.
func limitStalls(handle adminHandler, timeout time.Duration) adminHandler {
	return func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
		wait, err := parseWait(request)
		if err != nil {
			return 0, nil, err
		}
		ctx, cancel := progress.WithStallTimeout(ctx, timeout+wait)
		defer cancel()
		return handle(ctx, request)
	}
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
