package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/sliceutil"
)

const (
	defaultKeyTokenLifetimeSeconds = 24 * 60 * 60
	maxTokenLifetimeSeconds        = 100 * 365 * 24 * 60 * 60
)

func (h *handlers) listTokenRoutes() []model.AdminRoute {
	newRoute := func(method, path string, handle func(context.Context, *model.AdminRequest) (any, error)) model.AdminRoute {
		return newAdminRoute(method, path, wire.PermissionAdmin, func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
			response, err := handle(ctx, request)
			return http.StatusOK, response, err
		})
	}
	return []model.AdminRoute{
		newRoute(http.MethodPost, "tokens", h.handleCreateToken),
		newRoute(http.MethodGet, "tokens", func(ctx context.Context, _ *model.AdminRequest) (any, error) {
			records, err := h.KeyService.ListTokens(ctx)
			return adminapi.TokensResponse{Tokens: sliceutil.Map(records, describeToken)}, err
		}),
		newRoute(http.MethodDelete, "tokens/{id}", func(ctx context.Context, request *model.AdminRequest) (any, error) {
			return struct{}{}, h.KeyService.RevokeToken(ctx, request.PathValues["id"])
		}),
		newRoute(http.MethodPost, "tokens/retire-legacy", func(ctx context.Context, _ *model.AdminRequest) (any, error) {
			status, err := h.KeyService.RetireLegacyTokens(ctx)
			return adminapi.AuthorityStatus(status), err
		}),
		newRoute(http.MethodGet, "authority", func(ctx context.Context, _ *model.AdminRequest) (any, error) {
			status, err := h.KeyService.RotateAuthority(ctx, false)
			return adminapi.AuthorityStatus(status), err
		}),
		newRoute(http.MethodPost, "authority/rotate", func(ctx context.Context, _ *model.AdminRequest) (any, error) {
			status, err := h.KeyService.RotateAuthority(ctx, true)
			return adminapi.AuthorityStatus(status), err
		}),
	}
}

func (h *handlers) handleCreateToken(ctx context.Context, request *model.AdminRequest) (any, error) {
	var body adminapi.CreateTokenRequest
	if err := request.DecodeJSON(&body); err != nil {
		return nil, err
	}
	record, err := buildTokenRecord(body, h.Clock.Now())
	if err != nil {
		return nil, err
	}
	token, err := h.KeyService.CreateToken(ctx, &record)
	if err != nil {
		return nil, err
	}
	response := describeToken(record)
	response.Token, err = token.Encode()
	return response, err
}

func buildTokenRecord(request adminapi.CreateTokenRequest, now time.Time) (record pki.TokenRecord, err error) {
	if record.Role, err = wire.ParseRole(request.Role); err != nil {
		return record, err
	}
	var lifetimeSeconds int64
	if record.Role == wire.RoleKey {
		lifetimeSeconds, record.MaxUses = defaultKeyTokenLifetimeSeconds, 1
	}
	if request.LifetimeSeconds != nil {
		lifetimeSeconds = *request.LifetimeSeconds
	}
	if request.MaxUses != nil {
		record.MaxUses = *request.MaxUses
	}
	if lifetimeSeconds < 0 || lifetimeSeconds > maxTokenLifetimeSeconds || len(request.Description) > maxDescriptionBytes {
		return record, fmt.Errorf("lifetime of %d s is negative or above 100 years, or the description exceeds %d bytes: %w",
			lifetimeSeconds, maxDescriptionBytes, wire.ErrInvalid)
	}
	record.Description = request.Description
	if lifetimeSeconds > 0 {
		record.ExpiresAt = now.UTC().Add(time.Duration(lifetimeSeconds) * time.Second).Truncate(time.Millisecond)
	}
	return record, nil
}

func describeToken(record pki.TokenRecord) adminapi.JoinToken {
	return adminapi.JoinToken{
		ID: record.GetID(), Role: record.Role.String(), Description: record.Description,
		ExpiresAt: record.ExpiresAt, MaxUses: record.MaxUses, Nodes: record.Nodes, IsLegacy: record.IsLegacy,
	}
}
