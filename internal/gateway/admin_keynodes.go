package gateway

import (
	"context"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func (b *backend) handleConfirmNode(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var body adminapi.ConfirmRequest
	if err := request.DecodeJSON(&body); err != nil {
		return 0, nil, err
	}
	return http.StatusOK, body, b.keyService.ConfirmNode(ctx, keyapi.ConfirmRequest{Name: body.Node, IsDestroyed: body.IsDestroyed})
}
