package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

const (
	// MaxBatchReceipts is the number of users that one POST receipts request may name.
	MaxBatchReceipts = 1000

	receiptPollWait = 10 * time.Second
	// maxErasureRequestCount bounds a client's concurrent POST erasures requests.
	// Further calls wait in the client, where they cost the cluster nothing.
	maxErasureRequestCount = 64
)

// ErasureState is the progress of a user's erasure.
type ErasureState string

// The states of an erasure.
const (
	// ErasurePending means that the request is durable and has no receipt yet.
	ErasurePending ErasureState = "pending"
	// ErasureComplete means that the receipt has been issued.
	ErasureComplete ErasureState = "complete"
	// ErasureNotRequested appears only in answers about several users.
	ErasureNotRequested ErasureState = "not_requested"
	// ErasureScheduled means that the erasure starts when it is due, unless it is cancelled.
	ErasureScheduled ErasureState = "scheduled"
	// ErasureHeld is ErasureScheduled under a legal hold, whose release it also waits for.
	ErasureHeld ErasureState = "held"
	// ErasureCancelled means that every request so far was cancelled.
	ErasureCancelled ErasureState = "cancelled"
)

// HasStarted reports whether the erasure can no longer be cancelled or held.
func (s ErasureState) HasStarted() bool { return s == ErasurePending || s == ErasureComplete }

// AwaitsReceipt reports whether the erasure is requested and has no receipt yet.
func (s ErasureState) AwaitsReceipt() bool {
	return s == ErasurePending || s == ErasureScheduled || s == ErasureHeld
}

// ErasuresRequest is the body of POST erasures.
type ErasuresRequest struct {
	Users []string `json:"users"`
	// NotBefore schedules the erasures. It can bring forward an earlier request for a
	// user, but not postpone it. The cluster's minimum delay applies in any case.
	NotBefore time.Time `json:"not_before,omitzero"`
	// Suspend makes every S3 request for the users fail with UserSuspended while their erasures
	// wait. The objects stay, and a cancellation ends the suspension.
	Suspend bool `json:"suspend,omitempty"`
	// Reference is the caller's text for the event log, such as a ticket number.
	Reference string `json:"reference,omitempty"`
}

// Erasure is an accepted erasure request.
type Erasure struct {
	// User is empty in a listing.
	User  string       `json:"user,omitempty"`
	State ErasureState `json:"state"`
	// Existed is false if the user had never been created.
	Existed bool `json:"existed"`
	// Subject names the user in events, listings and the receipt log. It is 32 bytes in hex.
	Subject string `json:"subject,omitempty"`
	// DueAt is the earliest start of an erasure that has to wait.
	DueAt time.Time `json:"due_at,omitzero"`
	// IsSuspended means that a waiting request has suspended the user.
	IsSuspended bool `json:"suspended,omitempty"`
	// ReferenceHash identifies the request's reference in the event log, also after the erasure.
	ReferenceHash string `json:"reference_hash,omitempty"`
}

// ErasuresResponse answers POST erasures, in request order.
type ErasuresResponse struct {
	Erasures []Erasure `json:"erasures"`
}

// ErasureStatus answers GET erasures/USER.
type ErasureStatus struct {
	User  string       `json:"user"`
	State ErasureState `json:"state"`
	// DueAt is set while the erasure is scheduled or held.
	DueAt time.Time `json:"due_at,omitzero"`
	// Receipt is the input of package receipt. It is set once State is ErasureComplete.
	Receipt json.RawMessage `json:"receipt,omitempty"`
}

// ReceiptsRequest is the body of POST receipts[?wait=30s]. The gateway answers
// when no named erasure is pending, or after wait.
type ReceiptsRequest struct {
	Users []string `json:"users"`
	// StatesOnly omits the receipts from the response.
	StatesOnly bool `json:"states_only,omitempty"`
}

// ReceiptsResponse answers POST receipts, in request order.
type ReceiptsResponse struct {
	Erasures []ErasureStatus `json:"erasures"`
}

func (e Erasure) getUserID() string       { return e.User }
func (s ErasureStatus) getUserID() string { return s.User }

// RequestErasures irreversibly requests the erasure of the users, and returns
// one result for each in the order of userIDs. A returned request is durable
// and will get a receipt. With an error it returns the results of the batches
// that succeeded; the outcome of the next batch is unknown. Retries are idempotent.
//
// The cluster accepts a large purge only as fast as it removes keys. While it answers
// SlowDown, the call continues beyond Config.RetryTimeout, until ctx ends.
func (c *Client) RequestErasures(ctx context.Context, userIDs ...string) ([]Erasure, error) {
	return c.ScheduleErasures(ctx, ErasuresRequest{Users: userIDs})
}

// ScheduleErasures is RequestErasures with a time and a reference. Until an erasure
// starts, CancelErasures can drop it, and its user stays usable unless request.Suspend is set.
func (c *Client) ScheduleErasures(ctx context.Context, request ErasuresRequest) ([]Erasure, error) {
	return callInBatches(request.Users, MaxBatchUsers, func(batch []string) ([]Erasure, error) {
		request.Users = batch
		return c.requestErasureBatch(ctx, request)
	})
}

func (c *Client) requestErasureBatch(ctx context.Context, request ErasuresRequest) ([]Erasure, error) {
	select {
	case c.erasureSlots <- struct{}{}:
		defer func() { <-c.erasureSlots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for {
		var response ErasuresResponse
		err := c.Call(ctx, Request{Method: http.MethodPost, Path: "erasures", Body: request}, &response)
		if !isOverloaded(err) || waitBackoff(ctx, 0) != nil {
			return response.Erasures, err
		}
	}
}

// GetErasure returns the state of the erasure of userID, waiting at most wait
// for its receipt. The error wraps ErrNotFound if it was never requested.
func (c *Client) GetErasure(ctx context.Context, userID string, wait time.Duration) (ErasureStatus, error) {
	var status ErasureStatus
	if err := ValidateUserID(userID); err != nil {
		return status, err
	}
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "erasures/" + userID, Query: encodeWait(wait), Wait: wait}, &status)
	return status, err
}

// GetErasures returns the state of each erasure in the order of request.Users.
// Each batch of MaxBatchReceipts users waits at most wait for all its receipts.
func (c *Client) GetErasures(ctx context.Context, request ReceiptsRequest, wait time.Duration) ([]ErasureStatus, error) {
	return callInBatches(request.Users, MaxBatchReceipts, func(batch []string) ([]ErasureStatus, error) {
		var response ReceiptsResponse
		body := ReceiptsRequest{Users: batch, StatesOnly: request.StatesOnly}
		err := c.Call(ctx, Request{Method: http.MethodPost, Path: "receipts", Query: encodeWait(wait), Body: body, Wait: wait}, &response)
		return response.Erasures, err
	})
}

// WaitForErasures returns once every erasure in request.Users is complete. It
// keeps polling through outages, schedules and holds until ctx ends. The error wraps
// ErrNotFound if one of the erasures was never requested, or was cancelled.
func (c *Client) WaitForErasures(ctx context.Context, request ReceiptsRequest) ([]ErasureStatus, error) {
	return callInBatches(request.Users, MaxBatchReceipts, func(batch []string) ([]ErasureStatus, error) {
		statuses := make([]ErasureStatus, len(batch))
		for index, userID := range batch {
			statuses[index] = ErasureStatus{User: userID, State: ErasurePending}
		}
		for attempt := 0; ; attempt++ {
			if err := c.pollPendingErasures(ctx, statuses, request.StatesOnly); !isUnavailable(err) {
				return statuses, err
			}
			if err := waitBackoff(ctx, attempt); err != nil {
				return nil, err
			}
		}
	})
}

// pollPendingErasures updates the pending elements of statuses, so that no receipt is
// fetched twice. It returns ErrUnavailable while one of them remains pending.
func (c *Client) pollPendingErasures(ctx context.Context, statuses []ErasureStatus, statesOnly bool) error {
	request := ReceiptsRequest{StatesOnly: statesOnly}
	var pending []*ErasureStatus
	for index := range statuses {
		if status := &statuses[index]; status.State.AwaitsReceipt() {
			request.Users, pending = append(request.Users, status.User), append(pending, status)
		}
	}
	updates, err := c.GetErasures(ctx, request, receiptPollWait)
	if err != nil {
		return err
	}
	for index, update := range updates {
		*pending[index] = update
	}
	return checkComplete(updates)
}

// WaitForReceipt is WaitForErasures for one user. It does not verify the
// receipt; use package receipt with a trust file obtained out of band.
func (c *Client) WaitForReceipt(ctx context.Context, userID string) (json.RawMessage, error) {
	statuses, err := c.WaitForErasures(ctx, ReceiptsRequest{Users: []string{userID}})
	if err != nil {
		return nil, err
	}
	return statuses[0].Receipt, nil
}

// GetTrust returns the cluster's trust file. An auditor must use the copy saved
// at cluster creation instead, because the cluster is the party being audited.
func (c *Client) GetTrust(ctx context.Context) (json.RawMessage, error) {
	var trust json.RawMessage
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "trust"}, &trust)
	return trust, err
}

// checkComplete returns ErrUnavailable while an erasure is pending.
func checkComplete(statuses []ErasureStatus) error {
	var err error
	for _, status := range statuses {
		switch status.State {
		case ErasureComplete:
		case ErasurePending, ErasureScheduled, ErasureHeld:
			err = ErrUnavailable
		default:
			return fmt.Errorf("erasure of user %q has state %q: %w", status.User, status.State, ErrNotFound)
		}
	}
	return err
}

func encodeWait(wait time.Duration) url.Values {
	if wait <= 0 {
		return nil
	}
	return url.Values{"wait": {fmt.Sprintf("%dms", wait.Milliseconds())}}
}
