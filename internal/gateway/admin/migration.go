package admin

import (
	"context"
	"errors"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/gateway/cluster"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

const maxOriginBytes = 64

// handleStartMigration sets the origin tag and the run, and the state unless the user's migration has started before.
func (h *handlers) handleStartMigration(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var body adminapi.MigrationRequest
	if err := request.DecodeJSON(&body); err != nil {
		return 0, nil, err
	}
	if err := adminapi.ValidateUserID(request.PathValues["user"]); err != nil {
		return 0, nil, model.ErrInvalidArgument.WithMessage("%v", err)
	}
	if max(len(body.Origin), len(body.Run)) > maxOriginBytes {
		return 0, nil, model.ErrInvalidArgument.WithMessage("origin or run exceeds %d bytes", maxOriginBytes)
	}
	ctx, cancel := context.WithTimeout(ctx, cluster.AdminTimeout)
	defer cancel()
	err := h.RunForUser(ctx, request.PathValues["user"], func(r *userdata.Request) error {
		return r.BeginMigrationRun(body)
	})
	if other, isOtherRun := errors.AsType[userdata.OtherRunError](err); isOtherRun {
		return http.StatusOK, adminapi.MigrationResponse{OtherRun: string(other)}, nil
	}
	return http.StatusOK, adminapi.MigrationResponse{}, err
}
