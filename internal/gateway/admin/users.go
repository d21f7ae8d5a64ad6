package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/cluster"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// maxReceiptWait bounds the wait parameter. A longer one is shortened to it.
const maxReceiptWait = 5 * time.Minute

var (
	errErasureNotRequested = fmt.Errorf("erasure of this user was never requested: %w", wire.ErrNotFound)

	userStates = map[keyapi.UserState]adminapi.UserState{
		keyapi.UserUnknown: adminapi.UserUnknown,
		keyapi.UserCreated: adminapi.UserCreated,
		keyapi.UserExists:  adminapi.UserExists,
		keyapi.UserErased:  adminapi.UserErased,
	}
)

func (h *handlers) listUserRoutes() []model.AdminRoute {
	const readsReceipts = wire.PermissionErase | wire.PermissionAudit
	return []model.AdminRoute{
		newAdminRoute(http.MethodPost, "users", wire.PermissionWrite, h.handleCreateUsers),
		newAdminRoute(http.MethodPost, "user-states", readsReceipts, h.handleGetUserStates),
		newAdminRoute(http.MethodPost, "erasures", wire.PermissionErase, h.handleRequestErasures),
		{Method: http.MethodGet, Path: "erasures/{user}", Parameters: []string{"wait"}, Permission: readsReceipts, Handle: h.handleGetErasure},
		{Method: http.MethodPost, Path: "receipts", Parameters: []string{"wait"}, Permission: readsReceipts, Handle: h.handleGetReceipts},
	}
}

func (h *handlers) handleCreateUsers(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	userIDs, err := decodeUserIDs(request)
	if err != nil {
		return 0, nil, err
	}
	states, err := h.KeyService.CreateUsers(ctx, userIDs)
	if err != nil {
		return 0, nil, err
	}
	users := make([]adminapi.User, len(states))
	for index, state := range states {
		users[index] = adminapi.User{User: userIDs[index], State: userStates[state]}
	}
	return http.StatusOK, adminapi.UsersResponse{Users: users}, nil
}

func (h *handlers) handleGetUserStates(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	userIDs, err := decodeUserIDs(request)
	if err != nil {
		return 0, nil, err
	}
	infos, err := h.KeyService.CheckUsers(ctx, userIDs)
	if err != nil {
		return 0, nil, err
	}
	users := make([]adminapi.UserStatus, len(infos))
	for index, info := range infos {
		users[index] = adminapi.UserStatus{User: userIDs[index], State: userStates[info.State], Existed: info.StorageID != wire.StorageID{}}
	}
	return http.StatusOK, adminapi.UserStatesResponse{Users: users}, nil
}

func (h *handlers) handleRequestErasures(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var body adminapi.ErasuresRequest
	if err := request.DecodeJSON(&body); err != nil {
		return 0, nil, err
	}
	if err := cmp.Or(validateUserIDs(body.Users, adminapi.MaxBatchUsers), validateNewReference(body.Reference)); err != nil {
		return 0, nil, err
	}
	if request.ErasureDelay != "" {
		var err error
		if body.Delay, err = time.ParseDuration(request.ErasureDelay); err != nil || body.Delay <= 0 {
			return 0, nil, fmt.Errorf("the header %s is %.64q, expected a duration such as 720h: %w", adminapi.ErasureDelayHeader, request.ErasureDelay, wire.ErrInvalid)
		}
	}
	if (body.Suspend || body.Delay != 0) && body.NotBefore.IsZero() {
		return 0, nil, fmt.Errorf("a delay or suspend needs not_before; without it the erasure starts at once and cannot be undone: %w", wire.ErrInvalid)
	}
	change := keyapi.UsersChange{Actor: getActor(request), Users: body.Users, Reference: body.Reference}
	erasures, err := h.SubmitErasures(ctx, keyapi.ErasureSubmission{UsersChange: change, NotBefore: body.NotBefore, Delay: body.Delay, Suspends: body.Suspend})
	return http.StatusAccepted, adminapi.ErasuresResponse{Erasures: erasures}, err
}

func (h *handlers) handleGetErasure(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	statuses, err := h.getErasureStatuses(ctx, request, adminapi.ReceiptsRequest{Users: []string{request.PathValues["user"]}})
	if err != nil {
		return 0, nil, err
	}
	if statuses[0].State == adminapi.ErasureNotRequested {
		return 0, nil, errErasureNotRequested
	}
	return http.StatusOK, statuses[0], nil
}

func (h *handlers) handleGetReceipts(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var query adminapi.ReceiptsRequest
	if err := request.DecodeJSON(&query); err != nil {
		return 0, nil, err
	}
	statuses, err := h.getErasureStatuses(ctx, request, query)
	return http.StatusOK, encodeReceiptsResponse(statuses), err
}

// encodeReceiptsResponse encodes a adminapi.ReceiptsResponse. encoding/json would parse
// every receipt again, which was half of a gateway's CPU time for an erasure. A valid
// user ID needs no escaping.
func encodeReceiptsResponse(statuses []adminapi.ErasureStatus) model.EncodedJSON {
	encoded := []byte(`{"erasures":[`)
	for index, status := range statuses {
		if index > 0 {
			encoded = append(encoded, ',')
		}
		encoded = append(encoded, `{"user":"`+status.User+`","state":"`+string(status.State)+`"`...)
		if !status.DueAt.IsZero() {
			encoded = append(encoded, `,"due_at":"`+status.DueAt.Format(time.RFC3339Nano)+`"`...)
		}
		if len(status.Receipt) > 0 {
			encoded = append(append(encoded, `,"receipt":`...), status.Receipt...)
		}
		encoded = append(encoded, '}')
	}
	return append(encoded, "]}\n"...)
}

func (h *handlers) getErasureStatuses(ctx context.Context, request *model.AdminRequest, query adminapi.ReceiptsRequest) ([]adminapi.ErasureStatus, error) {
	if err := validateUserIDs(query.Users, adminapi.MaxBatchReceipts); err != nil {
		return nil, err
	}
	getErasures := h.KeyService.GetErasures
	if query.StatesOnly {
		getErasures = h.KeyService.GetErasureStates
	}
	erasures, err := runLongPoll(ctx, request, func(ctx context.Context, wait time.Duration) ([]keyapi.Erasure, error) {
		return getErasures(ctx, query.Users, wait)
	})
	if err != nil {
		return nil, err
	}
	statuses := make([]adminapi.ErasureStatus, len(erasures))
	for index, erasure := range erasures {
		statuses[index] = adminapi.ErasureStatus{
			User: query.Users[index], State: adminapi.ErasureState(erasure.State.String()), DueAt: erasure.DueAt, Receipt: adminapi.EscapeReceipt(erasure.Receipt),
		}
	}
	return statuses, nil
}

// runLongPoll calls query with the wait parameter of request. If a shutdown interrupts the
// wait, it returns the current state.
func runLongPoll[Result any](ctx context.Context, request *model.AdminRequest, query func(context.Context, time.Duration) (Result, error)) (result Result, _ error) {
	wait, err := parseWait(request)
	if err != nil {
		return result, err
	}
	if wait > 0 {
		pollContext, cancel := context.WithTimeout(ctx, wait+cluster.AdminTimeout)
		defer cancel()
		defer context.AfterFunc(request.PollContext, cancel)()
		if result, err = query(pollContext, wait); err == nil || request.PollContext.Err() == nil {
			return result, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, cluster.AdminTimeout)
	defer cancel()
	return query(ctx, 0)
}

func parseWait(request *model.AdminRequest) (time.Duration, error) {
	if !request.Query.Has("wait") {
		return 0, nil
	}
	wait, err := time.ParseDuration(request.Query.Get("wait"))
	if err != nil || wait < 0 {
		return 0, fmt.Errorf("wait=%q is not a duration such as 30s: %w", request.Query.Get("wait"), wire.ErrInvalid)
	}
	return min(wait, maxReceiptWait), nil
}

func decodeUserIDs(request *model.AdminRequest) ([]string, error) {
	var body adminapi.UsersRequest
	if err := request.DecodeJSON(&body); err != nil {
		return nil, err
	}
	return body.Users, validateUserIDs(body.Users, adminapi.MaxBatchUsers)
}

func validateUserIDs(userIDs []string, maxCount int) error {
	if len(userIDs) == 0 || len(userIDs) > maxCount {
		return fmt.Errorf("users has %d elements, expected 1 to %d: %w", len(userIDs), maxCount, wire.ErrInvalid)
	}
	for index, userID := range userIDs {
		if err := adminapi.ValidateUserID(userID); err != nil {
			return model.ErrInvalidArgument.WithMessage("users[%d]: %v", index, err)
		}
	}
	return nil
}
