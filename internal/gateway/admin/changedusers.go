package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/changedusers"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func (h *handlers) handleListChangedUsers(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	if h.GetClusterVersion() < wire.ClusterVersion5 {
		return 0, nil, model.ErrNotImplemented.WithMessage("The feed of changed users is available once every node has been upgraded.")
	}
	feed := changedusers.Feed{Storage: h.Storage, FindUserIDs: h.KeyService.FindUserIDs, GetTime: h.Clock.Now}
	page, err := runLongPoll(ctx, request, func(ctx context.Context, wait time.Duration) (adminapi.ChangedUsersPage, error) {
		return feed.ReadPage(ctx, request.Query.Get("after"), wait)
	})
	return http.StatusOK, page, err
}
