package admin

import (
	"cmp"
	"context"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/gateway/buckets"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func (h *handlers) handleSetQuota(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var quota adminapi.Quota
	if err := request.DecodeJSON(&quota); err != nil {
		return 0, nil, err
	}
	userID := request.PathValues["user"]
	if err := cmp.Or(adminapi.ValidateUserID(userID), quota.Validate()); err != nil {
		return 0, nil, model.ErrInvalidArgument.WithMessage("%v", err)
	}
	if request.IsRepeated {
		return http.StatusOK, quota, nil
	}
	service := buckets.Service{Store: h.Store}
	return http.StatusOK, quota, service.UpdateBucketConfig(ctx, userID, model.SettingChange{
		Setting: "quota", ReceivedAt: request.ReceivedAt, SignedAt: request.SignedAt, SeenPosition: request.SeenPosition,
		Update: func(config *model.BucketConfig) { config.Quota = quota },
	})
}
