package client

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// ChangedUsersPage is one page of the feed of changed users.
type ChangedUsersPage = adminapi.ChangedUsersPage

// ListChangedUsers returns users who have changed after cursor, and waits at most wait for one. With an empty
// cursor it returns only the cursor of the present. It needs the permission read.
func (c *Client) ListChangedUsers(ctx context.Context, cursor string, wait time.Duration) (page ChangedUsersPage, err error) {
	query := url.Values{"after": {cursor}}
	maps.Copy(query, encodeWait(wait))
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: "changed-users", Query: query, Wait: wait}, &page)
	return page, err
}

// FollowChangedUsers passes visit each page that advances cursor, which may have no user. It keeps polling
// through outages, until ctx ends, visit fails, or the feed fails, as with ErrCursorExpired.
func (c *Client) FollowChangedUsers(ctx context.Context, cursor string, visit func(ChangedUsersPage) error) error {
	fetchPage := func() (ChangedUsersPage, error) { return c.ListChangedUsers(ctx, cursor, receiptPollWait) }
	return followPages(ctx, fetchPage, func(page ChangedUsersPage) error {
		if page.Cursor == cursor && len(page.Users) == 0 {
			return nil
		}
		cursor = page.Cursor
		return visit(page)
	})
}
