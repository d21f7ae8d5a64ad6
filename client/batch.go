package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// ErrPreconditionFailed means that a condition of a batch did not hold. Nothing changed. It also matches ErrConflict.
var ErrPreconditionFailed = fmt.Errorf("precondition failed: %w", ErrConflict)

// The values of BatchOperation.Type.
const (
	BatchPut    = "put"
	BatchDelete = "delete"
	BatchRename = "rename"
	BatchCheck  = "check"
	BatchGet    = "get"
)

// BatchOperation is one operation of a batch.
type BatchOperation struct {
	Type string `json:"type"`
	Key  string `json:"key"`
	// Source is the object that a rename moves to Key.
	Source string `json:"source,omitempty"`
	// Body, of at most 64 KiB, ContentType and Metadata are those of a put.
	Body        []byte            `json:"body,omitempty"`
	ContentType string            `json:"content_type,omitempty"`
	Metadata    map[string]string `json:"metadata,omitempty"`
	// IfMatch and IfNoneMatch are conditions on Key: an ETag, or "*" for any object. An empty one is no
	// condition. So if a get has found no object, and thus no ETag, write with IfNoneMatch "*".
	IfMatch     string `json:"if_match,omitempty"`
	IfNoneMatch string `json:"if_none_match,omitempty"`
}

// BatchRequest holds at most 100 operations, which may change each key once.
type BatchRequest struct {
	Operations []BatchOperation `json:"operations"`
	// IdempotencyToken gives all calls with it and the same Operations one outcome, which may be a refusal, for 24 hours.
	// If it is empty, RunBatch draws one for its own retries. Set it to repeat a call after ErrOutcomeUnknown.
	IdempotencyToken string `json:"idempotency_token,omitempty"`
}

// BatchResult is the outcome of one operation.
type BatchResult struct {
	Key string `json:"key"`
	// ETag has quotation marks, as in S3. It is empty after a deletion, and for an absent object.
	ETag string `json:"etag,omitempty"`
	// VersionID is empty if versioning has never been on for the bucket.
	VersionID string `json:"version_id,omitempty"`
	// Body, ContentType and Metadata are those that a get has found.
	Body        []byte            `json:"body,omitempty"`
	ContentType string            `json:"content_type,omitempty"`
	Metadata    map[string]string `json:"metadata,omitempty"`
	// Error is "NoSuchKey" for a get of an absent object, and "EntityTooLarge" for that of one above 64 KiB.
	// It is "QuotaExceeded" in the repetition of a batch that deletes, if the quota had no room to store the body.
	Error string `json:"error,omitempty"`
}

// RunBatch applies all operations of batch to the objects of userID at one instant, or none, and returns their results in
// order. Conditions and gets see the state before the batch. It fails with ErrPreconditionFailed if a condition
// does not hold, and with ErrNotFound if the source of a rename is absent. If an earlier attempt got no answer, any refusal
// becomes ErrOutcomeUnknown, because release 0.6.0 could still apply that attempt.
func (c *Client) RunBatch(ctx context.Context, userID string, batch BatchRequest) ([]BatchResult, error) {
	if userID == "" || strings.Contains(userID, "/") {
		return nil, fmt.Errorf("user ID %q is empty or has a slash: %w", userID, ErrInvalid)
	}
	isWrite := slices.ContainsFunc(batch.Operations, func(operation BatchOperation) bool {
		return operation.Type != BatchGet && operation.Type != BatchCheck
	})
	if isWrite && batch.IdempotencyToken == "" {
		batch.IdempotencyToken = rand.Text()
	}
	requestBody, err := encodeBody(batch)
	if err != nil {
		return nil, err
	}
	request := Request{Method: http.MethodPost, Path: userID, Query: url.Values{"batch": {""}}, isAtRoot: true, header: http.Header{}}
	responseBody, err := c.sendWithRetries(ctx, &request, requestBody)
	if err != nil && isWrite {
		return nil, qualifyFailure(&request, "the batch", err)
	} else if err != nil {
		return nil, err
	}
	var response struct {
		Results []BatchResult `json:"results"`
	}
	if err := json.Unmarshal(responseBody, &response); err != nil {
		return nil, fmt.Errorf("decode response body: %w", err)
	}
	return response.Results, nil
}
