package client

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"time"
)

// ListEvents returns the next page of events after cursor, which is empty for the
// first. At the end of the log it waits at most wait for an event.
func (c *Client) ListEvents(ctx context.Context, cursor string, wait time.Duration) (page EventsResponse, err error) {
	query := url.Values{"after": {cursor}}
	maps.Copy(query, encodeWait(wait))
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: "events", Query: query, Wait: wait}, &page)
	return page, err
}

// FollowEvents passes visit each page of events after cursor as it is logged. It keeps
// polling through outages, until ctx ends or visit fails.
func (c *Client) FollowEvents(ctx context.Context, cursor string, visit func([]Event) error) error {
	fetchPage := func() (EventsResponse, error) { return c.ListEvents(ctx, cursor, receiptPollWait) }
	return followPages(ctx, fetchPage, func(page EventsResponse) error {
		if cursor = page.Cursor; len(page.Events) == 0 {
			return nil
		}
		return visit(page.Events)
	})
}

// followPages passes visit each result of fetchPage, until one of them fails. It outlasts an unavailable cluster.
func followPages[Page any](ctx context.Context, fetchPage func() (Page, error), visit func(Page) error) error {
	for attempt := 0; ; attempt++ {
		page, err := fetchPage()
		if isUnavailable(err) {
			err = retryBackoff.Sleep(ctx, attempt)
		} else if err == nil {
			attempt, err = 0, visit(page)
		}
		if err != nil {
			return err
		}
	}
}
