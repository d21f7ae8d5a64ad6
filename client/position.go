package client

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// sendChange names a log position in every attempt, so that one which is delayed cannot undo a later change.
//
// Without request.seenPosition it starts at position 0, which costs no read. If the cluster remembers a conflicting change, it
// refuses all attempts so far and names its own position. The caller still waits, so the request is sent again with that one.
func (c *Client) sendChange(ctx context.Context, request *Request, requestBody []byte) ([]byte, error) {
	position, deadline := strconv.FormatUint(request.seenPosition, 10), time.Now().Add(c.config.RetryTimeout)
	for isFirst := true; ; isFirst = false {
		request.header.Set(adminapi.PositionHeader, position)
		if !request.AtMostOnce { // net/http would repeat a request that has this header.
			request.header.Set(adminapi.IdempotencyKeyHeader, rand.Text())
		}
		responseBody, err := c.sendWithRetries(ctx, request, requestBody)
		refusal, isRefusal := errors.AsType[*Error](err)
		isOutdated := isRefusal && refusal.StatusCode == http.StatusConflict && refusal.position != ""
		if !isOutdated || request.seenPosition != 0 || !isFirst && time.Now().After(deadline) {
			return responseBody, err
		}
		position, request.wasDelivered = refusal.position, false
	}
}
