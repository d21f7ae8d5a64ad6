package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// ReadLogEntries returns one page of the receipt log from index start.
func (c *Client) ReadLogEntries(ctx context.Context, start uint64) (LogEntriesResponse, error) {
	var response LogEntriesResponse
	query := url.Values{"start": {strconv.FormatUint(start, 10)}}
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "receipt-log/entries", Query: query}, &response)
	return response, err
}

// ListCheckpoints returns one page of the checkpoints larger than afterSize. The
// page is empty after the last one.
func (c *Client) ListCheckpoints(ctx context.Context, afterSize uint64) (CheckpointsResponse, error) {
	var response CheckpointsResponse
	query := url.Values{"after": {strconv.FormatUint(afterSize, 10)}}
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "receipt-log/checkpoints", Query: query}, &response)
	return response, err
}

// GetPublication returns what a witness that has seen oldSize entries needs. It fails
// with ErrConflict if the signed log is shorter.
func (c *Client) GetPublication(ctx context.Context, oldSize uint64) (Publication, error) {
	var response Publication
	query := url.Values{"old": {strconv.FormatUint(oldSize, 10)}}
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "receipt-log/publication", Query: query}, &response)
	return response, err
}

// GetSalts returns the salt of each of at most MaxBatchUsers users whose erasure
// has been requested, and omits the others.
func (c *Client) GetSalts(ctx context.Context, userIDs []string) ([]UserSalt, error) {
	var response SaltsResponse
	err := c.Call(ctx, Request{Method: http.MethodPost, Path: "receipt-log/salts", Body: UsersRequest{Users: userIDs}}, &response)
	return response.Salts, err
}
