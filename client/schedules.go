package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
)

func (c *Client) postSchedules(ctx context.Context, call Request, userIDs []string, buildBody func(batch []string) any) ([]Schedule, error) {
	getUserID := func(result Schedule) string { return result.User }
	return callInBatches(userIDs, MaxBatchUsers, getUserID, func(batch []string) ([]Schedule, error) {
		var response SchedulesResponse
		call.Method, call.Body = http.MethodPost, buildBody(batch)
		err := c.Call(ctx, call, &response)
		for index := range response.Users {
			response.Users[index].Position = response.Position
		}
		return response.Users, err
	})
}

// GetSchedules returns the schedule of each user in the order of userIDs.
func (c *Client) GetSchedules(ctx context.Context, userIDs ...string) ([]Schedule, error) {
	return c.postSchedules(ctx, Request{Path: "schedules"}, userIDs, func(batch []string) any { return UsersRequest{Users: batch} })
}

// CancelErasures drops the requests for request.Users that have not started: all of
// them with the admin permission, and otherwise those of the client's access key. Each
// result's State is the outcome. ErasurePending and ErasureComplete mean that it was
// too late, and ErasureScheduled or ErasureHeld that another key's request remains.
// After ErrUnavailable the cancellation may be in force; retries are idempotent.
func (c *Client) CancelErasures(ctx context.Context, request CancellationsRequest) ([]Schedule, error) {
	return c.postSchedules(ctx, Request{Path: "erasure-cancellations"}, request.Users, func(batch []string) any {
		return CancellationsRequest{Users: batch, AccessKey: request.AccessKey, Reference: request.Reference, RequestReference: request.RequestReference}
	})
}

// ErrResultsOmitted means that CancelErasuresOfKey has finished, but the results of an attempt were lost with its response.
var ErrResultsOmitted = errors.New("no selected request of the access key is left, but the results omit what an attempt cancelled whose response was lost")

// CancelErasuresOfKey drops every waiting request of accessKeyID, and passes the
// results to visit a page at a time. They name users only by subject.
func (c *Client) CancelErasuresOfKey(ctx context.Context, accessKeyID, reference string, visit func([]Schedule) error) error {
	return c.CancelErasuresOfAllUsers(ctx, CancellationsRequest{AccessKey: accessKeyID, Reference: reference}, visit)
}

// CancelErasuresOfAllUsers is CancelErasuresOfKey for the requests that request.AccessKey, which must be set,
// and request.RequestReference select. request.Users must be empty.
func (c *Client) CancelErasuresOfAllUsers(ctx context.Context, request CancellationsRequest, visit func([]Schedule) error) error {
	var omission error
	err := visitPages(visit, func(cursor string) (SchedulesResponse, error) {
		request.Cursor = cursor
		page, err := postJSON[SchedulesResponse](ctx, c, "erasure-cancellations", request)
		if page.IsRepeated {
			omission = ErrResultsOmitted
		}
		return page, err
	})
	return cmp.Or(err, omission)
}

// SetHolds keeps the users from being erased, and their objects from being lost. A
// result without IsHeld is that of a user who is unknown or whose erasure started first.
// After ErrUnavailable the holds may be in force; retries are idempotent.
func (c *Client) SetHolds(ctx context.Context, request HoldsRequest) ([]Schedule, error) {
	return c.postSchedules(ctx, Request{Path: "holds"}, request.Users, func(batch []string) any {
		return HoldsRequest{Users: batch, Reference: request.Reference}
	})
}

// ReleaseHolds ends the holds that request selects. A result with IsHeld has another hold. The release of a
// user's last hold starts the erasure if that is due. The error wraps ErrConflict, and the batch has changed nothing, if
// request has neither Reference nor All and a user has several holds, or if a selected hold follows request.Position.
func (c *Client) ReleaseHolds(ctx context.Context, request HoldsRequest) ([]Schedule, error) {
	return c.postSchedules(ctx, Request{Path: "hold-releases", seenPosition: request.Position}, request.Users, func(batch []string) any {
		return HoldsRequest{Users: batch, Reference: request.Reference, All: request.All}
	})
}

// ListScheduledErasures passes visit the users whose erasure has been requested and
// has not started, a page at a time. It names them only by subject.
func (c *Client) ListScheduledErasures(ctx context.Context, visit func([]Schedule) error) error {
	return c.listSchedules(ctx, "schedules", visit)
}

// ListHolds is ListScheduledErasures for the users who are held.
func (c *Client) ListHolds(ctx context.Context, visit func([]Schedule) error) error {
	return c.listSchedules(ctx, "holds", visit)
}

func (c *Client) listSchedules(ctx context.Context, path string, visit func([]Schedule) error) error {
	return visitPages(visit, func(cursor string) (page SchedulesResponse, err error) {
		err = c.Call(ctx, Request{Method: http.MethodGet, Path: path, Query: url.Values{"after": {cursor}}}, &page)
		return page, err
	})
}

func visitPages(visit func([]Schedule) error, fetchPage func(cursor string) (SchedulesResponse, error)) error {
	for cursor := ""; ; {
		page, err := fetchPage(cursor)
		if err == nil {
			err = visit(page.Users)
		}
		if cursor = page.Cursor; err != nil || cursor == "" {
			return err
		}
	}
}

// UpdateErasurePolicy applies request and returns the result. An empty request only
// reads. A reduction takes effect only after the old delay.
func (c *Client) UpdateErasurePolicy(ctx context.Context, request ErasurePolicyRequest) (ErasurePolicy, error) {
	return postJSON[ErasurePolicy](ctx, c, "erasure-policy", request)
}
