package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// ErrCursorExpired means that the changes after a cursor are no longer known. Start again without
// a cursor, and remove the local objects that the feed then does not report. It also matches ErrConflict.
var ErrCursorExpired = fmt.Errorf("cursor expired: %w", ErrConflict)

// The values of Change.Type.
const (
	ChangePut    = "put"
	ChangeDelete = "delete"
)

// Change is the current state of a key that has changed. A deletion has only Key, Type
// and, if a delete marker hides the key, VersionID.
type Change struct {
	Key  string `json:"key"`
	Type string `json:"type"`
	// ETag has quotation marks, as in S3.
	ETag         string    `json:"etag,omitempty"`
	Size         int64     `json:"size"`
	LastModified time.Time `json:"last_modified,omitzero"`
	// VersionID is empty if versioning has never been on for the bucket.
	VersionID   string `json:"version_id,omitempty"`
	ContentType string `json:"content_type,omitempty"`
	// Metadata holds the x-amz-meta-* headers, without that prefix.
	Metadata map[string]string `json:"metadata,omitempty"`
}

// ChangesRequest selects one page of a user's change feed.
type ChangesRequest struct {
	// Cursor is that of the previous page. Without one the feed starts with every current object.
	Cursor string
	// Prefix must start with that of the request which returned Cursor.
	Prefix string
	// MaxKeys bounds the changes of the page. Zero selects the maximum of 1,000.
	MaxKeys int
	// Wait is how long the gateway waits for a change if there is none.
	Wait time.Duration
}

// ChangesPage is one page of a user's change feed.
type ChangesPage struct {
	Changes []Change `json:"changes"`
	// Cursor continues the feed. Store it only after Changes have been applied.
	Cursor string `json:"cursor"`
	// HasMore is false once the pages so far include every change that preceded the request.
	HasMore bool `json:"has_more"`
}

// ListChanges returns the next page of the change feed of userID. It needs the permission read.
func (c *Client) ListChanges(ctx context.Context, userID string, request ChangesRequest) (page ChangesPage, err error) {
	if userID == "" || strings.Contains(userID, "/") {
		return page, fmt.Errorf("user ID %q is empty or has a slash: %w", userID, ErrInvalid)
	}
	query := url.Values{"changes": {""}, "cursor": {request.Cursor}, "prefix": {request.Prefix}}
	if request.MaxKeys != 0 {
		query.Set("max-keys", strconv.Itoa(request.MaxKeys))
	}
	maps.Copy(query, encodeWait(request.Wait))
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: userID, Query: query, Wait: request.Wait, isAtRoot: true}, &page)
	return page, err
}

// FollowChanges passes visit each page of the change feed of userID that has a change, as soon as that is committed. It also passes
// the first page without HasMore after the start or after one with HasMore, even if that is empty, because it ends a pass.
// It keeps polling through outages, until ctx ends, visit fails, or the feed fails, as with ErrCursorExpired or ErrErased.
func (c *Client) FollowChanges(ctx context.Context, userID string, request ChangesRequest, visit func(ChangesPage) error) error {
	wait, isPassOpen := cmp.Or(request.Wait, receiptPollWait), true
	fetchPage := func() (ChangesPage, error) {
		if request.Wait = wait; isPassOpen {
			request.Wait = 0
		}
		return c.ListChanges(ctx, userID, request)
	}
	return followPages(ctx, fetchPage, func(page ChangesPage) error {
		endsPass := isPassOpen && !page.HasMore
		request.Cursor, isPassOpen = page.Cursor, page.HasMore
		if len(page.Changes) == 0 && !endsPass {
			return nil
		}
		return visit(page)
	})
}
