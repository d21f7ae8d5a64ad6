package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// MaxReferenceBytes bounds the reference of a request.
const MaxReferenceBytes = 256

// ScheduledRequest is one access key's request for an erasure that had to wait.
type ScheduledRequest struct {
	AccessKey   string    `json:"access_key"`
	RequestedAt time.Time `json:"requested_at"`
	DueAt       time.Time `json:"due_at"`
	// ClosesBucket marks the request of a DeleteBucket.
	ClosesBucket bool `json:"closes_bucket,omitempty"`
	// Suspends marks a request with ErasuresRequest.Suspend.
	Suspends bool `json:"suspends,omitempty"`
}

// Schedule is what precedes, or preceded, the erasure of one user. Its State is
// ErasureNotRequested for a user who is only held.
type Schedule struct {
	Erasure
	// Requests have not been cancelled. They remain listed once the erasure has started.
	Requests    []ScheduledRequest `json:"requests,omitempty"`
	CancelledAt time.Time          `json:"cancelled_at,omitzero"`
	IsHeld      bool               `json:"held"`
	// HeldAt and ReleasedAt describe the latest hold.
	HeldAt     time.Time `json:"held_at,omitzero"`
	ReleasedAt time.Time `json:"released_at,omitzero"`
	// CancelledRequests are the requests that a cancellation dropped. Only its own reply has them,
	// and not that of a retry. CancelledOtherKeys means that one of them was not the caller's.
	CancelledRequests  []ScheduledRequest `json:"cancelled_requests,omitempty"`
	CancelledOtherKeys bool               `json:"cancelled_other_keys,omitempty"`
}

// AddCancelledRequest records that the access key callerID has cancelled request.
func (s *Schedule) AddCancelledRequest(request ScheduledRequest, callerID string) {
	s.CancelledRequests = append(s.CancelledRequests, request)
	s.CancelledOtherKeys = s.CancelledOtherKeys || request.AccessKey != callerID
}

// SchedulesResponse answers the requests of this file.
type SchedulesResponse struct {
	Users []Schedule `json:"users"`
	// Cursor continues a listing, or a cancellation without users. It is empty at the end.
	Cursor string `json:"cursor,omitempty"`
}

// HoldsRequest is the body of POST holds and POST hold-releases.
type HoldsRequest struct {
	Users     []string `json:"users"`
	Reference string   `json:"reference,omitempty"`
}

// CancellationsRequest is the body of POST erasure-cancellations.
type CancellationsRequest struct {
	Users []string `json:"users,omitempty"`
	// AccessKey selects the requests of one key. Without Users, it selects them for
	// all users, one page at a time.
	AccessKey string `json:"access_key,omitempty"`
	Cursor    string `json:"cursor,omitempty"`
	Reference string `json:"reference,omitempty"`
}

func (c *Client) postSchedules(ctx context.Context, path string, userIDs []string, buildBody func(batch []string) any) ([]Schedule, error) {
	return callInBatches(userIDs, MaxBatchUsers, func(batch []string) ([]Schedule, error) {
		response, err := postJSON[SchedulesResponse](ctx, c, path, buildBody(batch))
		return response.Users, err
	})
}

// GetSchedules returns the schedule of each user in the order of userIDs.
func (c *Client) GetSchedules(ctx context.Context, userIDs ...string) ([]Schedule, error) {
	return c.postSchedules(ctx, "schedules", userIDs, func(batch []string) any { return UsersRequest{Users: batch} })
}

// CancelErasures drops the requests for request.Users that have not started: all of
// them with the admin permission, and otherwise those of the client's access key. Each
// result's State is the outcome. ErasurePending and ErasureComplete mean that it was
// too late, and ErasureScheduled or ErasureHeld that another key's request remains.
// After ErrUnavailable the cancellation may be in force; retries are idempotent.
func (c *Client) CancelErasures(ctx context.Context, request CancellationsRequest) ([]Schedule, error) {
	return c.postSchedules(ctx, "erasure-cancellations", request.Users, func(batch []string) any {
		return CancellationsRequest{Users: batch, AccessKey: request.AccessKey, Reference: request.Reference}
	})
}

// CancelErasuresOfKey drops every waiting request of accessKeyID, and passes the
// results to visit a page at a time. They name users only by subject.
func (c *Client) CancelErasuresOfKey(ctx context.Context, accessKeyID, reference string, visit func([]Schedule) error) error {
	return visitPages(visit, func(cursor string) (SchedulesResponse, error) {
		return postJSON[SchedulesResponse](ctx, c, "erasure-cancellations", CancellationsRequest{AccessKey: accessKeyID, Cursor: cursor, Reference: reference})
	})
}

// SetHolds keeps the users from being erased, and their objects from being lost. A
// result without IsHeld is that of a user who is unknown or whose erasure started first.
// After ErrUnavailable the holds may be in force; retries are idempotent.
func (c *Client) SetHolds(ctx context.Context, request HoldsRequest) ([]Schedule, error) {
	return c.postSchedules(ctx, "holds", request.Users, func(batch []string) any { return HoldsRequest{Users: batch, Reference: request.Reference} })
}

// ReleaseHolds ends the users' holds, which starts the erasures that are due.
func (c *Client) ReleaseHolds(ctx context.Context, request HoldsRequest) ([]Schedule, error) {
	return c.postSchedules(ctx, "hold-releases", request.Users, func(batch []string) any { return HoldsRequest{Users: batch, Reference: request.Reference} })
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

// ErasurePolicy answers POST erasure-policy.
type ErasurePolicy struct {
	// MinimumDelaySeconds is the least time from any request to its erasure.
	MinimumDelaySeconds int64 `json:"minimum_erasure_delay_seconds"`
	// ReducedDelaySeconds, if set, replaces it at ReductionAt.
	ReducedDelaySeconds *int64    `json:"reduced_erasure_delay_seconds,omitempty"`
	ReductionAt         time.Time `json:"reduction_at,omitzero"`
}

// ErasurePolicyRequest is the body of POST erasure-policy.
type ErasurePolicyRequest struct {
	MinimumDelaySeconds *int64 `json:"minimum_erasure_delay_seconds,omitempty"`
}

// UpdateErasurePolicy applies request and returns the result. An empty request only
// reads. A reduction takes effect only after the old delay.
func (c *Client) UpdateErasurePolicy(ctx context.Context, request ErasurePolicyRequest) (ErasurePolicy, error) {
	return postJSON[ErasurePolicy](ctx, c, "erasure-policy", request)
}
