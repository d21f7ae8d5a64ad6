package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

const (
	receiptPollWait = 10 * time.Second
	// maxReceiptPollCount bounds the concurrent POST receipts requests of one WaitForErasures.
	maxReceiptPollCount = 10
	// maxErasureRequestCount bounds a client's concurrent POST erasures requests.
	// Further calls wait in the client, where they cost the cluster nothing.
	maxErasureRequestCount = 64
)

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
	getUserID := func(result Erasure) string { return result.User }
	return callInBatches(request.Users, MaxBatchUsers, getUserID, func(batch []string) ([]Erasure, error) {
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
	call := Request{Method: http.MethodPost, Path: "erasures", Body: &request, waitsForCapacity: true}
	if request.Delay != 0 {
		request.NotBefore, call.header = time.Now().Add(request.Delay), http.Header{} // Release 0.4.0 reads only NotBefore.
		call.header.Set(adminapi.ErasureDelayHeader, request.Delay.String())
	}
	var response ErasuresResponse
	err := c.Call(ctx, call, &response)
	return response.Erasures, err
}

// GetErasure returns the state of the erasure of userID, waiting at most wait
// for its receipt. The error wraps ErrNotFound if it was never requested.
func (c *Client) GetErasure(ctx context.Context, userID string, wait time.Duration) (ErasureStatus, error) {
	var status ErasureStatus
	if err := ValidateUserID(userID); err != nil {
		return status, err
	}
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "erasures/" + userID, Query: encodeWait(wait), Wait: wait}, &status)
	status.Receipt = adminapi.UnescapeReceipt(status.Receipt)
	return status, err
}

// GetErasures returns the state of each erasure in the order of request.Users.
// Each batch of MaxBatchReceipts users waits at most wait for all its receipts.
func (c *Client) GetErasures(ctx context.Context, request ReceiptsRequest, wait time.Duration) ([]ErasureStatus, error) {
	getUserID := func(result ErasureStatus) string { return result.User }
	return callInBatches(request.Users, MaxBatchReceipts, getUserID, func(batch []string) ([]ErasureStatus, error) {
		var response ReceiptsResponse
		body := ReceiptsRequest{Users: batch, StatesOnly: request.StatesOnly}
		err := c.Call(ctx, Request{Method: http.MethodPost, Path: "receipts", Query: encodeWait(wait), Body: body, Wait: wait}, &response)
		for index, status := range response.Erasures {
			response.Erasures[index].Receipt = adminapi.UnescapeReceipt(status.Receipt)
		}
		return response.Erasures, err
	})
}

// WaitForErasures returns once every erasure in request.Users is complete. It
// keeps polling through outages, schedules and holds until ctx ends. The error wraps
// ErrNotFound if one of the erasures was never requested, or was cancelled.
func (c *Client) WaitForErasures(ctx context.Context, request ReceiptsRequest) ([]ErasureStatus, error) {
	getUserID := func(result ErasureStatus) string { return result.User }
	return callInBatches(request.Users, maxReceiptPollCount*MaxBatchReceipts, getUserID, func(batch []string) ([]ErasureStatus, error) {
		statuses := make([]ErasureStatus, len(batch))
		for index, userID := range batch {
			statuses[index] = ErasureStatus{User: userID, State: ErasurePending}
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var polls sync.WaitGroup
		var failure sync.Once
		var firstErr error
		for polled := range slices.Chunk(statuses, MaxBatchReceipts) {
			polls.Go(func() {
				if err := c.pollUntilComplete(ctx, polled, request.StatesOnly); err != nil {
					failure.Do(func() { firstErr = err })
					cancel()
				}
			})
		}
		polls.Wait()
		return statuses, firstErr
	})
}

func (c *Client) pollUntilComplete(ctx context.Context, statuses []ErasureStatus, statesOnly bool) error {
	for attempt := 0; ; attempt++ {
		if err := c.pollPendingErasures(ctx, statuses, statesOnly); !isUnavailable(err) {
			return err
		}
		if err := retryBackoff.Sleep(ctx, attempt); err != nil {
			return err
		}
	}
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
