package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/sliceutil"
)

const maxDescriptionBytes = 256

func (h *handlers) listAccessKeyRoutes() []model.AdminRoute {
	return []model.AdminRoute{
		newAdminRoute(http.MethodPost, "access-keys", wire.PermissionAdmin, h.handleCreateAccessKey),
		newAdminRoute(http.MethodGet, "access-keys", wire.PermissionAdmin, h.handleListAccessKeys),
		newAdminRoute(http.MethodDelete, "access-keys/{id}", wire.PermissionAdmin, h.handleRevokeAccessKey),
	}
}

func (h *handlers) handleCreateAccessKey(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var body adminapi.CreateAccessKeyRequest
	if err := request.DecodeJSON(&body); err != nil {
		return 0, nil, err
	}
	permissions, err := wire.ParsePermissions(body.Permissions)
	switch {
	case err != nil:
		return 0, nil, err
	case permissions == 0:
		return 0, nil, fmt.Errorf("permissions is empty, expected any of %s: %w", wire.AllPermissions, wire.ErrInvalid)
	case permissions&wire.PermissionCrypto != 0 && h.GetClusterVersion() < wire.ClusterVersion5:
		return 0, nil, h.KeyService.CommitOutcome(ctx, fmt.Errorf("the permission crypto is available once every node has been upgraded: %w", wire.ErrConflict))
	case len(body.Description) > maxDescriptionBytes:
		return 0, nil, fmt.Errorf("description has %d bytes, limit is %d: %w", len(body.Description), maxDescriptionBytes, wire.ErrInvalid)
	}
	key := wire.GenerateAccessKey(permissions)
	key.Description = body.Description
	if body.DailyErasureQuota != nil {
		key.DailyErasureQuota = *body.DailyErasureQuota
	}
	return http.StatusOK, describeAccessKey(key), h.KeyService.CreateAccessKey(ctx, key)
}

func (h *handlers) handleListAccessKeys(ctx context.Context, _ *model.AdminRequest) (int, any, error) {
	infos, err := h.KeyService.ListAccessKeys(ctx)
	keys := sliceutil.Map(infos, func(info keyapi.AccessKeyInfo) adminapi.AccessKey { return describeAccessKey(info.Key) })
	return http.StatusOK, adminapi.AccessKeysResponse{AccessKeys: keys}, err
}

func (h *handlers) handleRevokeAccessKey(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	return http.StatusOK, struct{}{}, h.KeyService.RevokeAccessKey(ctx, wire.GetStoredAccessKeyID(request.PathValues["id"]))
}

func describeAccessKey(key wire.AccessKey) adminapi.AccessKey {
	return adminapi.AccessKey{
		ID: key.ID, Secret: key.Secret, Description: key.Description,
		Permissions: key.Permissions.Names(), DailyErasureQuota: key.DailyErasureQuota,
	}
}
