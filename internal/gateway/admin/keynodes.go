package admin

import (
	"context"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func (h *handlers) handleConfirmNode(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var body adminapi.ConfirmRequest
	if err := request.DecodeJSON(&body); err != nil {
		return 0, nil, err
	}
	return http.StatusOK, body, h.KeyService.ConfirmNode(ctx, keyapi.ConfirmRequest{Name: body.Node, IsDestroyed: body.IsDestroyed})
}
