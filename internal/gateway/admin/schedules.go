package admin

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// readsSchedules admits every key that can change a schedule or must audit one.
const readsSchedules = wire.PermissionErase | wire.PermissionAudit | wire.PermissionAdmin | wire.PermissionHold

// scheduleHandler also returns the user IDs of the page, if the request named any.
type scheduleHandler = func(context.Context, *model.AdminRequest) (page keyapi.SchedulePage, userIDs []string, err error)

func (h *handlers) listScheduleRoutes() []model.AdminRoute {
	newRoute := func(method, path string, permission wire.Permission, handle scheduleHandler, parameters ...string) model.AdminRoute {
		return newAdminRoute(method, path, permission, func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
			page, userIDs, err := handle(ctx, request)
			response := adminapi.SchedulesResponse{
				Users: make([]adminapi.Schedule, len(page.Schedules)), Cursor: page.Cursor, IsRepeated: page.IsRepeated, Position: page.Position,
			}
			for index := range page.Schedules {
				redactReferences(&page.Schedules[index].Schedule, request.AccessKey)
				response.Users[index] = page.Schedules[index].Schedule
				if len(userIDs) > 0 {
					response.Users[index].User = userIDs[index]
				}
			}
			return http.StatusOK, response, err
		}, parameters...)
	}
	return []model.AdminRoute{
		newRoute(http.MethodPost, "schedules", readsSchedules, h.handleGetSchedules),
		newRoute(http.MethodGet, "schedules", readsSchedules, h.newScheduleLister(false), "after"),
		newRoute(http.MethodGet, "holds", readsSchedules, h.newScheduleLister(true), "after"),
		newRoute(http.MethodPost, "holds", wire.PermissionHold, h.newHoldChanger(true)),
		newRoute(http.MethodPost, "hold-releases", wire.PermissionHold, h.newHoldChanger(false)),
		newRoute(http.MethodPost, "erasure-cancellations", wire.PermissionErase|wire.PermissionAdmin, h.handleCancelErasures),
		newAdminRoute(http.MethodPost, "erasure-policy", wire.PermissionAdmin, h.handleUpdateErasurePolicy),
		{Method: http.MethodGet, Path: "events", Parameters: []string{"after", "wait"}, Permission: wire.PermissionAudit, Handle: h.handleListEvents},
	}
}

// redactReferences removes the texts of other callers that accessKey has no permission to act on or to audit.
func redactReferences(schedule *adminapi.Schedule, accessKey *wire.AccessKey) {
	if accessKey.Permissions&(wire.PermissionHold|wire.PermissionAudit) == 0 {
		for index := range schedule.Holds {
			schedule.Holds[index].Reference = ""
		}
	}
	if accessKey.Permissions&(wire.PermissionAdmin|wire.PermissionAudit) != 0 {
		return
	}
	for _, requests := range [][]adminapi.ScheduledRequest{schedule.Requests, schedule.PastRequests, schedule.CancelledRequests} {
		for index := range requests {
			if requests[index].AccessKey != accessKey.ID {
				requests[index].Reference = ""
			}
		}
	}
}

func getActor(request *model.AdminRequest) keyapi.Actor {
	return keyapi.Actor{AccessKeyID: request.AccessKey.ID, Source: request.Source}
}

func (h *handlers) handleGetSchedules(ctx context.Context, request *model.AdminRequest) (page keyapi.SchedulePage, userIDs []string, err error) {
	if userIDs, err = decodeUserIDs(request); err == nil {
		page, err = h.KeyService.GetSchedules(ctx, userIDs)
	}
	return page, userIDs, err
}

func (h *handlers) newScheduleLister(listsHolds bool) scheduleHandler {
	return func(ctx context.Context, request *model.AdminRequest) (keyapi.SchedulePage, []string, error) {
		page, err := h.KeyService.ListSchedules(ctx, keyapi.ScheduleQuery{Cursor: request.Query.Get("after"), ListsHolds: listsHolds})
		return page, nil, err
	}
}

// validateNewReference refuses U+FFFD. Earlier Go clients send it for each byte that is not UTF-8, so two cases could share one hold or request.
func validateNewReference(reference string) error {
	if strings.ContainsRune(reference, utf8.RuneError) {
		return fmt.Errorf("reference has the replacement character U+FFFD; convert the text to UTF-8: %w", wire.ErrInvalid)
	}
	return nil
}

func (h *handlers) newHoldChanger(isHeld bool) scheduleHandler {
	return func(ctx context.Context, request *model.AdminRequest) (page keyapi.SchedulePage, _ []string, err error) {
		var body adminapi.HoldsRequest
		if err = request.DecodeJSON(&body); err == nil {
			err = validateUserIDs(body.Users, adminapi.MaxBatchUsers)
		}
		if err == nil && isHeld && body.All {
			err = fmt.Errorf("all applies only to a release: %w", wire.ErrInvalid)
		}
		if err == nil && isHeld {
			err = validateNewReference(body.Reference)
		}
		if err == nil {
			change := keyapi.UsersChange{Actor: getActor(request), Users: body.Users, Reference: body.Reference}
			page, err = h.KeyService.ChangeHolds(ctx, keyapi.HoldChange{UsersChange: change, IsHeld: isHeld, ReleasesAll: body.All})
		}
		return page, body.Users, err
	}
}

func (h *handlers) handleCancelErasures(ctx context.Context, request *model.AdminRequest) (page keyapi.SchedulePage, _ []string, err error) {
	var body adminapi.CancellationsRequest
	if err = request.DecodeJSON(&body); err != nil {
		return page, nil, err
	}
	if body.Users != nil || body.AccessKey == "" {
		if err = validateUserIDs(body.Users, adminapi.MaxBatchUsers); err == nil && body.Cursor != "" {
			err = fmt.Errorf("cursor applies only to a request without users: %w", wire.ErrInvalid)
		}
	}
	if err == nil {
		page, err = h.KeyService.CancelErasures(ctx, keyapi.Cancellation{
			UsersChange: keyapi.UsersChange{Actor: getActor(request), Users: body.Users, Reference: body.Reference},
			RequesterID: body.AccessKey, Cursor: body.Cursor, RequestReference: body.RequestReference,
		})
	}
	return page, body.Users, err
}

func (h *handlers) handleUpdateErasurePolicy(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	change := keyapi.PolicyChange{Actor: getActor(request)}
	if err := request.DecodeJSON(&change.ErasurePolicyRequest); err != nil {
		return 0, nil, err
	}
	policy, err := h.KeyService.UpdateErasurePolicy(ctx, change)
	return http.StatusOK, policy, err
}
