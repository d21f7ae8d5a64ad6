package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/gateway/buckets"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func (h *handlers) handleSetQuota(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var quota *adminapi.Quota
	if err := request.DecodeJSON(&quota); err != nil || quota == nil {
		return 0, nil, cmp.Or(err, error(model.ErrInvalidArgument.WithMessage("The body is not a JSON object.")))
	}
	userID := request.PathValues["user"]
	if err := cmp.Or(adminapi.ValidateUserID(userID), quota.Validate()); err != nil {
		return 0, nil, model.ErrInvalidArgument.WithMessage("%v", err)
	}
	if err := h.requireUpgrade("A quota"); err != nil {
		return 0, nil, err
	}
	service := buckets.Service{Store: h.Store}
	return http.StatusOK, quota, service.UpdateBucketConfig(ctx, userID, model.SettingChange{
		Setting: "quota", ReceivedAt: request.ReceivedAt, SignedAt: request.SignedAt,
		Update: func(config *model.BucketConfig) { config.Quota = *quota },
	})
}

// hasQuotaMember reports whether bucket defaults have the member "Quota", with which release 0.5.0 would ignore all of them.
func hasQuotaMember(members map[string]json.RawMessage) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(members)), func(name string) bool { return strings.EqualFold(name, "Quota") })
}
