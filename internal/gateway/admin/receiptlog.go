package admin

import (
	"context"
	"net/http"
	"strconv"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

const logPageEntryCount = 1 << 14

func (h *handlers) listReceiptLogRoutes() []model.AdminRoute {
	return []model.AdminRoute{
		newAdminRoute(http.MethodGet, "receipt-log/entries", wire.PermissionAudit, h.handleReadLogEntries, "start"),
		newAdminRoute(http.MethodGet, "receipt-log/checkpoints", wire.PermissionAudit, h.handleListCheckpoints, "after"),
		newAdminRoute(http.MethodGet, "receipt-log/publication", wire.PermissionAudit, h.handleGetPublication, "old"),
		newAdminRoute(http.MethodPost, "receipt-log/salts", wire.PermissionAudit, h.handleGetSalts),
	}
}

// parseLogIndex returns the value of the query parameter called name.
func parseLogIndex(request *model.AdminRequest, name string) (uint64, error) {
	text := request.Query.Get(name)
	index, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, model.ErrInvalidArgument.WithMessage("%s is %.40q, expected a non-negative integer", name, text)
	}
	return index, nil
}

func (h *handlers) handleReadLogEntries(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	start, err := parseLogIndex(request, "start")
	if err != nil {
		return 0, nil, err
	}
	page, err := h.KeyService.ReadLog(ctx, start, logPageEntryCount)
	return http.StatusOK, adminapi.LogEntriesResponse{Size: page.LogSize, Entries: page.Entries}, err
}

func (h *handlers) handleListCheckpoints(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	afterSize, err := parseLogIndex(request, "after")
	if err != nil {
		return 0, nil, err
	}
	page, err := h.KeyService.ListCheckpoints(ctx, afterSize)
	return http.StatusOK, page, err
}

func (h *handlers) handleGetPublication(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	oldSize, err := parseLogIndex(request, "old")
	if err != nil {
		return 0, nil, err
	}
	publication, err := h.KeyService.GetPublication(ctx, oldSize)
	return http.StatusOK, publication, err
}

func (h *handlers) handleGetSalts(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	userIDs, err := decodeUserIDs(request)
	if err != nil {
		return 0, nil, err
	}
	salts, err := h.KeyService.GetSalts(ctx, userIDs)
	response := adminapi.SaltsResponse{Salts: []adminapi.UserSalt{}}
	for index, salt := range salts {
		if salt != nil {
			response.Salts = append(response.Salts, adminapi.UserSalt{User: userIDs[index], Salt: *salt})
		}
	}
	return http.StatusOK, response, err
}
